package jobs

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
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
	err = m.runBackupJob(ctx, location, func(running bulk.Job) error {
		return m.withNumberedSnapshot(ctx, archive, func(reader *kv.Reader, number int) error {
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
	})
	return summary, err
}

func (m *Manager) runBackupJob(ctx context.Context, location string, run func(bulk.Job) error) error {
	return m.schemas.RunJob(ctx, &metapb.Job{Kind: metapb.JobKind_JOB_KIND_BACKUP, Description: location, State: job.StateBuilding}, func(running bulk.Job) error {
		err := run(running)
		if err == nil {
			_, err = running.Update(ctx, &metapb.UpdateJobRequest{State: job.StateSucceeded})
		}
		return err
	})
}

// withNumberedSnapshot passes a snapshot, and the number that the archive's next backup had when it was taken.
func (m *Manager) withNumberedSnapshot(ctx context.Context, archive *backup.Archive, run func(reader *kv.Reader, number int) error) error {
	number, err := archive.GetNextNumber(ctx)
	for isNumbered := false; !isNumbered && err == nil; {
		err = m.schemas.WithSnapshot(ctx, func(reader *kv.Reader) (err error) {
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
	schema, err := m.schemas.LoadCatalog(snapshot)
	if err != nil {
		return 0, nil, err
	}
	manifest.Timestamp = snapshot.Timestamp
	manifest.DatabaseSettings = snapshot.Catalog.GetSettings().Values
	tableCount, indexIDs, err = describeEntries(schema, manifest, func(saved *catalog.Sequence) (uint64, error) { return sequence.ReadCounter(ctx, m.client, saved) })
	if err != nil {
		return 0, nil, err
	}
	return tableCount, indexIDs, m.checkCountersExist(ctx, schema)
}

// describeEntries adds the descriptors of schema to manifest. readCounter returns the next value of the counter of a sequence.
func describeEntries(schema *catalog.Catalog, manifest *bulkpb.Manifest, readCounter func(*catalog.Sequence) (uint64, error)) (tableCount int, indexIDs []uint32, err error) {
	for _, entry := range schema.ListEntries() {
		if entry.GetVersion() == 0 {
			continue
		}
		entry = catalog.CloneEntry(entry)
		if table, isTable := entry.(*catalog.Table); isTable {
			if err := table.CheckVerified(); err != nil {
				return 0, nil, err
			}
			tableCount++
			removeUnfinishedChanges(table)
			for _, index := range table.Indexes {
				indexIDs = append(indexIDs, index.ID)
			}
		}
		for _, saved := range catalog.ListHeldSequences(entry) {
			unused, err := readCounter(saved)
			if err != nil {
				return 0, nil, err
			}
			sequence.DetachAt(saved, unused)
		}
		descriptor, err := entry.EncodeDescriptor()
		if err != nil {
			return 0, nil, err
		}
		manifest.Descriptors = append(manifest.Descriptors, descriptor)
		manifest.DescriptorIds = append(manifest.DescriptorIds, entry.GetID())
	}
	return tableCount, indexIDs, nil
}

func removeUnfinishedChanges(table *catalog.Table) {
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return index.State == catalog.IndexBuilding })
	table.Checks = slices.DeleteFunc(table.Checks, catalog.Check.IsPending)
}

// checkCountersExist fails if a counter of schema has been deleted, since it may then have been read as unused.
func (m *Manager) checkCountersExist(ctx context.Context, schema *catalog.Catalog) error {
	return m.schemas.WithSnapshot(ctx, func(reader *kv.Reader) error {
		latest, err := m.schemas.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		for _, entry := range schema.ListEntries() {
			current := catalog.ListHeldSequences(latest.GetEntry(entry.GetID()))
			for _, saved := range catalog.ListHeldSequences(entry) {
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

// checkRestoredSize refuses a backup whose entries do not fit into the one commit of a restore.
func checkRestoredSize(manifest *bulkpb.Manifest) error {
	const framingBytes = 32
	saved, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	totalBytes := 0
	for _, entry := range saved.ListEntries() {
		descriptor, err := entry.EncodeDescriptor()
		if err != nil {
			return err
		}
		totalBytes += len(descriptor) + len(entry.GetKey()) + framingBytes
	}
	if totalBytes > ddl.MaxRestoredBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the definitions of the tables and objects have %d bytes, but a backup can have at most %d",
			totalBytes, ddl.MaxRestoredBytes).WithDetail("A restore creates them in one commit.").WithHint("Use ordex dump.")
	}
	return nil
}
