package replication

import (
	"context"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const purgePollInterval = 20 * time.Millisecond

// PurgeLog returns once the log's files hold no entry that was applied before the call.
func (h *Host) PurgeLog(ctx context.Context) error {
	appliedIndexes := map[*Replica]uint64{}
	for _, replica := range h.getReplicas() {
		appliedIndexes[replica] = replica.GetAppliedPosition().Index
	}
	// A reader can apply entries above Raft's commit index, and a truncation copies those to the newest segment.
	err := h.pollInLoop(ctx, func() bool {
		for _, replica := range h.getReplicas() {
			if replica.member.committed.Index < min(appliedIndexes[replica], replica.GetAppliedPosition().Index) {
				return false
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	err = h.runInLoop(ctx, func() error {
		err := h.logs.ExpireSegments()
		h.stopOnError(err)
		return err
	})
	if err != nil {
		return err
	}
	return h.pollInLoop(ctx, func() bool { return !h.logs.HasExpiredSegment() })
}

// pollInLoop evaluates condition on the Raft loop until it holds.
func (h *Host) pollInLoop(ctx context.Context, condition func() bool) error {
	for {
		results := make(chan bool, 1)
		err := h.runInLoop(ctx, func() error {
			results <- condition()
			return nil
		})
		if err != nil || <-results {
			return err
		}
		if err := wait.Sleep(ctx, purgePollInterval); err != nil {
			return err
		}
	}
}
