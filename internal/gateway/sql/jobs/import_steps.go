package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// ImportHost is the transaction that publishes an import.
type ImportHost interface {
	// LockImportedTable waits for the locks that exclude writers. A commit under the returned context fails if its own lock is lost.
	LockImportedTable(ctx context.Context, tableID uint32) (context.Context, error)
	// ValidateImportedTable checks the foreign keys of a table with an import's indexes, at a new snapshot.
	ValidateImportedTable(ctx context.Context, imported *catalog.Table) error
}

// Advance takes the job to its next state, unless it waits for input.
func (i *Import) Advance(ctx context.Context, host ImportHost) error {
	if _, err := i.job.Update(ctx, &metapb.UpdateJobRequest{}); err != nil {
		return err
	}
	defer i.job.KeepAlive(ctx, importTimeout)()
	var err error
	switch i.Status.State {
	case job.StateSampling, job.StatePlanning:
		err = i.planIfSampled(ctx)
	case job.StateLoading:
		err = i.sealIfLoaded(ctx)
	case job.StateBuilding:
		err = i.buildAndPublish(ctx, host)
	}
	return i.job.FailUnlessTransient(ctx, err)
}

func (i *Import) planIfSampled(ctx context.Context) error {
	if count, err := i.job.CountItems(ctx, job.ItemSample, 0, math.MaxUint64); err != nil || count < i.GetShardCount() {
		return err
	}
	samples, _, err := job.ReadItems[bulkpb.Sample](ctx, i.job.Record, job.ItemSample)
	if err != nil {
		return err
	}
	if _, err := i.manager.client.RefreshView(ctx); err != nil {
		return err
	}
	// The table's ranges reflect its hash buckets, and any splits that the user asked for.
	var splitKeys [][]byte
	for position, index := range i.original.Indexes {
		for _, start := range i.manager.client.ListRangeStarts(index.ID) {
			splitKeys = append(splitKeys, encoding.ReplaceIndexID(start, i.Status.IndexIds[position]))
		}
	}
	return i.job.Plan(ctx, i.Status.IndexIds, samples, splitKeys)
}

func (i *Import) sealIfLoaded(ctx context.Context) error {
	shards, _, err := job.ReadItems[bulkpb.Shard](ctx, i.job.Record, job.ItemShard)
	if err != nil {
		return err
	}
	partCount := 0
	for _, shard := range shards {
		partCount += int(shard.PartCount)
	}
	if count, err := i.job.CountItems(ctx, job.ItemPart, 0, math.MaxUint64); err != nil || count < partCount {
		return err
	}
	parts, items, err := job.ReadItems[bulkpb.Part](ctx, i.job.Record, job.ItemPart)
	if err != nil || len(parts) < partCount {
		return err
	}
	lostIndexes, err := i.job.Seal(ctx, parts, items)
	if len(lostIndexes) == 0 {
		return err
	}
	update := &metapb.UpdateJobRequest{ExpectedState: job.StateLoading}
	for _, index := range lostIndexes {
		update.RemovedItems = append(update.RemovedItems, items[index])
	}
	_, err = i.job.Update(ctx, update)
	return err
}

func (i *Import) buildAndPublish(ctx context.Context, host ImportHost) error {
	seal := &bulkpb.Seal{}
	if err := i.job.ReadItem(ctx, job.ItemSeal, 0, seal); err != nil {
		return err
	}
	_, err := i.job.Build(ctx, false)
	if duplicate, isDuplicate := errors.AsType[*bulk.DuplicateKeyError](err); isDuplicate {
		violation, first, second := mutation.NewUniqueViolation(i.Table, duplicate.Key, duplicate.Value), duplicate.Rows[0], duplicate.Rows[1]
		violation.Detail += fmt.Sprintf(" It is also in %s, line %d.", first.FileName, first.LineNumber)
		violation.Where = fmt.Sprintf("%s, line %d", second.FileName, second.LineNumber)
		return violation
	}
	if err == nil {
		ctx, err = host.LockImportedTable(ctx, i.Table.ID)
	}
	if err != nil {
		return err
	}
	attemptCount := 0
	err = i.manager.schemas.CommitJobChange(ctx, i.job, job.StateSucceeded, func(reader *kv.Reader, schema *catalog.Catalog) (*metapb.CatalogChange, error) {
		current, err := i.findEmptyTable(ctx, reader, schema)
		if err != nil {
			return nil, err
		}
		attemptCount++
		if err := i.checkForeignKeys(ctx, host, attemptCount); err != nil {
			return nil, err
		}
		// This comes last, because the commit is refused if a sequence that it advances has been used since.
		return i.buildPublication(ctx, schema, current, seal.Parts)
	})
	if errors.Is(err, route.ErrAdvisoryLocksLost) {
		// As for any lost table lock. The client then restarts the import.
		return sqlerror.New(pgerrcode.SerializationFailure, "the import has lost the lock of its table").WithDetail("Meta had lost contact with the gateway.")
	}
	if sqlerror.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState) {
		return i.job.Fail(ctx, err)
	}
	return err
}

// findEmptyTable returns the import's table as it is in schema, if the import can replace it.
func (i *Import) findEmptyTable(ctx context.Context, reader *kv.Reader, schema *catalog.Catalog) (*catalog.Table, error) {
	current, isUnchanged := findImportTable(schema, i.Table, i.definition.TableDescriptor)
	if !isUnchanged {
		return nil, ddl.NewImportTableChangedError(i.Table.Name)
	}
	if hasRows, err := i.job.HasEntries(ctx, current.GetPrimaryIndex().ID, reader.Snapshot().Timestamp); hasRows || err != nil {
		return nil, cmp.Or(err, newNotEmptyError(current))
	}
	return current, nil
}

// buildPublication returns the change that replaces the indexes of current, if they are still empty at the commit.
func (i *Import) buildPublication(ctx context.Context, schema *catalog.Catalog, current *catalog.Table, parts []*bulkpb.Part) (*metapb.CatalogChange, error) {
	changes := i.manager.schemas.Begin(nil, schema)
	next := replaceIndexIDs(current, i.Status.IndexIds)
	next.Statistics = nil
	definitions, err := advanceSequences(ctx, changes, current, parts)
	if err != nil {
		return nil, err
	}
	sequenceChanges, err := ddl.EncodeSequenceChanges(schema, definitions, next)
	if err != nil {
		return nil, err
	}
	change, err := ddl.NewTableChange(current, next, false)
	change.RequiresNoWrites = true
	publication := &metapb.CatalogChange{Tables: append(sequenceChanges, change)}
	changes.AddCounterChanges(publication)
	return publication, err
}

func newNotEmptyError(table *catalog.Table) error {
	return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `cannot import into table "%s" because it is not empty`, table.Name).
		WithHint("Use COPY to add rows to it, or TRUNCATE it first.")
}

// failImportsWithoutTable ends the imports among jobs whose table has been dropped, since nobody can cancel them.
func (m *Manager) failImportsWithoutTable(ctx context.Context, jobs []*metapb.Job) error {
	for _, open := range jobs {
		if !open.IsOpen() || open.Kind != metapb.JobKind_JOB_KIND_IMPORT {
			continue
		}
		view, err := m.client.RefreshView(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(view.Catalog.Tables, func(table *metapb.Table) bool { return getImportKey(table.Id) == open.Key }) {
			_ = m.jobs.GetJob(open.Id).Fail(ctx, ddl.NewImportTableChangedError(open.Description))
		}
	}
	return nil
}
