package changelog

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// The pages of all groups share readBufferBytes, within these limits for each.
	readBufferBytes            = 16 << 20
	minPageBytes, maxPageBytes = 16 << 10, 1 << 20
	maxConcurrentCallCount     = 64
	// A replica that has not answered after firstCallTimeout may be paused, so another is asked. Each later call waits twice as long.
	firstCallTimeout = time.Second
	// resolutionTimeout bounds the wait for replicas that keep their connections, but have not resolved a large commit.
	resolutionTimeout = 10 * time.Minute
)

// GetReadBufferBytes returns the memory that ReadChanges needs for interval.
func GetReadBufferBytes(interval *metapb.ChangeInterval) int {
	return len(interval.GroupIds) * getPageBytes(interval)
}

func getPageBytes(interval *metapb.ChangeInterval) int {
	return min(max(readBufferBytes/max(len(interval.GroupIds), 1), minPageBytes), maxPageBytes)
}

// ReadChanges passes the records of interval to visit, in commit order. Each is valid during the call.
// After an error, the commit of the last record may be incomplete.
func (c Client) ReadChanges(ctx context.Context, interval *metapb.ChangeInterval, visit func(storepb.ChangeRecord) error) error {
	readers := make(readerHeap, len(interval.GroupIds))
	opening, openContext := errgroup.WithContext(ctx)
	opening.SetLimit(maxConcurrentCallCount)
	for index, groupID := range interval.GroupIds {
		readers[index] = &groupReader{Client: c, groupID: groupID, request: &storepb.ReadChangesRequest{
			After: interval.After, Through: interval.Through, MaxBytes: uint32(getPageBytes(interval)),
		}}
		opening.Go(func() error { return readers[index].advance(openContext) })
	}
	err := opening.Wait()
	heap.Init(readers)
	for err == nil && len(readers) > 0 && readers[0].record.Timestamp != endTimestamp {
		if err = visit(readers[0].record); err == nil {
			err = readers[0].advance(ctx)
		}
		heap.Fix(readers, 0)
	}
	return err
}

// endTimestamp follows the last record of a group.
const endTimestamp = math.MaxUint64

// groupReader is a cursor on the records of one group.
type groupReader struct {
	Client
	groupID uint32
	request *storepb.ReadChangesRequest
	record  storepb.ChangeRecord
	// page has the packed records after record.
	page       []byte
	isLastPage bool
	// failureCount selects the replica.
	failureCount int
}

func (r *groupReader) advance(ctx context.Context) (err error) {
	if len(r.page) == 0 && !r.isLastPage {
		err = r.readPage(ctx)
	}
	if len(r.page) == 0 {
		r.record.Timestamp = endTimestamp
		return err
	}
	r.record, r.page, err = storepb.NextChangeRecord(r.page)
	return err
}

func (r *groupReader) readPage(ctx context.Context) error {
	backoff, startTime := wait.NewBackoff(5*time.Millisecond, time.Second), time.Now()
	var failures callFailures
	view, timeout := r.cluster.Mirror.GetLatestView(), firstCallTimeout
	for isFirst := true; ; isFirst = false {
		var err error
		if !isFirst || view.Timestamp < r.request.Through {
			if view, err = r.cluster.RefreshView(ctx); err != nil {
				return err
			}
		}
		err = r.callReplica(ctx, view, timeout)
		if _, isFinal := errors.AsType[*sqlerror.Error](err); isFinal || err == nil {
			return err
		}
		failures = append(failures, err)
		if failures.isUnavailable(len(view.Topology.ListCandidateStores(r.groupID)), time.Since(startTime), r.cluster.UnavailableTimeout) {
			return route.NewUnavailableError(r.groupID, "replica").WithDetail("The last read of its change log failed with: " + err.Error() + ".")
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout *= 2
		}
		r.failureCount++
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// callFailures has the errors of the calls for one page, which go to each replica in turn.
type callFailures []error

// isUnavailable takes a replica whose call has timed out as alive, since the transport ends the connection of a silent store.
// While most replicas are alive, the group can resolve its commits.
func (f callFailures) isUnavailable(replicaCount int, waitTime, unavailableTimeout time.Duration) bool {
	deadCount := 0
	for _, err := range f[max(len(f)-replicaCount, 0):] {
		if !errors.Is(err, context.DeadlineExceeded) {
			deadCount++
		}
	}
	return waitTime > unavailableTimeout && (2*deadCount >= replicaCount || waitTime > resolutionTimeout)
}

func (r *groupReader) callReplica(ctx context.Context, view *feed.View, timeout time.Duration) error {
	stores := view.Topology.ListCandidateStores(r.groupID)
	if len(stores) == 0 {
		return route.NewUnavailableError(r.groupID, "replica")
	}
	// A follower applies each resolution later than the leader does.
	preferredID := r.cluster.GetTable(view).GetGroup(r.groupID).ChooseLatestStore()
	firstIndex := max(slices.IndexFunc(stores, func(store *metapb.Store) bool { return store.Id == preferredID }), 0)
	address := stores[(firstIndex+r.failureCount)%len(stores)].Address
	snapshot := &storepb.SnapshotRef{GroupId: r.groupID, Timestamp: r.request.Through, RouteVersion: view.Timestamp}
	// Slots pin nothing, and meta cannot tell a forgotten commit from an abort below its watermark (I5).
	if snapshot.Timestamp < view.GCWatermark {
		snapshot.Timestamp = view.Timestamp
	}
	snapshot.RequiredTerm, snapshot.RequiredIndex = view.Topology.GetGroup(r.groupID).GetRequired()
	r.request.Snapshot = snapshot
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply := &storepb.ReadChangesReply{}
	err := r.cluster.Node.GetPeer(address, transport.ClassBulk).CallWithRelays(ctx, storepb.MethodReadChanges, r.request, reply, view.Topology.NewRelayLister(address))
	if err == nil {
		r.page, r.request.ResumeKey, r.isLastPage = reply.Records, reply.ResumeKey, len(reply.ResumeKey) == 0
	}
	return err
}

// readerHeap implements heap.Interface for a fixed set of readers, by timestamp and group.
type readerHeap []*groupReader

func (h readerHeap) Len() int      { return len(h) }
func (h readerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (readerHeap) Push(any)        {}
func (readerHeap) Pop() any        { return nil }

func (h readerHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].record.Timestamp, h[j].record.Timestamp), cmp.Compare(h[i].groupID, h[j].groupID)) < 0
}
