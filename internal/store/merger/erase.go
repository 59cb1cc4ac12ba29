package merger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// EraseWaitTimeout bounds each wait of an erasure for something that the store does not control.
const EraseWaitTimeout = time.Minute

// erasure is the state of one Erase.
type erasure struct {
	group     *mvcc.Group
	timestamp uint64
	fileBytes int64
	dropped   *droppedData
	// initialFiles are the only ones that can have foreign symbols.
	initialFiles map[*files.File]bool
	// waitDuration is the time spent in waits since the erasure last reached another key.
	waitDuration time.Duration
}

// waitFor sleeps before the next check of condition, or fails after EraseWaitTimeout.
func (e *erasure) waitFor(ctx context.Context, condition string) error {
	if e.waitDuration >= EraseWaitTimeout {
		return fmt.Errorf("waited %s for %s", EraseWaitTimeout, condition)
	}
	e.waitDuration += minPlanInterval
	return wait.Sleep(ctx, minPlanInterval)
}

// Erase returns once no file in the list of group holds a row that was deleted or replaced at or before timestamp,
// or that has left the group, and the delta has no version that old. Symbol tables and the bounds of extents
// then have nothing of such rows either, and no file has the dropped fields and indexes of request, which may be nil.
// It waits for the watermark, and for open moves. The jobs that began before timestamp must have ended by then.
func Erase(ctx context.Context, engine *mvcc.Engine, group *mvcc.Group, settings Settings, timestamp uint64, request *storepb.EraseRequest) error {
	e := &erasure{
		group: group, timestamp: timestamp, fileBytes: newPlanner(engine, settings).buildPlan(time.Now()).FileBytes,
		dropped: newDroppedData(request), initialFiles: map[*files.File]bool{},
	}
	for {
		_, transactions := group.ListTransactions()
		// A snapshot from before a column was dropped must be refused before the column's values are gone (I19).
		canReadDropped := len(request.GetDroppedFields()) > 0 && group.GetGCWatermark() < timestamp
		if !canReadDropped && !slices.ContainsFunc(transactions, func(owner *intents.Transaction) bool { return owner.Record.Snapshot < timestamp }) {
			break
		}
		if err := e.waitFor(ctx, "the GC watermark and the resolution of older transactions"); err != nil {
			return err
		}
	}
	view := group.AcquireView()
	for _, file := range view.ListFiles() {
		e.initialFiles[file] = true
	}
	view.Release()
	err := e.visitKeys(func(key []byte) ([]byte, error) { return e.eraseExtent(ctx, key) })
	if err != nil {
		return err
	}
	return e.visitKeys(func(key []byte) ([]byte, error) {
		next, isBlocked, err := group.EraseBounds(key)
		if isBlocked {
			return key, e.waitFor(ctx, "a move or a job")
		}
		return next, errors.Join(err, ctx.Err())
	})
}

// visitKeys calls step with the least key, and then with each key that it returns, until that is nil.
func (e *erasure) visitKeys(step func(key []byte) (next []byte, err error)) error {
	for start := []byte{}; start != nil; {
		if _, damage := e.group.ListDamage(); damage != nil {
			return damage
		}
		if end := e.skipLaterIndex(start); end != nil {
			start = end
			continue
		}
		next, err := step(start)
		if err != nil && !errors.Is(err, mvcc.ErrMergeCancelled) {
			return err
		}
		if !bytes.Equal(start, next) {
			e.waitDuration = 0
		}
		start = next
	}
	return nil
}

// skipLaterIndex returns the end of the extent that contains key if it is inside an index of a later job, or else nil.
// The jobs that can have read erased rows ended before the timestamp, and waiting for all later ones need never end.
func (e *erasure) skipLaterIndex(key []byte) (end []byte) {
	view := e.group.AcquireView()
	defer view.Release()
	extent := view.Find(key)
	if view.GCWatermark >= e.timestamp && slices.ContainsFunc(view.ListUnpublishedSpans(), func(span *storepb.Span) bool { return isInside(*extent, span) }) {
		return extent.End
	}
	return nil
}

// eraseExtent returns the end of the extent that contains key if it needs no erasure. Otherwise it does one step of that, and returns key.
func (e *erasure) eraseExtent(ctx context.Context, key []byte) (next []byte, err error) {
	group, timestamp := e.group, e.timestamp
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
		if needsRewrite, err := e.needsRewrite(ctx, extent.File); err != nil || !needsRewrite {
			return extent.End, err
		}
	}
	horizon := group.GetMergeHorizons().GetHorizon(extent.Start, extent.End)
	if hasOldVersions && horizon < min(timestamp, delta.NewestTimestamp) || isInside(*extent, view.FindUnmergeable(extent.Start, extent.End)) {
		return key, e.waitFor(ctx, "the GC watermark, a move or a job")
	}
	_, err = group.MergeWithFilter(ctx, extent.Start, extent.End, e.fileBytes, e.dropped.filterEntry)
	return key, err
}

// needsRewrite reports whether file, which may be nil, has dropped data or foreign symbols.
func (e *erasure) needsRewrite(ctx context.Context, file *files.File) (bool, error) {
	if file == nil {
		return false, nil
	}
	if err := file.Err(); err != nil {
		return false, err
	}
	// A concurrent merge copies dropped data into a new file.
	if hasDroppedData, err := e.dropped.isInFile(ctx, file); err != nil || hasDroppedData || !e.initialFiles[file] {
		return hasDroppedData, err
	}
	return segment.HasForeignSymbols(file.Device, file.Index, func(int) error { return ctx.Err() })
}
