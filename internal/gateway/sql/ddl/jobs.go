package ddl

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// statementJobTimeout ends a job that runs within one statement, after its gateway has died.
const statementJobTimeout = 15 * time.Second

// RunJob runs a job that cannot be resumed. Unless run fails, it ends the job.
func (m *Manager) RunJob(ctx context.Context, definition *metapb.Job, run func(bulk.Job) error) error {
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

// CommitJobChange commits the change that build derives from a fresh snapshot, provided that the job is open,
// and puts the job in state. It starts again if another change comes first.
func (m *Manager) CommitJobChange(ctx context.Context, open bulk.Job, state metapb.JobState,
	build func(*kv.Reader, *catalog.Catalog) (*metapb.CatalogChange, error)) (err error) {
	for isCommitted := false; !isCommitted && err == nil; {
		err = m.WithSnapshot(ctx, func(reader *kv.Reader) error {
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

// RemoveAbandonedChanges removes what the schema changes of dead gateways left. jobs has all open jobs.
func (m *Manager) RemoveAbandonedChanges(ctx context.Context, jobs []*metapb.Job) error {
	return errors.Join(m.removeAbandonedWriteBarriers(ctx), m.removeSequenceLockEntries(ctx), m.removeAbandonedIndexes(ctx, jobs))
}

// NewImportTableChangedError reports that an import can no longer replace its table.
func NewImportTableChangedError(tableName string) error {
	return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `table "%s" was altered, truncated or dropped during the import`, tableName)
}
