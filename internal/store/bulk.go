package store

import (
	"context"
	"path/filepath"

	"ordex.invalid/ordex.git/internal/store/bulk"
)

const runDirectory = "runs"

// serveBulkJobs registers the handlers of bulk jobs, and cleans up after them until stop is called.
func (s *server) serveBulkJobs(ctx context.Context) (stop func()) {
	service := bulk.NewService(bulk.Store{
		RunDirectory: filepath.Join(s.config.DataDirectory, runDirectory),
		Node:         s.node, Meta: s.meta, DB: s.db, Files: s.files, OpenSnapshot: s.openSnapshot,
	})
	ctx, stop = context.WithCancel(ctx)
	s.tasks.Go(func() { service.RunCleanup(ctx) })
	return stop
}
