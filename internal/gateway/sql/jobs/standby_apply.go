package jobs

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// applyNextFiles commits the base backup, or some log files after logNumber, at one timestamp. It returns the number of the last.
func (f *follower) applyNextFiles(ctx context.Context, logNumber uint64) (uint64, error) {
	view, err := f.client.RefreshView(ctx)
	if err != nil {
		return 0, err
	}
	var plan *continuous.Plan
	if logNumber == 0 {
		plan, err = f.archive.PlanBase(ctx, f.definition.BaseNumber)
	} else {
		plan, err = f.archive.PlanNextFiles(ctx, f.definition, logNumber, view.Catalog)
	}
	if plan == nil {
		return logNumber, err
	}
	f.isAtEnd = plan.IsAtEnd
	change, isNewIndex, err := f.buildStandbyChange(view.Catalog, plan.Catalog)
	if err := cmp.Or(err, f.raiseCounters(ctx, plan.Counters)); err != nil {
		return 0, err
	}
	return plan.LogNumber, f.withNewIndexes(ctx, plan, isNewIndex, func() error {
		return f.schemas.WithSnapshot(ctx, func(reader *kv.Reader) error {
			transaction := f.client.BeginTransaction(reader)
			defer transaction.Rollback()
			transaction.Require(metapb.PreconditionKind_PRECONDITION_KIND_STANDBY_OWNER, f.slot.GetOwnerID(), plan.LogNumber)
			transaction.SetCatalogChange(change)
			return changelog.CommitChanges(ctx, transaction, func(ctx context.Context, apply func(storepb.Change)) error {
				return plan.VisitChanges(ctx, func(change storepb.Change) {
					if _, exists := isNewIndex[encoding.GetIndexID(change.Key)]; exists {
						apply(change)
					}
				})
			})
		})
	})
}

// raiseCounters makes a promoted standby continue after the primary's IDs and sequence values.
func (f *follower) raiseCounters(ctx context.Context, counters map[string]uint64) error {
	var calls errgroup.Group
	calls.SetLimit(concurrentCounterCallCount)
	for name, value := range counters {
		calls.Go(func() error {
			_, err := f.client.Meta.ReserveCounter(ctx, name, 0, value)
			return err
		})
	}
	return calls.Wait()
}

// withNewIndexes calls commit while a job holds the new indexes, with their exported entries. Meta refuses the commit once the job has failed.
func (f *follower) withNewIndexes(ctx context.Context, plan *continuous.Plan, isNewIndex map[uint32]bool, commit func() error) error {
	indexIDs := map[uint32]uint32{}
	for indexID, isNew := range isNewIndex {
		if isNew {
			indexIDs[indexID] = indexID
		}
	}
	if len(indexIDs) == 0 {
		return commit()
	}
	if err := f.waitForUnusedIndexes(ctx, indexIDs); err != nil {
		return err
	}
	definition := &metapb.Job{Kind: metapb.JobKind_JOB_KIND_RESTORE, Description: f.location, State: job.StateSampling, IndexIds: slices.Sorted(maps.Keys(indexIDs))}
	return f.schemas.RunJob(ctx, definition, func(running bulk.Job) error {
		source := newPlanSource(f.archive, plan)
		if err := running.Restore(ctx, source.getLocation, source.manifest, indexIDs); err != nil {
			return err
		}
		err := commit()
		if err == nil {
			_, err = running.Update(ctx, &metapb.UpdateJobRequest{State: job.StateSucceeded})
		}
		return err
	})
}

// waitForUnusedIndexes returns once the job of an interrupted attempt has ended, and its entries are deleted.
func (f *follower) waitForUnusedIndexes(ctx context.Context, indexIDs map[uint32]uint32) error {
	for {
		view, err := f.client.RefreshView(ctx)
		if err != nil || !slices.ContainsFunc(view.Ranges.ListIndexIDs(), func(id uint32) bool { return indexIDs[id] != 0 }) {
			return err
		}
		if err := wait.Sleep(ctx, logInterval); err != nil {
			return err
		}
	}
}

// buildStandbyChange returns the change from a standby's catalog to the next, or nil, and whether each index of the result is new.
func (f *follower) buildStandbyChange(current, next *feed.Catalog) (change *metapb.CatalogChange, isNewIndex map[uint32]bool, err error) {
	change, isNewIndex = &metapb.CatalogChange{}, map[uint32]bool{}
	for _, table := range current.Tables {
		if next.GetTable(table.Id) == nil {
			change.Tables = append(change.Tables, &metapb.TableChange{TableId: table.Id, ExpectedVersion: table.Version})
		}
	}
	for _, table := range next.Tables {
		// A nameless entry belongs to an open transaction of the primary.
		if table.Name == "" && !table.IsObject {
			continue
		}
		if stored := current.GetTable(table.Id); stored != table {
			if table, err = f.convertPrimaryEntry(table, stored.GetVersion()+1); err != nil {
				return nil, nil, err
			}
			if !bytes.Equal(table.Definition, stored.GetDefinition()) {
				change.Tables = append(change.Tables, &metapb.TableChange{TableId: table.Id, ExpectedVersion: stored.GetVersion(), Table: table})
			}
		}
		for _, index := range table.Indexes {
			isNewIndex[index.Id] = true
		}
	}
	for _, table := range current.Tables {
		for _, index := range table.Indexes {
			if isNewIndex[index.Id] {
				isNewIndex[index.Id] = false
			}
		}
	}
	if settings := current.GetSettings(); !maps.Equal(settings.Values, next.GetSettings().Values) {
		change.Settings = &metapb.DatabaseSettings{Version: settings.Version + 1, Values: next.GetSettings().Values, IsStandby: true}
	} else if len(change.Tables) == 0 {
		change = nil
	}
	return change, isNewIndex, nil
}

// convertPrimaryEntry removes what refers to the primary's transactions, jobs and timestamps.
func (f *follower) convertPrimaryEntry(entry *metapb.Table, version uint64) (*metapb.Table, error) {
	entry = proto.CloneOf(entry)
	entry.Version, entry.OldestWritableVersion, entry.WriteBarrier = version, 0, nil
	entry.IsObject = isArchivedObject(entry)
	decoded, err := catalog.DecodeEntry(entry.Id, version, entry.Definition)
	if err == nil {
		err = f.schemas.CheckEntryFormat(decoded)
	}
	table, isTable := decoded.(*catalog.Table)
	if err != nil || !isTable {
		return entry, err
	}
	removeUnfinishedChanges(table)
	table.Statistics = nil
	entry.Indexes = slices.DeleteFunc(entry.Indexes, func(index *metapb.Index) bool { return table.FindIndexByID(index.Id) == nil })
	entry.Definition, err = table.EncodeDescriptor()
	return entry, err
}
