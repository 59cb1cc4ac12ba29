package ddl

import (
	"context"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Restore creates the objects and tables of a backup with their rows, all at once. An empty backupName selects the
// latest backup, and an empty tableName all its tables. newTableName, unless empty, renames the one table.
// With an empty tableName, the same commit applies the backup's database settings.
func (m *Manager) Restore(ctx context.Context, location, backupName, tableName, newTableName string) (summary BackupSummary, err error) {
	archive, err := backup.Open(ctx, location)
	if err != nil {
		return summary, err
	}
	manifest, backupName, err := archive.ReadManifest(ctx, backupName)
	if err != nil {
		return summary, err
	}
	restored, err := selectRestoredEntries(manifest, tableName, newTableName)
	if err != nil {
		return summary, err
	}
	summary = BackupSummary{Name: backupName, TableCount: len(restored.tables), OmittedForeignKeys: restored.omittedKeys}
	var newIndexIDs map[uint32]uint32
	err = m.withSnapshot(ctx, func(reader *kv.Reader) error {
		schema, err := m.LoadCatalog(reader.Snapshot())
		if err == nil {
			newIndexIDs, err = m.assignRestoredIDs(ctx, schema, restored)
		}
		if err == nil {
			err = m.checkRestoredRules(restored)
		}
		return err
	})
	if err != nil {
		return summary, err
	}
	summary.DifferingObjects = restored.listDifferingObjects()
	if len(restored.tables) == 0 {
		return summary, m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
			schema, err := m.LoadCatalog(snapshot)
			if err != nil {
				return nil, err
			}
			return restored.buildChange(&statement{Transaction: m.Begin(nil, schema), ctx: ctx}, snapshot)
		})
	}
	definition := &metapb.Job{Kind: metapb.JobKind_JOB_KIND_RESTORE, Description: location, State: job.StateSampling, IndexIds: slices.Sorted(maps.Values(newIndexIDs))}
	err = m.runJob(ctx, definition, func(running bulk.Job) error {
		if err := running.Restore(ctx, location, manifest, newIndexIDs); err != nil {
			return err
		}
		status, err := running.Get(ctx)
		if err != nil {
			return err
		}
		summary.ByteCount = status.Job.ByteCount
		return m.commitJobChange(ctx, running, job.StateSucceeded, func(reader *kv.Reader, schema *catalog.Catalog) (*metapb.CatalogChange, error) {
			return restored.buildChange(&statement{Transaction: m.Begin(nil, schema), ctx: ctx}, reader.Snapshot())
		})
	})
	return summary, err
}
