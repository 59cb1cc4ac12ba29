package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/state"
)

// The members that a recovery has left behind can be a majority, and a gateway that restarts cannot tell them from the new ones.
// The stores can, since each saves a timestamp of the new history with its list of dropped groups.
const (
	// historyCheckTimeout is how long a new leader serves nothing while it waits for the stores.
	historyCheckTimeout = 500 * time.Millisecond
	historyWitnessCount = 9
)

var errDiscardedHistory = errors.New("this member has a state that 'ordex admin recover' has discarded, and serves nothing; start the recovered members")

// watchHistory returns a context that ends with errDiscardedHistory if a store knows of a later recovery. It returns once enough
// stores have answered or after historyCheckTimeout, and then goes on asking until they have.
func (s *server) watchHistory(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	attempted, stopped := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			isChecked, err := s.checkHistory(ctx)
			if err != nil {
				cancel(err)
			}
			select {
			case attempted <- struct{}{}:
			default:
			}
			if isChecked || wait.Sleep(ctx, metapb.HeartbeatInterval) != nil {
				return
			}
		}
	}()
	select {
	case <-attempted:
	case <-time.After(historyCheckTimeout):
	}
	return ctx, func() {
		cancel(nil)
		<-stopped
	}
}

// checkHistory asks a sample of the stores, and reports whether most of it has answered.
func (s *server) checkHistory(ctx context.Context) (isChecked bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stores := slices.DeleteFunc(s.machine.GetView().Topology.ListStores(), func(store *metapb.Store) bool {
		return store.Replaced || store.Membership == metapb.Membership_MEMBERSHIP_REMOVED
	})
	witnessCount := min(len(stores), historyWitnessCount)
	replies := make(chan *storepb.InspectReply, witnessCount)
	for index := range witnessCount {
		go func() { replies <- s.inspectReplica(ctx, stores[index*len(stores)/witnessCount].Address, 0) }()
	}
	answerCount := 0
	for range witnessCount {
		reply := <-replies
		if seen, own := reply.GetDroppedGroups().GetTimestamp(), s.machine.GetView().Timestamp; seen > own+state.LostTimestampCount/2 {
			return true, fmt.Errorf("%w (a store has seen timestamp %d, and this member only %d)", errDiscardedHistory, seen, own)
		}
		if reply != nil {
			answerCount++
		}
		if 2*answerCount > witnessCount {
			break
		}
	}
	return witnessCount == 0 || 2*answerCount > witnessCount, nil
}
