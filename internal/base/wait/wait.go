// Package wait implements a sleep that a context can interrupt.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns the cause of ctx if ctx has ended, and otherwise nil.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
