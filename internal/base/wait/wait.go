// Package wait implements sleeps, periodic loops and retry delays that a context can interrupt.
package wait

import (
	"context"
	"iter"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Sleep waits for duration. It returns the cause of ctx if ctx has ended, and otherwise nil.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Tick yields the time once per interval until ctx ends. Like time.Tick, it drops the ticks that a slow loop misses.
// The first tick may be early or late by half of Alignment or of interval, so that periodic tasks share their wake-ups.
func Tick(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		delay := getFirstTickDelay(interval)
		dueTime, timer := time.Now().Add(delay), time.NewTimer(delay)
		defer timer.Stop()
		for {
			select {
			case now := <-timer.C:
				dueTime = dueTime.Add(interval + time.Since(dueTime).Truncate(interval))
				timer.Reset(time.Until(dueTime))
				if !yield(now) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// Backoff produces the delays of one retry loop.
type Backoff struct {
	backoff.ExponentialBackOff
}

// NewBackoff returns delays that double from initialDelay to maxDelay, each with a jitter of 25%.
func NewBackoff(initialDelay, maxDelay time.Duration) Backoff {
	return Backoff{backoff.ExponentialBackOff{
		InitialInterval: initialDelay, MaxInterval: maxDelay, Multiplier: 2, RandomizationFactor: 0.25,
	}}
}

// Sleep waits for the next delay. It returns the cause of ctx if ctx has ended, and otherwise nil.
func (b *Backoff) Sleep(ctx context.Context) error { return Sleep(ctx, b.NextBackOff()) }
