package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Erase returns once no file of a store holds a row, a value or a table that was deleted, replaced
// or dropped before the call. It waits for the transactions and jobs that can still read them.
func (c *Client) Erase(ctx context.Context, progress Progress) error {
	view, err := c.getView(ctx)
	if err != nil {
		return err
	}
	droppedFields, tableNames, err := listDroppedFields(view)
	if err != nil {
		return err
	}
	request := &storepb.EraseRequest{}
	var incomplete error
	if c.node.GetClusterVersion() >= version.Integrity {
		request.DroppedFields = droppedFields
	} else if len(tableNames) > 0 {
		// Gateways of version 2 copy such values in updates, and its stores compare them in checks.
		incomplete = fmt.Errorf("the values of dropped columns remain in the tables %q, since cluster version %d cannot erase them: "+
			"run 'ordex admin upgrade', then erase again", tableNames, c.node.GetClusterVersion())
	}
	timestamp, err := c.waitForJobs(ctx, view.Timestamp, progress)
	if err != nil {
		return err
	}
	// A move or a new replica can take rows from a store that has not finished to one that has.
	for erased := ""; ; {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		moveIDs, err := c.listMoves(ctx)
		placement := fmt.Sprint(status.CompletedMoveCount, moveIDs)
		for _, group := range status.Groups {
			placement += fmt.Sprint(group.StoreIDs)
		}
		if err != nil || placement == erased {
			return cmp.Or(err, incomplete)
		}
		if err := c.eraseOnce(ctx, timestamp, request, progress); err != nil {
			return err
		}
		erased = placement
	}
}

// waitForJobs waits for the jobs that can have read rows before timestamp, since their runs and files have copies.
// It returns timestamp, or a later one by which those jobs had dropped the indexes that they abandoned.
func (c *Client) waitForJobs(ctx context.Context, timestamp uint64, progress Progress) (uint64, error) {
	if _, err := c.waitUntilUnreadable(ctx, timestamp, progress); err != nil {
		return 0, err
	}
	var awaitedIDs []uint64
	for isFirst := true; ; isFirst = false {
		var jobs []*metapb.Job
		if err := callMeta(ctx, func(ctx context.Context) (err error) { jobs, err = c.meta.ListJobs(ctx); return err }); err != nil {
			return 0, err
		}
		var open *metapb.Job
		for _, job := range jobs {
			if isFirst && job.Kind != metapb.JobKind_JOB_KIND_BACKUP && (job.IsOpen() || job.EndTimestamp > timestamp) {
				awaitedIDs = append(awaitedIDs, job.Id)
			}
			if job.IsOpen() && slices.Contains(awaitedIDs, job.Id) {
				open = job
			}
		}
		if len(awaitedIDs) == 0 {
			return timestamp, nil
		}
		if open == nil {
			view, err := c.getView(ctx)
			return view.Timestamp, err
		}
		progress.report(fmt.Sprintf("waiting for job %d (%s)", open.Id, open.Description), 0, 1)
		if err := wait.Sleep(ctx, 10*pollInterval); err != nil {
			return 0, err
		}
	}
}

// listDroppedFields returns the dropped columns of the tables in view, and the names of those tables.
func listDroppedFields(view *feed.View) (fields []*storepb.DroppedFields, tableNames []string, err error) {
	for _, stored := range view.Catalog.ListTables() {
		// A nameless entry stages the new indexes of an open transaction, so its first index need not be a primary one.
		if stored.Name == "" {
			continue
		}
		table, err := catalog.DecodeDescriptor(stored.Id, stored.Version, stored.Definition)
		if err != nil {
			return nil, nil, fmt.Errorf("find the dropped columns of table %q: %w", stored.Name, err)
		}
		primary := table.GetPrimaryIndex()
		if positions := primary.Layout.ListDroppedFields(); len(positions) > 0 {
			fields = append(fields, &storepb.DroppedFields{IndexId: primary.ID, Positions: positions})
			tableNames = append(tableNames, stored.Name)
		}
	}
	return fields, tableNames, nil
}

// eraseOnce sets the groups and the dropped indexes of request, and sends it to every store.
func (c *Client) eraseOnce(ctx context.Context, timestamp uint64, request *storepb.EraseRequest, progress Progress) error {
	view, err := c.waitUntilUnreadable(ctx, timestamp, progress)
	if err != nil {
		return err
	}
	request.Groups, request.DroppedIndexIds = nil, nil
	for _, group := range view.Topology.Groups {
		if group != nil {
			request.Groups = append(request.Groups, buildSnapshotRef(view, group.Id, timestamp))
		}
	}
	indexIDs, err := c.eraseOnStores(ctx, view, request, progress)
	if err == nil {
		request.DroppedIndexIds, err = c.selectLeakedIndexes(ctx, view, indexIDs)
	}
	if err == nil && len(request.DroppedIndexIds) > 0 {
		_, err = c.eraseOnStores(ctx, view, request, progress)
	}
	return err
}

// selectLeakedIndexes returns those of storedIDs that have no range any more. An earlier release left rows of such indexes.
// An index has ranges from before its first entry until no snapshot can read it, so the view that decides must be
// confirmed to be newer than storedIDs. olderView only spares that call.
func (c *Client) selectLeakedIndexes(ctx context.Context, olderView *feed.View, storedIDs []uint32) ([]uint32, error) {
	view := olderView
	hasRanges := func(indexID uint32) bool { return view.Ranges.GetIndex(indexID) != nil }
	leakedIDs := slices.DeleteFunc(storedIDs, hasRanges)
	if len(leakedIDs) == 0 {
		return nil, nil
	}
	err := c.runWithReader(ctx, func(reader *kv.Reader) (err error) {
		for err == nil && view.Timestamp < reader.Snapshot().Timestamp {
			view, err = c.getView(ctx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(leakedIDs, hasRanges), nil
}

// eraseOnStores returns the indexes that then have entries in the files of any store.
func (c *Client) eraseOnStores(ctx context.Context, view *feed.View, request *storepb.EraseRequest, progress Progress) (indexIDs []uint32, err error) {
	// A store without a replica has the rows of its former ones, and may get replicas again.
	stores := findReplicaStores(view)
	for _, store := range view.Topology.Stores {
		if store != nil && !store.Replaced && store.Membership != metapb.Membership_MEMBERSHIP_REMOVED {
			stores[store] = true
		}
	}
	// A store can wait for ever for a group whose other stores are down, so the first error ends all calls.
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	errs := callStores(stores, "rewriting the files of stores", progress, func(store *metapb.Store) error {
		reply := &storepb.EraseReply{}
		if err := c.callStore(callCtx, view, store, storepb.MethodErase, request, reply); err != nil {
			if callCtx.Err() != nil && ctx.Err() == nil {
				return nil
			}
			cancel()
			return fmt.Errorf("store %d may still hold deleted rows: %w", store.Id, err)
		}
		if !reply.HasIndexIds {
			cancel()
			return fmt.Errorf("store %d may still hold deleted rows, since it runs an earlier release: upgrade it, then erase again", store.Id)
		}
		mutex.Lock()
		defer mutex.Unlock()
		indexIDs = append(indexIDs, reply.IndexIds...)
		return nil
	})
	slices.Sort(indexIDs)
	return slices.Compact(indexIDs), errors.Join(errs...)
}

// waitUntilUnreadable returns a view after the GC watermark has reached timestamp, and after the moves that were
// open then have ended. Dropped indexes are deleted by such moves.
func (c *Client) waitUntilUnreadable(ctx context.Context, timestamp uint64, progress Progress) (*feed.View, error) {
	const stage = "waiting for older snapshots and moves"
	progress.report(stage, 0, 1)
	for {
		view, err := c.getView(ctx)
		if err != nil {
			return nil, err
		}
		if view.GCWatermark >= timestamp {
			break
		}
		if err := wait.Sleep(ctx, 10*pollInterval); err != nil {
			return nil, err
		}
	}
	moveIDs, err := c.listMoves(ctx)
	if err == nil {
		err = c.waitForMovesWhileStoresRun(ctx, moveIDs)
	}
	if err != nil {
		return nil, err
	}
	progress.report(stage, 1, 1)
	return c.getView(ctx)
}

// waitForMovesWhileStoresRun fails once a store has been silent for silentStoreTimeout. A move may wait for it without
// end, and the erasure would fail afterwards.
func (c *Client) waitForMovesWhileStoresRun(ctx context.Context, moveIDs []uint64) error {
	const silentStoreTimeout = 10 * time.Second
	wasSilent := map[uint32]bool{}
	for {
		roundCtx, cancel := context.WithTimeout(ctx, silentStoreTimeout)
		err := c.waitForMoves(roundCtx, moveIDs, func(func(uint64) bool) {})
		hasTimedOut := roundCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !hasTimedOut {
			return err
		}
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, store := range status.Stores {
			isSilent := store.State == "silent"
			if isSilent && wasSilent[store.ID] {
				return fmt.Errorf("store %d may still hold deleted rows, since it is down", store.ID)
			}
			wasSilent[store.ID] = isSilent
		}
	}
}
