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

// An erasure fails once placement has changed during maxPassCount passes, and for maxRepetitionDuration.
const (
	maxPassCount          = 5
	maxRepetitionDuration = 2 * time.Minute
)

// Erase returns once no file of a store or a meta member holds a row, a value or a table that was deleted, replaced
// or dropped before the call. It waits for the transactions and jobs that can still read them.
func (c *Client) Erase(ctx context.Context, progress Progress) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tasks.Go(func() { cancel(c.monitorOutages(ctx)) })
	if err := c.runWithKVClient(ctx, func(client *kv.Client) error { return c.runErasure(ctx, client, progress) }); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// storeErasure is the part of an erasure that the stores do.
type storeErasure struct {
	*Client
	kvClient  *kv.Client
	timestamp uint64
	request   *storepb.EraseRequest
	progress  Progress
}

func (c *Client) runErasure(ctx context.Context, kvClient *kv.Client, progress Progress) error {
	view, err := c.getConfirmedView(ctx, kvClient)
	if err != nil {
		return err
	}
	droppedFields, err := listDroppedFields(view)
	if err != nil {
		return err
	}
	// A slot can pin an older snapshot.
	if err := c.eraseChangeLog(ctx, view.Timestamp, progress); err != nil {
		return err
	}
	timestamp, err := c.waitForJobs(ctx, view.Timestamp, progress)
	if err == nil {
		err = c.eraseChangeLog(ctx, timestamp, progress)
	}
	if err != nil {
		return err
	}
	stores := &storeErasure{c, kvClient, timestamp, &storepb.EraseRequest{DroppedFields: droppedFields}, progress}
	if c.node.GetClusterVersion() < version.Sale {
		return stores.eraseAtVersion3(ctx)
	}
	resumeBalancer, err := c.pauseBalancer(ctx)
	if err != nil {
		return err
	}
	defer resumeBalancer()
	// The stores log the bounds of the moves that replace bounds, so they come afterwards.
	bounds := &boundEraser{client: c, kvClient: kvClient}
	if err := bounds.eraseBounds(ctx, progress); err != nil {
		return err
	}
	err = c.repeatUntilPlacementIsStable(ctx, func() error {
		if err := stores.eraseOnce(ctx); err != nil {
			return err
		}
		// Until now, the balancer of a new meta leader or an operator could split a range at a deleted key.
		return bounds.eraseBounds(ctx, nil)
	})
	if err != nil {
		return err
	}
	if err := eraseStatistics(ctx, kvClient, timestamp, progress); err != nil {
		return err
	}
	if _, err := kvClient.CallOtherGateways(ctx, &metapb.SessionsRequest{ListsContention: true, ResetsContention: true}); err != nil {
		return fmt.Errorf("reset ordex_contention: %w", err)
	}
	// The history of the catalog has the earlier statistics.
	if view, err = c.getView(ctx); err == nil {
		err = c.eraseChangeLog(ctx, view.Timestamp, progress)
	}
	if err == nil && view.Catalog.Version > timestamp && c.node.GetClusterVersion() >= version.Correctness {
		_, err = c.waitUntilUnreadable(ctx, view.Catalog.Version, progress)
	}
	if err != nil {
		return err
	}
	return c.purgeMeta(ctx, timestamp, progress)
}

// repeatUntilPlacementIsStable calls runPass until no range or replica has moved during a call. A move or a new replica
// can take rows from a store that has not finished to one that has.
func (c *Client) repeatUntilPlacementIsStable(ctx context.Context, runPass func() error) error {
	start := time.Now()
	for passCount, previous := 0, ""; ; passCount++ {
		// The moves are listed first, so that one that ends between the two calls is counted.
		moveIDs, err := c.listMoves(ctx)
		if err != nil {
			return err
		}
		status, err := c.getClusterStatus(ctx)
		if err != nil {
			return err
		}
		placement := fmt.Sprint(status.CompletedMoveCount, moveIDs)
		for _, group := range status.Groups {
			placement += fmt.Sprint(group.Record.StoreIds)
		}
		if placement == previous {
			return nil
		}
		if passCount >= maxPassCount && time.Since(start) > maxRepetitionDuration {
			return fmt.Errorf("the stores may still hold deleted rows, since ranges or replicas moved during each of %d passes: "+
				"erase again once those moves have ended", passCount)
		}
		if err := runPass(); err != nil {
			return err
		}
		previous = placement
	}
}

func describeJob(job *metapb.Job) string { return fmt.Sprintf("job %d (%s)", job.Id, job.Description) }

// waitForJobs waits for the jobs that can have read rows before timestamp, since their runs and files have copies.
// It returns timestamp, or a later one by which those jobs had dropped the indexes that they abandoned.
func (c *Client) waitForJobs(ctx context.Context, timestamp uint64, progress Progress) (uint64, error) {
	if _, err := c.waitUntilUnreadable(ctx, timestamp, progress); err != nil {
		return 0, err
	}
	var awaitedIDs []uint64
	var stall stallDetector
	for isFirst := true; ; isFirst = false {
		jobs, err := c.listJobRecords(ctx)
		if err != nil {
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
		if stall.isStalled(fmt.Sprint(open.Id, open.State, open.RowCount, open.ByteCount, open.FinishedStepCount)) {
			return 0, fmt.Errorf("%s may hold deleted rows, and has made no progress for %s: resume or cancel it, then erase again", describeJob(open), stallTimeout)
		}
		progress.report("waiting for "+describeJob(open), 0, 1)
		if err := wait.Sleep(ctx, 10*pollInterval); err != nil {
			return 0, err
		}
	}
}

// listDroppedFields returns the dropped columns of the tables in view.
func listDroppedFields(view *feed.View) (fields []*storepb.DroppedFields, err error) {
	for _, stored := range view.Catalog.ListTables() {
		// A nameless entry stages the new indexes of an open transaction, so its first index need not be a primary one.
		if stored.Name == "" {
			continue
		}
		table, err := catalog.DecodeDescriptor(stored.Id, stored.Version, stored.Definition)
		if err != nil {
			return nil, fmt.Errorf("find the dropped columns of table %q: %w", stored.Name, err)
		}
		primary := table.GetPrimaryIndex()
		if positions := primary.Layout.ListDroppedFields(); len(positions) > 0 {
			fields = append(fields, &storepb.DroppedFields{IndexId: primary.ID, Positions: positions})
		}
	}
	return fields, nil
}

// eraseOnce sets the groups and the dropped indexes of the request, and sends it to every store.
func (e *storeErasure) eraseOnce(ctx context.Context) error {
	view, err := e.waitUntilUnreadable(ctx, e.timestamp, e.progress)
	if err != nil {
		return err
	}
	request := e.request
	request.Groups, request.DroppedIndexIds = nil, nil
	for _, group := range view.Topology.ListAllGroups() {
		request.Groups = append(request.Groups, buildSnapshotRef(view, group.Id, e.timestamp))
	}
	indexIDs, err := e.eraseOnStores(ctx, view, request, e.progress)
	if err == nil {
		request.DroppedIndexIds, err = e.selectLeakedIndexes(ctx, view, indexIDs)
	}
	if err == nil && len(request.DroppedIndexIds) > 0 {
		_, err = e.eraseOnStores(ctx, view, request, e.progress)
	}
	return err
}

// selectLeakedIndexes returns those of storedIDs that have no range any more. An earlier release left rows of such indexes.
// An index has ranges from before its first entry until no snapshot can read it, so the view that decides must be
// confirmed to be newer than storedIDs.
func (e *storeErasure) selectLeakedIndexes(ctx context.Context, olderView *feed.View, storedIDs []uint32) ([]uint32, error) {
	view, err := e.getConfirmedView(ctx, e.kvClient)
	if err != nil {
		return nil, err
	}
	// A move is about to delete an index that has lost its ranges since olderView.
	return slices.DeleteFunc(storedIDs, func(id uint32) bool { return view.Ranges.GetIndex(id) != nil || olderView.Ranges.GetIndex(id) != nil }), nil
}

// eraseOnStores returns the indexes that then have entries in the files of any store.
func (c *Client) eraseOnStores(ctx context.Context, view *feed.View, request *storepb.EraseRequest, progress Progress) (indexIDs []uint32, err error) {
	// A store without a replica has the rows of its former ones, and may get replicas again.
	stores := findReplicaStores(view)
	for _, store := range view.Topology.Stores {
		if store != nil && isMember(store) {
			stores[store] = true
		}
	}
	// A store waits for a group whose other stores are down, so the first error ends all calls.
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
		mutex.Lock()
		defer mutex.Unlock()
		indexIDs = append(indexIDs, reply.IndexIds...)
		return nil
	})
	slices.Sort(indexIDs)
	return slices.Compact(indexIDs), errors.Join(errs...)
}

// waitUntilUnreadable returns a view after the GC watermark has reached timestamp, and after the moves that were
// open then have ended. Dropped indexes are deleted by such moves. --max-snapshot-age bounds the first wait.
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
		err = c.waitForMoves(ctx, moveIDs, func(func(uint64) bool) {})
	}
	if err != nil {
		return nil, err
	}
	progress.report(stage, 1, 1)
	return c.getView(ctx)
}
