package ddl

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// Restore creates the tables of a backup with their rows, all at once. An empty backupName selects the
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
	tables, omittedKeys, err := m.selectRestoredTables(ctx, manifest, tableName, newTableName)
	summary = BackupSummary{Name: backupName, TableCount: len(tables), OmittedForeignKeys: omittedKeys}
	if err != nil {
		return summary, err
	}
	if tableName != "" {
		manifest.DatabaseSettings = nil
	}
	if len(tables) == 0 {
		return summary, m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
			return buildRestoreChange(snapshot, nil, manifest.DatabaseSettings)
		})
	}
	newIndexIDs, err := m.assignRestoredIDs(ctx, tables)
	if err != nil {
		return summary, err
	}
	var tableChanges []*metapb.TableChange
	for _, table := range tables {
		created, err := newTableChange(nil, table, false)
		if err != nil {
			return summary, err
		}
		tableChanges = append(tableChanges, created)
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
		return m.commitJobChange(ctx, running, job.StateSucceeded, func(reader *kv.Reader, _ *catalog.Catalog) (*metapb.CatalogChange, error) {
			return buildRestoreChange(reader.Snapshot(), tableChanges, manifest.DatabaseSettings)
		})
	})
	return summary, err
}

// buildRestoreChange creates tables and merges restoredSettings into those of snapshot. It returns nil if both are empty.
func buildRestoreChange(snapshot *kv.Snapshot, tables []*metapb.TableChange, restoredSettings map[string]string) (change *metapb.CatalogChange, err error) {
	if len(tables) > 0 || len(restoredSettings) > 0 {
		change = &metapb.CatalogChange{Tables: tables}
	}
	if len(restoredSettings) > 0 {
		current := snapshot.Catalog.GetSettings()
		change.Settings = &metapb.DatabaseSettings{Version: current.Version + 1}
		change.Settings.Values, err = settings.MergeDefaults(current.Values, restoredSettings)
	}
	return change, err
}

// selectRestoredTables fails early for a name that the commit would find taken.
func (m *Manager) selectRestoredTables(ctx context.Context, manifest *bulkpb.Manifest, tableName, newTableName string) (tables []*catalog.Table, omittedKeys []catalog.ForeignKey, err error) {
	if newTableName != "" && (tableName == "" || len(newTableName) > maxNameBytes) {
		return nil, nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, "a new table name needs one table to restore, and has at most %d bytes", maxNameBytes)
	}
	var names []string
	for _, descriptor := range manifest.TableDescriptors {
		table, err := catalog.DecodeDescriptor(0, 0, descriptor)
		if err != nil {
			return nil, nil, err
		}
		if tableName != "" && table.Name != tableName {
			continue
		}
		if tableName != "" {
			omittedKeys = keepOwnForeignKeys(table, cmp.Or(newTableName, tableName))
		}
		if newTableName != "" {
			renameRestoredTable(table, newTableName)
		}
		// Their timestamp belongs to another commit order. Gateways sample the table anew.
		table.Statistics = nil
		tables = append(tables, table)
		names = append(names, table.Name)
		for _, index := range table.Indexes {
			names = append(names, index.Name)
		}
	}
	if tableName != "" && len(tables) == 0 {
		return nil, nil, sqlerror.Newf(pgerrcode.UndefinedTable, `the backup has no table "%s"`, tableName)
	}
	return tables, omittedKeys, m.withSnapshot(ctx, func(reader *kv.Reader) error {
		schema, err := m.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(names, schema.HasRelation); index >= 0 {
			return newDuplicateRelationError(names[index])
		}
		return nil
	})
}

// renameRestoredTable also renames the indexes, so that the table can exist beside the original.
func renameRestoredTable(table *catalog.Table, name string) {
	const maxSuffixBytes = maxNameBytes / 2
	isTaken := func(candidate string) bool { return candidate == name || table.FindIndex(candidate) != nil }
	for _, index := range table.Indexes {
		suffix := strings.TrimPrefix(index.Name, table.Name+"_")
		index.Name = chooseName([]string{name}, strings.ToValidUTF8(suffix[max(len(suffix)-maxSuffixBytes, 0):], ""), isTaken)
	}
	table.Name = name
}

// assignRestoredIDs gives tables IDs of this cluster, and maps their old index IDs to the new ones. An index
// keeps its ID if the cluster has never used it, because its files can then be attached without being rewritten.
func (m *Manager) assignRestoredIDs(ctx context.Context, tables []*catalog.Table) (map[uint32]uint32, error) {
	var replacedIDs []*uint32
	indexesByOldID := map[uint32]*catalog.Index{}
	var highestID uint64
	for _, table := range tables {
		replacedIDs = append(replacedIDs, &table.ID)
		for _, restored := range listSequences(table) {
			replacedIDs = append(replacedIDs, &restored.CounterID)
		}
		for _, index := range table.Indexes {
			indexesByOldID[index.ID] = index
			highestID = max(highestID, uint64(index.ID))
		}
	}
	firstUnusedID, err := m.client.ReserveCounter(ctx, idCounterName, 0)
	if err == nil && firstUnusedID <= highestID {
		firstUnusedID, err = m.client.ReserveCounter(ctx, idCounterName, highestID-firstUnusedID+1)
	}
	if err != nil {
		return nil, err
	}
	for _, index := range indexesByOldID {
		if uint64(index.ID) < firstUnusedID {
			replacedIDs = append(replacedIDs, &index.ID)
		}
	}
	freshIDs, err := m.reserveIDs(ctx, len(replacedIDs))
	for i, id := range replacedIDs {
		*id = freshIDs[i]
	}
	newIndexIDs := map[uint32]uint32{}
	for oldID, index := range indexesByOldID {
		newIndexIDs[oldID] = index.ID
	}
	return newIndexIDs, err
}
