// Package jobs runs the bulk jobs that read or replace whole tables: imports, backups and restores.
//
// A job has a record in meta, and the stores do its work on files (package bulk). It builds indexes that no query can see,
// and publishes them with one catalog change, which meta commits only while the job is open. This package has what depends
// on SQL: the definitions, sequences and foreign keys of the tables. Package ddl encodes and commits the change.
package jobs

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

const cleanupInterval = 5 * time.Second

// Manager runs the jobs of all sessions of a gateway.
type Manager struct {
	client  *kv.Client
	pool    *exec.MemoryPool
	schemas *ddl.Manager
	jobs    *bulk.Client
	buffers batchBuffers
	changes changelog.Client
	// slotAdded wakes RunArchiving.
	slotAdded chan struct{}
}

// NewManager returns a manager whose buffers draw on pool.
func NewManager(client *kv.Client, pool *exec.MemoryPool, schemas *ddl.Manager) *Manager {
	return &Manager{
		client: client, pool: pool, schemas: schemas, jobs: bulk.NewClient(client.Cluster),
		changes: changelog.NewClient(client.Cluster), slotAdded: make(chan struct{}, 1),
	}
}

// ListJobs returns the open jobs, and the latest that have ended.
func (m *Manager) ListJobs(ctx context.Context) ([]*metapb.Job, error) { return m.jobs.ListJobs(ctx) }

// RunMigration stores the definitions of earlier releases in the current form, until ctx ends. A restore can bring new ones.
func (m *Manager) RunMigration(ctx context.Context) {
	// Each attempt at an index reads its table and restarts its writers.
	backoff := wait.NewBackoff(time.Second, time.Hour)
	for range wait.Tick(ctx, cleanupInterval) {
		if m.client.IsStandby() {
			continue
		}
		if err := errors.Join(m.schemas.StoreBoundDefinitions(ctx), m.schemas.RebuildLegacyIndexes(ctx)); err == nil {
			backoff.Reset()
		} else if ctx.Err() == nil {
			slog.Warn("cannot migrate a definition of an earlier release", "error", err)
			_ = backoff.Sleep(ctx)
		}
	}
}

// RunCleanup removes what the jobs and schema changes of dead clients and gateways left, until ctx ends.
func (m *Manager) RunCleanup(ctx context.Context) {
	var tracker bulk.IdleTracker
	for range wait.Tick(ctx, cleanupInterval) {
		jobs, err := m.jobs.ListJobs(ctx)
		if err == nil {
			tracker.FailAbandonedJobs(ctx, m.jobs, jobs, cleanupInterval)
			err = errors.Join(m.schemas.RemoveAbandonedChanges(ctx, jobs), m.failImportsWithoutTable(ctx, jobs))
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot remove abandoned jobs and indexes", "error", err)
		}
	}
}
