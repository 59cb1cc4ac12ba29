package ddl

import (
	"cmp"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// indexBuild adds an index to a table that other transactions may be writing, without blocking them:
//
//  1. A bulk job samples the table, and creates the index's ranges.
//  2. The index is added in the building state once the open writers have ended. Those of older table versions cannot commit,
//     so every later commit maintains the index.
//  3. The table's stores read the rows at later snapshots. Their entries are attached as segments,
//     beneath the entries and deletions of those commits.
//  4. A unique index is validated.
//  5. The index is published.
type indexBuild struct {
	*statement
	locker Locker
	job    bulk.Job
	table  *catalog.Table
	index  *catalog.Index
	// replaced, unless it is nil, is the index that the last step drops.
	replaced *catalog.Index
}

func (s *statement) buildIndexOnline(table *catalog.Table, index *catalog.Index, splitKeys [][]byte) error {
	// A build can outlast the time for which a snapshot should be pinned.
	s.host.UnpinSnapshot()
	build := &indexBuild{statement: s, locker: s.host, table: table, index: index}
	err := build.runJob(index.Name, splitKeys)
	if err == nil || s.ctx.Err() != nil || !s.manager.hasStrongLocks() {
		return err
	}
	current, isTable := s.manager.GetLatestCatalog().GetEntry(table.ID).(*catalog.Table)
	if !isTable || current.GetPrimaryIndex().ID == table.GetPrimaryIndex().ID || !sqlerror.HasCode(err, pgerrcode.SerializationFailure) {
		return err
	}
	// Frequent REFRESH or TRUNCATE would fail every attempt, so the next one makes them wait.
	return cmp.Or(s.host.LockObjects(s.ctx, metapb.ModeShareUpdateExclusive, table.ID), markLockWaitConflict(err))
}

func (b *indexBuild) runJob(description string, splitKeys [][]byte) error {
	b.table = b.table.Clone()
	b.table.Indexes = append(b.table.Indexes, b.index)
	b.table.BuildLayouts()
	definition := &metapb.Job{Kind: metapb.JobKind_JOB_KIND_INDEX, Description: description, State: job.StateSampling, IndexIds: []uint32{b.index.ID}}
	return b.manager.RunJob(b.ctx, definition, func(running bulk.Job) error {
		b.job, b.index.State, b.index.BuilderJobID = running, catalog.IndexBuilding, running.ID
		b.buildingIndexIDs = append(b.buildingIndexIDs, b.index.ID)
		return b.run(splitKeys)
	})
}

func (b *indexBuild) run(splitKeys [][]byte) error {
	derivation := &bulkpb.Derivation{
		Primary: bulkpb.EncodeLayout(b.table.GetPrimaryIndex().Layout), Index: bulkpb.EncodeLayout(b.index.Layout), IndexName: b.index.Name,
	}
	if err := b.job.PlanIndex(b.ctx, derivation, splitKeys); err != nil {
		return err
	}
	err := b.commitEdit(job.StateLoading, func(_ *catalog.Catalog, current *catalog.Table) error {
		// The index's expressions are typed by their columns.
		for _, position := range b.index.Layout.Computation.ListColumns() {
			if before, now := b.table.Columns[position], current.Columns[position]; before.Type != now.Type || before.Collation != now.Collation {
				return NewConcurrentChangeError(current)
			}
		}
		current.Indexes = append(current.Indexes, b.index.Clone())
		return nil
	})
	if err == nil {
		err = b.job.LoadIndex(b.ctx, derivation)
	}
	if err != nil {
		return err
	}
	duplicateKey, err := b.job.Build(b.ctx, true)
	if err == nil && b.index.Unique {
		err = b.validateUniqueness(derivation, duplicateKey)
	}
	if err != nil {
		return err
	}
	if b.replaced != nil {
		return b.commitEdit(job.StateSucceeded, b.replaceIndex)
	}
	return b.commitEdit(job.StateSucceeded, b.publishIndex)
}

// commitEdit commits a new version of the table, and puts the job in state. It fails if the table was truncated, or
// lost a column of the index.
func (b *indexBuild) commitEdit(state metapb.JobState, apply func(*catalog.Catalog, *catalog.Table) error) error {
	edit := tableEdit{hasLock: true, keepsWriters: state == job.StateSucceeded && b.replaced == nil, apply: func(schema *catalog.Catalog, current *catalog.Table) error {
		if current.GetPrimaryIndex().ID != b.table.GetPrimaryIndex().ID || hasDroppedColumn(current, b.index) {
			return NewConcurrentChangeError(current)
		}
		if err := b.checkReplacedIndex(current); err != nil {
			return err
		}
		return apply(schema, current)
	}}
	edit.isFirstStep = state == job.StateLoading
	return commitWithTableLock(b.ctx, b.locker, b.table.ID, edit.keepsWriters, func() error {
		return b.manager.CommitJobChange(b.ctx, b.job, state, func(reader *kv.Reader, _ *catalog.Catalog) (*metapb.CatalogChange, error) {
			return b.manager.buildEditChange(reader.Snapshot(), b.table, edit)
		})
	})
}

func (b *indexBuild) publishIndex(schema *catalog.Catalog, table *catalog.Table) error {
	index := table.FindIndexByID(b.index.ID)
	if index == nil {
		return NewConcurrentChangeError(table)
	}
	if schema.HasRelation(catalog.JoinName(table.Schema, index.Name)) {
		return newDuplicateRelationError(index.Name)
	}
	index.State, index.BuilderJobID = catalog.IndexPublic, 0
	return nil
}

// validateUniqueness detects rows with equal keys. Every entry belongs to one row, and two such rows share an
// entry, so it suffices to count. A duplicateKey of the build alone proves nothing, since its rows were read at
// different snapshots.
func (b *indexBuild) validateUniqueness(derivation *bulkpb.Derivation, duplicateKey []byte) error {
	// WaitForIndexBuild waits for this lock, so that meta finds a deadlock with a writer for which the next step waits.
	if err := b.locker.LockObjects(b.ctx, metapb.ModeSchemaChange, b.index.ID); err != nil {
		return err
	}
	// The new version follows the writers that found a key absent before it was attached.
	if err := b.commitEdit(job.StateBuilding, func(*catalog.Catalog, *catalog.Table) error { return nil }); err != nil {
		return err
	}
	var entryCounts [2]uint64
	derivations := [2]*bulkpb.Derivation{derivation, nil}
	err := b.manager.WithSnapshot(b.ctx, func(reader *kv.Reader) error {
		group, ctx := errgroup.WithContext(b.ctx)
		timestamp := reader.Snapshot().Timestamp
		for i, counted := range []*catalog.Index{b.table.GetPrimaryIndex(), b.index} {
			group.Go(func() (err error) {
				entryCounts[i], err = b.job.CountEntries(ctx, counted.ID, timestamp, derivations[i])
				return err
			})
		}
		return group.Wait()
	})
	switch {
	case err != nil || entryCounts[0] == entryCounts[1]:
		return err
	case duplicateKey == nil:
		return newDuplicateEntryError(b.index, "A concurrent transaction wrote a duplicate key.")
	}
	return newDuplicateEntryError(b.index, mutation.DescribeKey(b.table, b.index, duplicateKey, nil)+" is duplicated.")
}
