package jobs

import (
	"context"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Restore creates the objects and tables of a backup with their rows, all at once. Unless request names a table,
// the same commit applies the backup's database settings.
func (m *Manager) Restore(ctx context.Context, request RestoreRequest) (summary BackupSummary, err error) {
	source, err := m.openRestoreSource(ctx, request)
	if err != nil {
		return summary, err
	}
	restored, err := selectRestoredEntries(source.manifest, request.TableName, request.NewTableName)
	if err != nil {
		return summary, err
	}
	restored.isContinuous, restored.warnings = source.plan != nil, source.warnings
	summary = BackupSummary{Name: source.name, TableCount: len(restored.tables), OmittedForeignKeys: restored.omittedKeys}
	var newIndexIDs map[uint32]uint32
	err = m.schemas.WithSnapshot(ctx, func(reader *kv.Reader) error {
		schema, err := m.schemas.LoadCatalog(reader.Snapshot())
		if err == nil {
			newIndexIDs, err = m.assignRestoredIDs(ctx, schema, restored)
		}
		return err
	})
	if err != nil {
		return summary, err
	}
	if !restored.isPartial {
		if err := m.recordSuccession(ctx, source.archive); err != nil {
			return summary, err
		}
	}
	summary.DifferingObjects = restored.listDifferingObjects()
	guard := m.schemas.NewPublicationGuard()
	defer guard.Close()
	buildChange := func(snapshot *kv.Snapshot, schema *catalog.Catalog) (*metapb.CatalogChange, error) {
		change, err := restored.buildChange(ctx, m.schemas.Begin(nil, schema), snapshot)
		if change != nil && err == nil {
			err = guard.LockTables(ctx, snapshot, schema, restored.objects, change)
		}
		return change, err
	}
	if len(restored.tables) == 0 {
		return summary, m.schemas.CommitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
			schema, err := m.schemas.LoadCatalog(snapshot)
			if err != nil {
				return nil, err
			}
			return buildChange(snapshot, schema)
		})
	}
	definition := &metapb.Job{Kind: metapb.JobKind_JOB_KIND_RESTORE, Description: request.Location, State: job.StateSampling, IndexIds: slices.Sorted(maps.Values(newIndexIDs))}
	err = m.schemas.RunJob(ctx, definition, func(running bulk.Job) error {
		if err := m.fillIndexes(ctx, running, source, newIndexIDs); err != nil {
			return err
		}
		status, err := running.Get(ctx)
		if err != nil {
			return err
		}
		summary.ByteCount = status.Job.ByteCount + source.replayedBytes
		return m.schemas.CommitJobChange(ctx, running, job.StateSucceeded, func(reader *kv.Reader, schema *catalog.Catalog) (*metapb.CatalogChange, error) {
			return buildChange(reader.Snapshot(), schema)
		})
	})
	return summary, err
}
