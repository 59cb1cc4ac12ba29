package ddl

import (
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// indexBuild adds an index to a table that other transactions may be writing, without blocking them:
//
//  1. A bulk job samples the table, and creates the index's ranges.
//  2. The index is added in the building state. Writers of older table versions can no longer commit,
//     so every later commit maintains the index.
//  3. The table's stores read the rows at later snapshots. Their entries are attached as segments,
//     beneath the entries and deletions of those commits.
//  4. A unique index is validated.
//  5. The index is published.
type indexBuild struct {
	*statement
	job   bulk.Job
	table *catalog.Table
	index *catalog.Index
}

func (s *statement) buildIndexOnline(table *catalog.Table, index *catalog.Index, splitKeys [][]byte) error {
	// A build can outlast the time for which a snapshot should be pinned.
	s.host.UnpinSnapshot()
	table = table.Clone()
	table.Indexes = append(table.Indexes, index)
	table.BuildLayouts()
	definition := &metapb.Job{Kind: metapb.JobKind_JOB_KIND_INDEX, Description: index.Name, State: job.StateSampling, IndexIds: []uint32{index.ID}}
	return s.manager.runJob(s.ctx, definition, func(running bulk.Job) error {
		index.State, index.BuilderJobID = catalog.IndexBuilding, running.ID
		s.buildingIndexIDs = append(s.buildingIndexIDs, index.ID)
		return (&indexBuild{s, running, table, index}).run(splitKeys)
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
		// The index's expressions name their columns, and are typed by them.
		for _, position := range b.index.Layout.Computation.ListColumns() {
			if before, now := b.table.Columns[position], current.Columns[position]; before.Name != now.Name || before.Type != now.Type || before.Collation != now.Collation {
				return newConcurrentChangeError(current)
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
	return b.commitEdit(job.StateSucceeded, b.publishIndex)
}

// commitEdit commits a new version of the table, and puts the job in state. It fails if the table was truncated, or
// lost a column of the index.
func (b *indexBuild) commitEdit(state metapb.JobState, apply func(*catalog.Catalog, *catalog.Table) error) error {
	edit := tableEdit{waiter: b.host, keepsWriters: state == job.StateSucceeded, apply: func(schema *catalog.Catalog, current *catalog.Table) error {
		if current.GetPrimaryIndex().ID != b.table.GetPrimaryIndex().ID || hasDroppedColumn(current, b.index) {
			return newConcurrentChangeError(current)
		}
		return apply(schema, current)
	}}
	edit.isFirstStep = state == job.StateLoading
	return b.manager.commitJobChange(b.ctx, b.job, state, func(reader *kv.Reader, _ *catalog.Catalog) (*metapb.CatalogChange, error) {
		return b.manager.buildEditChange(b.ctx, reader.Snapshot(), b.table, edit)
	})
}

func (b *indexBuild) publishIndex(schema *catalog.Catalog, table *catalog.Table) error {
	index := table.FindIndexByID(b.index.ID)
	if index == nil {
		return newConcurrentChangeError(table)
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
	// The new version stops the writers that found a key absent before it was attached.
	if err := b.commitEdit(job.StateBuilding, func(*catalog.Catalog, *catalog.Table) error { return nil }); err != nil {
		return err
	}
	var entryCounts [2]uint64
	derivations := [2]*bulkpb.Derivation{derivation, nil}
	err := b.manager.withSnapshot(b.ctx, func(reader *kv.Reader) error {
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
