package ranges

import (
	"context"
	"log/slog"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// PauseUntil stops all splits and merges until deadline, and all moves but those off full disks. No key that was
// sampled or measured before deadline becomes a range bound after the call.
func (b *Balancer) PauseUntil(deadline time.Time) {
	b.pauseMutex.Lock()
	defer b.pauseMutex.Unlock()
	b.pauseDeadline = deadline
}

func (b *Balancer) wasPausedSince(start time.Time) bool {
	b.pauseMutex.Lock()
	defer b.pauseMutex.Unlock()
	return b.pauseDeadline.After(start)
}

// planDuringPause discards the sampled keys, and only relieves full disks.
func (p *plan) planDuringPause(indexes []*indexStatistics, isMoving bool) {
	for _, x := range indexes {
		for i := range x.ranges {
			x.ranges[i].hotKeys = nil
		}
		if !x.isLoading && !isMoving {
			p.shedData(x)
		}
	}
}

// proposeEdits discards edits if a pause has begun since plannedAt.
func (b *Balancer) proposeEdits(ctx context.Context, plannedAt time.Time, edits *metapb.EditRangesCommand) error {
	b.pauseMutex.Lock()
	defer b.pauseMutex.Unlock()
	if b.pauseDeadline.After(plannedAt) || len(edits.SplitKeys)+len(edits.MergeKeys) == 0 {
		return nil
	}
	slog.Info("editing ranges", "split_count", len(edits.SplitKeys), "merge_count", len(edits.MergeKeys))
	return b.cluster.Propose(ctx, metapb.MethodEditRanges, edits, nil)
}
