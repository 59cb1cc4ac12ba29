package wait

import (
	"context"
	"sync/atomic"
	"time"
)

// maxTimeoutSlack bounds how late a SharedTimeout ends.
const maxTimeoutSlack = 100 * time.Millisecond

// SharedTimeout lets many short waits share one timer, since starting a timer can wake a thread. It is safe for concurrent use.
type SharedTimeout struct {
	Parent   context.Context
	Duration time.Duration
	current  atomic.Pointer[sharedDeadline]
}

type sharedDeadline struct {
	ctx      context.Context
	deadline time.Time
	// cancel is never called, since nobody knows the last user of ctx.
	cancel context.CancelFunc
}

// GetContext returns a context that ends with Parent, or a little more than Duration from now.
func (s *SharedTimeout) GetContext() context.Context {
	shared := s.current.Load()
	if shared == nil || time.Until(shared.deadline) < s.Duration {
		shared = &sharedDeadline{deadline: time.Now().Add(s.Duration + min(s.Duration/8, maxTimeoutSlack))}
		shared.ctx, shared.cancel = context.WithDeadline(s.Parent, shared.deadline)
		s.current.Store(shared)
	}
	return shared.ctx
}
