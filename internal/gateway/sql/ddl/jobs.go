package ddl

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	cleanupInterval = 5 * time.Second
	// statementJobTimeout ends a job that runs within one statement, after its gateway has died.
	statementJobTimeout = 15 * time.Second
)

// runJob runs a job that cannot be resumed. Unless run fails, it ends the job.
func (m *Manager) runJob(ctx context.Context, definition *metapb.Job, run func(bulk.Job) error) error {
	definition.Key, definition.TimeoutSeconds = rand.Text(), uint32(statementJobTimeout.Seconds())
	running, err := m.jobs.BeginJob(ctx, definition)
	if err != nil {
		return err
	}
	defer running.KeepAlive(ctx, statementJobTimeout)()
	if err := run(running); err != nil {
		return running.Fail(ctx, err)
	}
	return nil
}

// commitJobChange commits the change that build derives from a fresh snapshot, provided that the job is open,
// and puts the job in state. It starts again if another change comes first.
func (m *Manager) commitJobChange(ctx context.Context, open bulk.Job, state metapb.JobState,
	build func(*kv.Reader, *catalog.Catalog) (*metapb.CatalogChange, error)) (err error) {
	for isCommitted := false; !isCommitted && err == nil; {
		err = m.withSnapshot(ctx, func(reader *kv.Reader) error {
			schema, err := m.LoadCatalog(reader.Snapshot())
			if err != nil {
				return err
			}
			change, err := build(reader, schema)
			if err != nil {
				return err
			}
			isCommitted, err = open.Commit(ctx, state, reader.Snapshot().Timestamp, change)
			return err
		})
	}
	return err
}

// RunCleanup removes what the jobs and schema changes of dead clients and gateways left, until ctx ends.
func (m *Manager) RunCleanup(ctx context.Context) {
	var tracker bulk.IdleTracker
	for range wait.Tick(ctx, cleanupInterval) {
		jobs, err := m.jobs.ListJobs(ctx)
		if err == nil {
			tracker.FailAbandonedJobs(ctx, m.jobs, jobs, cleanupInterval)
			err = errors.Join(m.removeAbandonedFences(ctx), m.removeUnusedFenceEntries(ctx), m.removeAbandonedIndexes(ctx, jobs), m.failImportsWithoutTable(ctx, jobs))
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot remove abandoned jobs and indexes", "error", err)
		}
	}
}

// ListJobs returns the open jobs, and the latest that have ended.
func (m *Manager) ListJobs(ctx context.Context) ([]*metapb.Job, error) { return m.jobs.ListJobs(ctx) }
