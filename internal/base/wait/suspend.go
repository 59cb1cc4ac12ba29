package wait

import "context"

// Suspendable is work that counts as load, except while it waits for something other than a resource.
type Suspendable interface {
	// TrySuspend reports false if the work is not running. Otherwise Resume must follow.
	TrySuspend() bool
	Resume()
	PauseBulkWork()
	RestartBulkSlice()
}

type suspendableKey struct{}

// WithSuspendable returns a context in which Suspend acts on work.
func WithSuspendable(ctx context.Context, work Suspendable) context.Context {
	return context.WithValue(ctx, suspendableKey{}, work)
}

// Suspension is the result of Suspend.
type Suspension struct{ work Suspendable }

// Suspend precedes a wait that more capacity would not shorten, such as for a lock: defer Suspend(ctx).Resume().
func Suspend(ctx context.Context) Suspension {
	if work, hasWork := ctx.Value(suspendableKey{}).(Suspendable); hasWork && work.TrySuspend() {
		return Suspension{work}
	}
	return Suspension{}
}

// Resume ends the suspension. It does not block.
func (s Suspension) Resume() {
	if s.work != nil {
		s.work.Resume()
	}
}

// PauseBulkWork marks the work as large, and sleeps if it has used more than its share of the CPU. The work's own goroutine
// calls it about once per millisecond of computing.
func PauseBulkWork(ctx context.Context) {
	if work, hasWork := ctx.Value(suspendableKey{}).(Suspendable); hasWork {
		work.PauseBulkWork()
	}
}

// RestartBulkSlice follows a wait, so that the next PauseBulkWork does not count that as computing.
func RestartBulkSlice(ctx context.Context) {
	if work, hasWork := ctx.Value(suspendableKey{}).(Suspendable); hasWork {
		work.RestartBulkSlice()
	}
}
