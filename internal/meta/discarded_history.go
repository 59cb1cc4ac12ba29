package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// A majority of meta's members can have a state that a recovery has discarded, or that was restored or copied from a disk snapshot.
// Neither they nor a gateway that restarts can tell. The stores can, since each saves the timestamp of meta's last reply.
const (
	// historyCheckTimeout is how long a new leader serves nothing while it waits for the stores, which need it to register.
	historyCheckTimeout = 500 * time.Millisecond
	// historyRetryInterval follows a call to a store that has failed.
	historyRetryInterval = 200 * time.Millisecond
)

var (
	errDiscardedHistory = errors.New("meta has a state that 'ordex admin recover' has discarded, or an old copy of its directories, and serves nothing; " +
		"start the members on their latest directories, or run 'ordex admin recover' if those are lost")
	errCopiedCluster = errors.New("this is a copy of a running cluster, and serves nothing while it can reach the stores of that one")
)

// historyWatch compares the state of one leader with what the stores have seen.
type historyWatch struct {
	*server
	// stop ends the leader's service.
	stop context.CancelCauseFunc
	// isConfirmed is false while too few stores have answered. The leader then logs no request of a client, and collects no garbage.
	isConfirmed atomic.Bool
	// startTimestamp is meta's at the election, or at that of the first of its unconfirmed predecessors. A store gets a later one
	// only once isConfirmed is true.
	startTimestamp uint64
	// limitMutex orders the changes of the replicated limit.
	limitMutex sync.Mutex
	// leadership outlasts stop, so that no such change is pending when a later watch of the same term begins.
	leadership context.Context
	// done is closed once no store is asked any more.
	done chan struct{}
}

// watchHistory returns a context that ends with errDiscardedHistory or errCopiedCluster. It returns once most stores have answered
// or after historyCheckTimeout, and then goes on asking until they have.
func (s *server) watchHistory(leadership context.Context) (context.Context, *historyWatch) {
	ctx, stop := context.WithCancelCause(leadership)
	watch := &historyWatch{
		server: s, stop: stop, startTimestamp: cmp.Or(s.machine.GetHistoryLimit(), s.machine.GetView().Timestamp),
		leadership: leadership, done: make(chan struct{}),
	}
	// 'ordex admin recover' needs commits while groups are closed, and may have found no majority of any.
	if s.machine.GetClusterVersion() < version.Sale || len(s.machine.GetRecovery().GetSurvivors()) > 0 {
		watch.confirmHistory()
	}
	go func() {
		defer close(watch.done)
		watch.askStores(ctx)
	}()
	select {
	case <-watch.done:
	case <-time.After(historyCheckTimeout):
	}
	watch.limitMutex.Lock()
	defer watch.limitMutex.Unlock()
	// The leader's own updates take timestamps, with which a successor would overtake the stores.
	if !watch.isConfirmed.Load() && ctx.Err() == nil && s.machine.GetClusterVersion() >= version.Correctness {
		watch.replicateLimit(watch.startTimestamp)
	}
	return ctx, watch
}

// replicateLimit reports whether limit is committed, which fails only with the leadership. The caller holds limitMutex.
func (w *historyWatch) replicateLimit(limit uint64) bool {
	for w.machine.GetHistoryLimit() != limit && w.propose(w.leadership, metapb.MethodLimitHistory, &metapb.LimitHistoryCommand{Limit: limit}, nil) != nil {
		if wait.Sleep(w.leadership, historyRetryInterval) != nil {
			return false
		}
	}
	return w.leadership.Err() == nil
}

func (w *historyWatch) confirmHistory() {
	w.limitMutex.Lock()
	defer w.limitMutex.Unlock()
	if w.replicateLimit(0) {
		w.isConfirmed.Store(true)
	}
}

// isHistoryConfirmed reports whether this member leads with a state that the stores have confirmed, or an operator has chosen.
func (s *server) isHistoryConfirmed() bool {
	leader := s.leader.Load()
	return leader != nil && leader.history.isConfirmed.Load() || s.survey.Load() != nil
}

// getTimestampLimit returns the highest timestamp that a store of this history can have seen.
func (w *historyWatch) getTimestampLimit() uint64 {
	if w.isConfirmed.Load() {
		return w.machine.GetView().Timestamp
	}
	return w.startTimestamp
}

// checkTimestamp reports whether meta has a timestamp that a store has seen, and stops the leader if it has lost that.
func (w *historyWatch) checkTimestamp(ctx context.Context, seen uint64) bool {
	if seen <= w.getTimestampLimit() {
		return true
	}
	// A deposed leader is behind too.
	_, err := w.replica.ReadIndex(ctx)
	own := w.getTimestampLimit()
	if err == nil && seen > own {
		w.stop(fmt.Errorf("%w (a store has seen timestamp %d, and meta only %d)", errDiscardedHistory, seen, own))
	}
	return seen <= own
}

// checkReply reports whether a store has answered, and belongs to this leader's history.
func (w *historyWatch) checkReply(ctx context.Context, reply *storepb.InspectReply) bool {
	isOwn := func(address string) bool { return slices.Contains(w.config.MetaAddresses, address) }
	if addresses := reply.GetMetaAddresses(); len(addresses) > 0 && !slices.ContainsFunc(addresses, isOwn) {
		w.stop(fmt.Errorf("%w (a store follows the meta members %v)", errCopiedCluster, addresses))
		return false
	}
	isAccepted := reply != nil && w.checkTimestamp(ctx, max(reply.DroppedGroups.GetTimestamp(), reply.ConfirmedTimestamp))
	if isAccepted && reply.ConfirmedTimestamp != 0 {
		// The previous leader was serving seconds ago, which is too recent for a recovery in between.
		w.confirmHistory()
	}
	return isAccepted
}

// askStores returns once most stores have answered. A majority of any group confirms the history: no row can be committed with
// fewer, and a recovery has needed one of them.
func (w *historyWatch) askStores(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		storeID    uint32
		isAccepted bool
	}
	results, retries := make(chan result), time.NewTicker(historyRetryInterval)
	defer retries.Stop()
	isCalled, hasAnswered := map[uint32]bool{}, map[uint32]bool{}
	hasMajority := func(storeIDs []uint32) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(storeIDs), func(storeID uint32) bool { return hasAnswered[storeID] })) < len(storeIDs)
	}
	for isDue := true; ; {
		topology := w.machine.GetView().Topology
		var storeIDs []uint32
		for _, store := range topology.ListStores() {
			if store.Replaced || store.Membership == metapb.Membership_MEMBERSHIP_REMOVED {
				continue
			}
			if storeIDs = append(storeIDs, store.Id); isDue && !isCalled[store.Id] {
				isCalled[store.Id] = true
				calls.Go(func() {
					select {
					case results <- result{store.Id, w.checkReply(ctx, w.inspectReplica(ctx, store.Address, 0))}:
					case <-ctx.Done():
					}
				})
			}
		}
		groups := topology.ListGroups()
		if ctx.Err() != nil {
			return
		}
		if len(groups) == 0 || hasMajority(storeIDs) {
			w.confirmHistory()
			return
		}
		if isDue && slices.ContainsFunc(groups, func(group *feed.Group) bool { return hasMajority(group.StoreIds) }) {
			w.confirmHistory()
		}
		select {
		case <-ctx.Done():
			return
		case <-retries.C:
			isDue = true
		case received := <-results:
			isDue, isCalled[received.storeID], hasAnswered[received.storeID] = false, received.isAccepted, received.isAccepted
		}
	}
}

// registerCurrentStore keeps a store that has restarted from serving an outdated meta.
func (l *leader) registerCurrentStore(ctx context.Context, request *metapb.RegisterStoreRequest) (*metapb.RegisterStoreReply, error) {
	if request.SeenTimestamp > l.history.getTimestampLimit() {
		// The timestamp of a store from a copy of the cluster proves nothing.
		if err := l.checkDuplicateStore(ctx, request); err != nil {
			return nil, err
		}
	}
	if !l.history.checkTimestamp(ctx, request.SeenTimestamp) {
		return nil, metapb.ErrRetry
	}
	reply, err := l.registerStore(ctx, request)
	if errors.Is(err, errSkippedStoreID) {
		l.repeatSurvey()
	}
	return reply, err
}
