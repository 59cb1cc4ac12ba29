package merger

import (
	"context"
	"errors"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// SettleSpan runs the merges of span that a large write has made due. It precedes a move, which would block them, and would
// log every version for all replicas of the destination to write and merge again.
func SettleSpan(ctx context.Context, group *mvcc.Group, span *storepb.Span, settings Settings, hasSpace func(byteCount int64) bool) error {
	fileBytes := settings.withDefaults().FileBytes
	for key := span.Start; key != nil && layout.IsBelow(key, span.End) && !group.IsHalted() && ctx.Err() == nil; {
		view := group.AcquireView()
		extent := *view.Find(key)
		c := candidate{delta: extent.Delta.GetStatistics(), settled: extent.EstimateSettled()}
		c.mergeableShare = c.delta.EstimateShareThrough(group.GetMergeHorizons().GetHorizon(extent.Start, extent.End))
		view.Release()
		if !extent.Delta.IsComplete() {
			if err := group.Survey(ctx, key); err != nil {
				return err
			}
			continue
		}
		if c.mergeableShare*float64(c.delta.Bytes) < float64(fileBytes) || c.getGain() < busyGain || !hasSpace(2*fileBytes) {
			key = extent.End
			continue
		}
		next, err := group.Merge(ctx, extent.Start, extent.End, fileBytes)
		if errors.Is(err, mvcc.ErrMergeCancelled) {
			continue // Another merge has replaced the extent.
		} else if err != nil {
			return err
		}
		if layout.IsBelow(key, next) {
			key = next
		}
	}
	return ctx.Err()
}
