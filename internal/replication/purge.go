package replication

import (
	"context"
	"errors"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const purgePollInterval = 20 * time.Millisecond

// PurgeLog returns once the log's files hold no entry that was applied before the call.
func (h *Host) PurgeLog(ctx context.Context) error {
	err := h.runInLoop(ctx, func() error {
		err := h.logs.ExpireSegments()
		h.stopOnError(err)
		return err
	})
	for hasExpired := true; hasExpired && err == nil; {
		results := make(chan bool, 1)
		err = errors.Join(wait.Sleep(ctx, purgePollInterval), h.runInLoop(ctx, func() error {
			results <- h.logs.HasExpiredSegment()
			return nil
		}))
		hasExpired = err == nil && <-results
	}
	return err
}
