package transaction

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// task is a flush or an undo that runs in the background. Tasks may concern the same key, so each waits
// for its predecessor before it sends anything or ends.
type task struct {
	sizeBytes int
	cancel    context.CancelFunc
	// err is set before done is closed.
	done chan struct{}
	err  error
}

func (t *Transaction) startTask(sizeBytes int, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(t.client.Context())
	started := &task{sizeBytes: sizeBytes, cancel: cancel, done: make(chan struct{})}
	t.tasks = append(t.tasks, started)
	t.client.Go(func() {
		defer close(started.done)
		defer cancel()
		started.err = run(ctx)
	})
}

// getLastTask returns nil if there is none.
func (t *Transaction) getLastTask() *task {
	if len(t.tasks) == 0 {
		return nil
	}
	return t.tasks[len(t.tasks)-1]
}

// cancelTasks cancels and forgets all tasks, and returns the last, or nil.
func (t *Transaction) cancelTasks() *task {
	for _, running := range t.tasks {
		running.cancel()
	}
	last := t.getLastTask()
	t.tasks = nil
	return last
}

// waitForTasks waits until at most remainingCount tasks are running.
func (t *Transaction) waitForTasks(ctx context.Context, remainingCount int) error {
	for t.err == nil && len(t.tasks) > remainingCount {
		// A task may be waiting for a lock.
		suspension := wait.Suspend(ctx)
		select {
		case <-t.tasks[0].done:
			suspension.Resume()
			_ = t.Fail(t.tasks[0].err)
			t.tasks = slices.Delete(t.tasks, 0, 1)
		case <-ctx.Done():
			return t.Fail(context.Cause(ctx))
		}
	}
	return t.err
}
