package transaction

import (
	"context"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// waitTimer measures one lock wait at a time.
type waitTimer struct{ startTime atomic.Pointer[time.Time] }

func (w *waitTimer) start(startTime time.Time) { w.startTime.Store(&startTime) }
func (w *waitTimer) stop()                     { w.startTime.Store(nil) }

func (w *waitTimer) getDuration() time.Duration {
	if startTime := w.startTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

// GetLockWait returns the duration of the session's current wait for a row or an advisory lock, or 0. Any goroutine may call it.
func (l *AdvisoryLocks) GetLockWait() time.Duration {
	return max(l.owner.timer.getDuration(), l.rowTimer.getDuration())
}

// WithLockTimeout returns a context that ends with SQLSTATE 55P03 after the statement's LockTimeout.
func (t *Transaction) WithLockTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return withLockTimeout(ctx, t.statement.LockTimeout)
}

// withLockTimeout also suspends the statement, until the context is canceled.
func withLockTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	suspension := wait.Suspend(ctx)
	if timeout == 0 {
		return ctx, suspension.Resume
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errLockTimeout)
	return ctx, func() {
		cancel()
		suspension.Resume()
	}
}
