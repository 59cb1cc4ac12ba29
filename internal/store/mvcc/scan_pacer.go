package mvcc

import (
	"context"

	"ordex.invalid/ordex.git/internal/base/pacing"
)

const (
	// A background scan checks its context and its pacer after pacedBytes. An entry counts as its size plus entryOverheadBytes.
	pacedBytes         = 32 << 10
	entryOverheadBytes = 128
)

// scanPacer makes a background scan yield to queries, and end with its context.
type scanPacer struct {
	ctx       context.Context
	task      pacing.Task
	byteCount int
}

// NewTaskPacer returns the pacer of background work that starts now.
func (e *Engine) NewTaskPacer() pacing.Task { return e.db.Pacing.NewTask() }

// IsServing reports whether queries have been reading at a sustained rate.
func (e *Engine) IsServing() bool { return e.db.IsServing() }

func (e *Engine) newScanPacer(ctx context.Context) scanPacer {
	return scanPacer{ctx: ctx, task: e.db.Pacing.NewTask()}
}

// newUrgentScanPacer is for a scan that a request waits for.
func (e *Engine) newUrgentScanPacer(ctx context.Context) scanPacer {
	return scanPacer{ctx: ctx, task: e.db.Pacing.NewUrgentTask()}
}

// step counts one entry.
func (p *scanPacer) step(byteCount int) error {
	p.byteCount += byteCount + entryOverheadBytes
	if p.byteCount < pacedBytes {
		return nil
	}
	p.byteCount = 0
	p.task.PauseIfDue()
	return p.ctx.Err()
}
