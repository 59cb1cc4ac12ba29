package kv

import (
	"context"
	"math/rand/v2"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// processStartTime anchors the monotonic clock.
var processStartTime = time.Now()

// instant is a reading of the monotonic clock. It fits in an atomic word.
type instant = time.Duration

func readClock() instant { return time.Since(processStartTime) }

const (
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// backoff yields jittered delays that double. The zero value is ready.
type backoff struct{ delay time.Duration }

func (b *backoff) getNextDelay() time.Duration {
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	return b.delay/2 + rand.N(b.delay/2)
}

// wait sleeps for the next delay.
func (b *backoff) wait(ctx context.Context) error { return wait.Sleep(ctx, b.getNextDelay()) }

// signal wakes the receiver of wake, a channel of capacity 1, without blocking.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
