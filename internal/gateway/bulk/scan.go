package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// defaultRangesPerTask keeps a task to seconds, since it pins its store's memtables and is repeated as a whole.
const defaultRangesPerTask = 16

// minFailedRoundCount lets a task try each of three replicas, however long their failures take.
const minFailedRoundCount = 3

var errRangeMoved = errors.New("a range has moved")

// GetIndexSpan returns all keys of an index.
func GetIndexSpan(indexID uint32) *storepb.Span {
	return &storepb.Span{Start: rangemap.GetIndexStart(indexID), End: rangemap.GetIndexStart(indexID + 1)}
}

// scan has stores process each key of some spans exactly once, in parallel, while ranges move and stores fail.
type scan struct {
	*Client
	// timestamp is a pinned snapshot, or 0 to give each task a fresh one.
	timestamp uint64
	// preferredAddresses maps the ID of a group to the store that should serve it. It is optional.
	preferredAddresses map[uint32]string
	rangesPerTask      int
	// runTask may be called concurrently. Unless it succeeds, it must have no effect on the result.
	runTask func(ctx context.Context, address string, source *bulkpb.Source) error
}

// run repeats failed tasks, on other replicas, until none has succeeded for job.UnavailableTimeout.
// A store's first failure in a round postpones its remaining tasks to the next round.
func (s scan) run(ctx context.Context, spans []*storepb.Span) error {
	backoff, progressTime := wait.NewBackoff(20*time.Millisecond, time.Second), time.Now()
	lastFailedRounds, progressRound := map[string]int{}, 0
	for round := 1; ; round++ {
		view, err := s.cluster.RefreshView(ctx)
		if err != nil {
			return err
		}
		if s.timestamp != 0 && s.timestamp < view.GCWatermark {
			return sqlerror.Newf(pgerrcode.SnapshotTooOld, "the job's snapshot %d has expired", s.timestamp)
		}
		var mutex sync.Mutex
		var lastErr error
		tasks := s.listTasks(view, spans, lastFailedRounds)
		spans = nil
		err = runOnStores(ctx, tasks, func(ctx context.Context, address string, source *bulkpb.Source) error {
			mutex.Lock()
			if lastFailedRounds[address] == round {
				spans = append(spans, source.Spans...)
				mutex.Unlock()
				return nil
			}
			mutex.Unlock()
			err := s.runAtSnapshot(ctx, address, source)
			mutex.Lock()
			defer mutex.Unlock()
			if !isStoreFailure(ctx, err) {
				progressTime, progressRound = time.Now(), round
				return err
			}
			if !errors.Is(err, errRangeMoved) {
				lastFailedRounds[address] = round
			}
			spans = append(spans, source.Spans...)
			lastErr = err
			return nil
		})
		switch {
		case err != nil || lastErr == nil:
			return err
		case round-progressRound <= 1:
			// The first failed round may have waited for a long resolution.
			progressTime = time.Now()
		case time.Since(progressTime) > job.UnavailableTimeout && round-progressRound >= minFailedRoundCount:
			return newUnavailableError(lastErr)
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// listTasks divides spans by range and by group, and returns the tasks by the address of their store.
// lastFailedRounds maps the address of a store to the last round in which it failed.
func (s scan) listTasks(view *feed.View, spans []*storepb.Span, lastFailedRounds map[string]int) map[string][]*bulkpb.Source {
	spansByGroup := map[uint32][]*storepb.Span{}
	for _, span := range slices.SortedFunc(slices.Values(spans), func(a, b *storepb.Span) int { return bytes.Compare(a.Start, b.Start) }) {
		for part := range view.Ranges.Clip(span.Start, span.End) {
			spansByGroup[part.GroupID] = append(spansByGroup[part.GroupID], &storepb.Span{Start: part.Start, End: part.End})
		}
	}
	tasks, loads := map[string][]*bulkpb.Source{}, storeLoads{}
	for _, groupID := range slices.Sorted(maps.Keys(spansByGroup)) {
		candidates := view.Topology.ListCandidateStores(groupID)
		if len(lastFailedRounds) > 0 {
			candidates = []*metapb.Store{selectLeastRecentlyFailed(candidates, lastFailedRounds)}
		} else if index := slices.IndexFunc(candidates, func(store *metapb.Store) bool { return store.Address == s.preferredAddresses[groupID] }); index >= 0 {
			candidates = candidates[index:][:1]
		}
		address := loads.assign(candidates, float64(len(spansByGroup[groupID]))).Address
		for chunk := range slices.Chunk(spansByGroup[groupID], cmp.Or(s.rangesPerTask, defaultRangesPerTask)) {
			tasks[address] = append(tasks[address], &bulkpb.Source{Snapshot: &storepb.SnapshotRef{GroupId: groupID}, Spans: chunk})
		}
	}
	return tasks
}

// selectLeastRecentlyFailed breaks ties at random.
func selectLeastRecentlyFailed(candidates []*metapb.Store, lastFailedRounds map[string]int) *metapb.Store {
	offset := rand.IntN(len(candidates))
	return slices.MinFunc(slices.Concat(candidates[offset:], candidates[:offset]), func(a, b *metapb.Store) int {
		return cmp.Compare(lastFailedRounds[a.Address], lastFailedRounds[b.Address])
	})
}

// runAtSnapshot completes source from a fresh view (I2), since any move out of its group outdates an older one.
func (s scan) runAtSnapshot(ctx context.Context, address string, source *bulkpb.Source) error {
	pin := s.cluster.Mirror.RequestSnapshot()
	defer pin.Release()
	waitContext, cancel := context.WithTimeout(ctx, s.cluster.UnavailableTimeout)
	defer cancel()
	view, err := pin.Wait(waitContext)
	if err != nil {
		return err
	}
	snapshot := source.Snapshot
	for _, span := range source.Spans {
		if view.Ranges.GetIndex(encoding.GetIndexID(span.Start)) == nil {
			return errRangeMoved
		}
		for part := range view.Ranges.Clip(span.Start, span.End) {
			if part.GroupID != snapshot.GroupId {
				return errRangeMoved
			}
		}
	}
	snapshot.Timestamp, snapshot.RouteVersion = cmp.Or(s.timestamp, view.Timestamp), view.Timestamp
	snapshot.RequiredTerm, snapshot.RequiredIndex = view.Topology.GetGroup(snapshot.GroupId).GetRequired()
	return s.runTask(ctx, address, source)
}

// callOnce is for tasks that another replica can run.
func (c *Client) callOnce(ctx context.Context, address string, method transport.Method, request, reply proto.Message) error {
	listRelays := c.cluster.Mirror.GetLatestView().Topology.NewRelayLister(address)
	err := c.cluster.Node.GetPeer(address, transport.ClassBulk).CallWithRelays(ctx, method, request, reply, listRelays)
	return cmp.Or(context.Cause(ctx), err)
}

// isStoreFailure reports whether another store may succeed at a task that returned err.
func isStoreFailure(ctx context.Context, err error) bool {
	_, isSQLError := errors.AsType[*sqlerror.Error](err)
	return err != nil && !isSQLError && ctx.Err() == nil
}

func newUnavailableError(lastErr error) error {
	return sqlerror.New(pgerrcode.SystemError, "no replica serves some ranges of the job").WithDetail("The last attempt failed with: " + lastErr.Error() + ".")
}

const requestsPerStore = 10

// runOnStores runs the tasks of all stores, a few at a time for each, until one fails.
func runOnStores[Task any](ctx context.Context, tasksByAddress map[string][]Task, run func(ctx context.Context, address string, task Task) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for address, tasks := range tasksByAddress {
		var startedCount atomic.Int64
		for range min(requestsPerStore, len(tasks)) {
			group.Go(func() error {
				for next := startedCount.Add(1); next <= int64(len(tasks)); next = startedCount.Add(1) {
					if err := run(ctx, address, tasks[next-1]); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}
