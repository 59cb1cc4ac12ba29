package merger

import (
	"context"
	"errors"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// Erase returns once no file in the list of group holds a row that was deleted or replaced at or before timestamp,
// or that has left the group, and the delta has no version that old. It waits for the watermark, and for open moves and jobs.
func Erase(ctx context.Context, engine *mvcc.Engine, group *mvcc.Group, settings Settings, timestamp uint64) error {
	p := newPlanner(engine, settings).buildPlan(time.Now())
	for {
		_, transactions := group.ListTransactions()
		if !slices.ContainsFunc(transactions, func(owner *intents.Transaction) bool { return owner.Record.Snapshot < timestamp }) {
			break
		}
		if err := wait.Sleep(ctx, minPlanInterval); err != nil {
			return err
		}
	}
	for start := []byte{}; start != nil; {
		if _, damage := group.ListDamage(); damage != nil {
			return damage
		}
		next, err := p.eraseExtent(ctx, group, start, timestamp)
		if err != nil && !errors.Is(err, mvcc.ErrMergeCancelled) {
			return err
		}
		start = next
	}
	return nil
}

// eraseExtent returns the end of the extent that contains key if it needs no erasure. Otherwise it does one step of that, and returns key.
func (p *plan) eraseExtent(ctx context.Context, group *mvcc.Group, key []byte, timestamp uint64) (next []byte, err error) {
	view := group.AcquireView()
	defer view.Release()
	extent := view.Find(key)
	isComplete := extent.Delta.IsComplete()
	delta := extent.Delta.GetStatistics()
	hasOldVersions := delta.VersionCount > 0 && delta.OldestTimestamp <= timestamp
	switch {
	case !hasOldVersions && !isComplete:
		return key, group.Survey(ctx, key)
	case !hasOldVersions && !extent.IsClipped():
		return extent.End, nil
	case hasOldVersions && group.GetMergeHorizon() < min(timestamp, delta.NewestTimestamp), isInside(*extent, view.FindUnmergeable(extent.Start, extent.End)):
		return key, wait.Sleep(ctx, minPlanInterval)
	}
	_, err = group.Merge(ctx, extent.Start, extent.End, p.FileBytes)
	return key, err
}
