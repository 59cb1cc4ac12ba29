package ddl

import (
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// BackupSummary describes a backup that was written or restored.
type BackupSummary struct {
	Name       string
	TableCount int
	// ByteCount is the size of the files that were written.
	ByteCount uint64
	// OmittedForeignKeys are the keys to other tables of a table that was restored alone.
	OmittedForeignKeys []backup.ForeignKey
	// DifferingObjects has a warning for each object that differs from the backup's after a restore.
	DifferingObjects []string
}

// BackUp writes all tables to an initialized location, at one snapshot.
func (m *Manager) BackUp(ctx context.Context, location string) (summary BackupSummary, err error) {
	archive, err := backup.Open(ctx, location)
	if err != nil {
		return summary, err
	}
	// The previous backup only says which replicas have the files that the location holds.
	previous, _, _ := archive.ReadManifest(ctx, "")
	err = m.runJob(ctx, &metapb.Job{Kind: metapb.JobKind_JOB_KIND_BACKUP, Description: location, State: job.StateBuilding}, func(running bulk.Job) error {
		err := m.withNumberedSnapshot(ctx, archive, func(reader *kv.Reader, number int) error {
			manifest, snapshotTime := &bulkpb.Manifest{}, time.Now()
			tableCount, indexIDs, err := m.describeCatalog(ctx, reader.Snapshot(), manifest)
			if err == nil {
				err = checkRestoredSize(manifest)
			}
			if err == nil {
				summary.TableCount = tableCount
				summary.ByteCount, err = running.Export(ctx, location, indexIDs, manifest, previous)
			}
			if err == nil {
				summary.Name, err = archive.WriteManifest(ctx, manifest, number, snapshotTime)
			}
			return err
		})
		if err == nil {
			_, err = running.Update(ctx, &metapb.UpdateJobRequest{State: job.StateSucceeded})
		}
		return err
	})
	return summary, err
}

// withNumberedSnapshot passes a snapshot, and the number that the archive's next backup had when it was taken.
func (m *Manager) withNumberedSnapshot(ctx context.Context, archive *backup.Archive, run func(reader *kv.Reader, number int) error) error {
	number, err := archive.GetNextNumber(ctx)
	for isNumbered := false; !isNumbered && err == nil; {
		err = m.withSnapshot(ctx, func(reader *kv.Reader) (err error) {
			earlierNumber := number
			number, err = archive.GetNextNumber(ctx)
			if isNumbered = number == earlierNumber; !isNumbered || err != nil {
				return err
			}
			return run(reader, number)
		})
	}
	return err
}

// describeCatalog adds the tables and objects of snapshot to manifest, and returns the indexes of the tables.
func (m *Manager) describeCatalog(ctx context.Context, snapshot *kv.Snapshot, manifest *bulkpb.Manifest) (tableCount int, indexIDs []uint32, err error) {
	schema, err := m.LoadCatalog(snapshot)
	if err != nil {
		return 0, nil, err
	}
	manifest.Timestamp = snapshot.Timestamp
	manifest.DatabaseSettings = snapshot.Catalog.GetSettings().Values
	for _, entry := range schema.ListEntries() {
		if entry.GetVersion() == 0 {
			continue
		}
		entry = catalog.CloneEntry(entry)
		if table, isTable := entry.(*catalog.Table); isTable {
			tableCount++
			table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return index.State == catalog.IndexBuilding })
			table.Checks = slices.DeleteFunc(table.Checks, catalog.Check.IsPending)
			for _, index := range table.Indexes {
				indexIDs = append(indexIDs, index.ID)
			}
		}
		for _, saved := range listSequences(entry) {
			if _, err := sequence.Detach(ctx, m.client, saved); err != nil {
				return 0, nil, err
			}
		}
		descriptor, err := entry.EncodeDescriptor()
		if err != nil {
			return 0, nil, err
		}
		manifest.Descriptors = append(manifest.Descriptors, descriptor)
		manifest.DescriptorIds = append(manifest.DescriptorIds, entry.GetID())
	}
	return tableCount, indexIDs, m.checkCountersExist(ctx, schema)
}

// checkCountersExist fails if a counter of schema has been deleted, since it may then have been read as unused.
func (m *Manager) checkCountersExist(ctx context.Context, schema *catalog.Catalog) error {
	return m.withSnapshot(ctx, func(reader *kv.Reader) error {
		latest, err := m.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		for _, entry := range schema.ListEntries() {
			current := listSequences(latest.GetEntry(entry.GetID()))
			for _, saved := range listSequences(entry) {
				if slices.ContainsFunc(current, func(candidate *catalog.Sequence) bool { return candidate.CounterID == saved.CounterID }) {
					continue
				}
				if err := sequence.CheckRetired(ctx, m.client, saved); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// listSequences returns the sequences that entry, which may be nil, holds.
func listSequences(entry catalog.Entry) (sequences []*catalog.Sequence) {
	if object, isObject := entry.(*catalog.Object); isObject && object.Sequence != nil {
		return []*catalog.Sequence{object.Sequence}
	}
	if table, isTable := entry.(*catalog.Table); isTable {
		for position := range table.Columns {
			if column := &table.Columns[position]; column.Identity != catalog.IdentityNone {
				sequences = append(sequences, &column.Sequence)
			}
		}
	}
	return sequences
}
