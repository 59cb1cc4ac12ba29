package store

import (
	"cmp"
	"context"
	"path/filepath"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/store/bulk"
)

const (
	runDirectory = "runs"
	// Sorts take at most this part of the memory limit.
	sortMemoryDivisor = 16
)

// serveBulkJobs registers the handlers of bulk jobs, and cleans up after them until stop is called.
func (s *server) serveBulkJobs(ctx context.Context) (stop func()) {
	s.bulk = bulk.NewService(bulk.Store{
		RunDirectory: filepath.Join(s.config.DataDirectory, runDirectory),
		Node:         s.node, Meta: s.meta, Files: s.files, OpenSnapshot: s.openSnapshot,
		SortMemoryBytes: int(cmp.Or(s.config.MemoryLimitBytes, machine.GetMemoryBytes()) / sortMemoryDivisor),
		Pause:           s.db.Pacing.PauseJobIfDue, IsServing: s.db.IsServing, CheckSpace: s.copier.CheckSpace,
		CheckRowSize: s.checkRowSize, WideRows: s.engine.WideRows,
	})
	ctx, stop = context.WithCancel(ctx)
	s.tasks.Go(func() { s.bulk.RunCleanup(ctx) })
	return stop
}
