package merger

import (
	"context"
	"errors"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// Erase returns once no file in the list of group holds a row that was deleted or replaced at or before timestamp,
// or that has left the group, and the delta has no version that old. Symbol tables and the bounds of extents
// then have nothing of such rows either. It waits for the watermark, and for open moves and jobs.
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
	// Only the present files can have foreign symbols.
	uncheckedFiles := map[*files.File]bool{}
	view := group.AcquireView()
	for _, file := range view.ListFiles() {
		uncheckedFiles[file] = true
	}
	view.Release()
	err := visitKeys(group, func(key []byte) ([]byte, error) { return p.eraseExtent(ctx, group, key, timestamp, uncheckedFiles) })
	if err != nil {
		return err
	}
	return visitKeys(group, func(key []byte) ([]byte, error) {
		next, isBlocked, err := group.EraseBounds(key)
		if isBlocked {
			return key, wait.Sleep(ctx, minPlanInterval)
		}
		return next, errors.Join(err, ctx.Err())
	})
}

// visitKeys calls step with the least key, and then with each key that it returns, until that is nil.
func visitKeys(group *mvcc.Group, step func(key []byte) (next []byte, err error)) error {
	for start := []byte{}; start != nil; {
		if _, damage := group.ListDamage(); damage != nil {
			return damage
		}
		next, err := step(start)
		if err != nil && !errors.Is(err, mvcc.ErrMergeCancelled) {
			return err
		}
		start = next
	}
	return nil
}

// eraseExtent returns the end of the extent that contains key if it needs no erasure. Otherwise it does one step of that, and returns key.
func (p *plan) eraseExtent(ctx context.Context, group *mvcc.Group, key []byte, timestamp uint64, uncheckedFiles map[*files.File]bool) (next []byte, err error) {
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
		if !uncheckedFiles[extent.File] {
			return extent.End, nil
		}
		hasForeignSymbols, err := segment.HasForeignSymbols(extent.File.Device, extent.File.Index, func(int) error { return ctx.Err() })
		if err != nil || !hasForeignSymbols {
			return extent.End, err
		}
	}
	if hasOldVersions && group.GetMergeHorizon() < min(timestamp, delta.NewestTimestamp) || isInside(*extent, view.FindUnmergeable(extent.Start, extent.End)) {
		return key, wait.Sleep(ctx, minPlanInterval)
	}
	_, err = group.Merge(ctx, extent.Start, extent.End, p.FileBytes)
	return key, err
}
