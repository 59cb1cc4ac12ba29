package ranges

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/state"
)

const (
	transferTimeout   = 10 * time.Minute
	finishTimeout     = 30 * time.Second
	minRetryDelay     = 100 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
	maxLoggedFailures = 5
	// scheduleDelay lets one pass over the moves serve several completions. After a long pass the delay is schedulePauseFactor times its duration.
	scheduleDelay       = 2 * time.Millisecond
	schedulePauseFactor = 10
	// maxTransfersPerStore overlaps the round trips and syncs of some moves with the copies of others. The stores pace the copies.
	maxTransfersPerStore = 4
)

// RunMover runs the recorded moves until ctx ends.
func RunMover(ctx context.Context, cluster Cluster) {
	scheduler := moveScheduler{
		cluster: cluster, running: map[uint64]bool{}, transferCounts: map[uint32]int{},
		ended: make(chan struct{}, 1),
	}
	defer scheduler.workers.Wait()
	for delay := scheduleDelay; wait.Sleep(ctx, delay) == nil; {
		startTime := time.Now()
		scheduler.startMoves(ctx)
		delay = max(scheduleDelay, schedulePauseFactor*time.Since(startTime))
		select {
		case <-ctx.Done():
		case <-cluster.Machine.MovesChanged():
		case <-scheduler.ended:
		}
	}
}

type moveScheduler struct {
	cluster Cluster
	workers sync.WaitGroup
	ended   chan struct{}

	mutex   sync.Mutex
	running map[uint64]bool
	// transferCounts counts the undecided running moves of each store. A decided move occupies none, so that an
	// unavailable group cannot block the moves of the others.
	transferCounts map[uint32]int
}

func (s *moveScheduler) startMoves(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := s.cluster.Machine.ListMoves()
	topology := s.cluster.Machine.GetView().Topology
	// Each transfer may hold several copies of a row on all its stores.
	limits := make([]int, len(topology.Stores))
	for _, store := range topology.ListStores() {
		limits[store.Id] = min(max(s.cluster.CountFittingRows(store.Id), 1), maxTransfersPerStore)
	}
	hasBusyStore := func(groupID uint32) bool {
		return slices.ContainsFunc(topology.GetGroup(groupID).StoreIds, func(storeID uint32) bool { return s.transferCounts[storeID] >= limits[storeID] })
	}
	for _, record := range records {
		move, isUndecided := record.Move, record.Phase == metapb.MovePhase_MOVE_PHASE_TRANSFERRING
		if s.running[move.Id] || isUndecided && (hasBusyStore(move.SourceGroupId) || hasBusyStore(move.DestinationGroupId)) {
			continue
		}
		var storeIDs []uint32
		if isUndecided {
			storeIDs = slices.Concat(topology.GetGroup(move.SourceGroupId).StoreIds, topology.GetGroup(move.DestinationGroupId).StoreIds)
			storeIDs = slices.Compact(slices.Sorted(slices.Values(storeIDs)))
		}
		countTransfer := func(delta int) {
			for _, storeID := range storeIDs {
				s.transferCounts[storeID] += delta
			}
		}
		s.running[move.Id] = true
		countTransfer(1)
		runner := &moveRunner{cluster: s.cluster, record: record, move: &storepb.Move{
			Id: move.Id, MinActiveId: records[0].Move.Id, Spans: move.Spans,
			SourceGroupId: move.SourceGroupId, DestinationGroupId: move.DestinationGroupId,
		}}
		s.workers.Go(func() {
			runner.decide(ctx)
			s.update(func() { countTransfer(-1) })
			runner.repeatStep(ctx, runner.finish)
			s.update(func() { delete(s.running, move.Id) })
		})
	}
}

// update runs change under the mutex, and schedules another pass.
func (s *moveScheduler) update(change func()) {
	s.mutex.Lock()
	change()
	s.mutex.Unlock()
	select {
	case s.ended <- struct{}{}:
	default:
	}
}

// moveRunner takes one move through its steps.
type moveRunner struct {
	cluster Cluster
	move    *storepb.Move
	// record is the move's last known state in meta. It has no move once the move has ended.
	record *metapb.MoveRecord
}

// repeatStep calls step until it succeeds or ctx ends.
func (r *moveRunner) repeatStep(ctx context.Context, step func(context.Context) error) {
	backoff, logs := wait.NewBackoff(minRetryDelay, maxRetryDelay), rate.Sometimes{First: maxLoggedFailures}
	for err := step(ctx); err != nil && backoff.Sleep(ctx) == nil; err = step(ctx) {
		logs.Do(func() {
			slog.Info("repeating a step of a move", "move_id", r.move.Id, "phase", r.record.Phase.String(), "error", err)
		})
	}
}

// decide transfers the data and switches the owner, or cancels the move. A move has one transfer.
func (r *moveRunner) decide(ctx context.Context) {
	if r.record.Phase != metapb.MovePhase_MOVE_PHASE_TRANSFERRING {
		return
	}
	positions, err := r.transfer(ctx)
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		slog.Info("cancelling a move", "move_id", r.move.Id, "error", err)
	}
	r.repeatStep(ctx, func(ctx context.Context) error { return r.proposeStep(ctx, metapb.MethodDecideMove, positions) })
}

// checkDestination returns why the destination cannot take the move.
func (r *moveRunner) checkDestination() error {
	if r.cluster.GetGroupStatus(r.move.DestinationGroupId).IsLost {
		return fmt.Errorf("group %d is unavailable", r.move.DestinationGroupId)
	}
	if r.cluster.isNearReserve(r.cluster.Machine.GetView().Topology.GetGroup(r.move.DestinationGroupId)) {
		return fmt.Errorf("a disk of group %d is near its reserve", r.move.DestinationGroupId)
	}
	return nil
}

func (r *moveRunner) transfer(ctx context.Context) ([]*metapb.Position, error) {
	if err := r.checkDestination(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	request := &storepb.TransferRequest{
		Move: r.move, DestinationAddresses: r.cluster.listAddresses(r.move.DestinationGroupId), AbortUndecided: !r.record.Automatic,
	}
	reply := &storepb.TransferReply{}
	err := r.cluster.callLeader(ctx, r.move.SourceGroupId, storepb.MethodTransfer, request, reply, reply.GetSource)
	if err == nil {
		err = checkOutcome(r.move.DestinationGroupId, reply.Destination)
	}
	if err != nil {
		return nil, err
	}
	return []*metapb.Position{getPosition(r.move.SourceGroupId, reply.Source), getPosition(r.move.DestinationGroupId, reply.Destination)}, nil
}

// finish tells both groups the decision, independently, so that a failed destination cannot keep the
// source frozen. Then it ends the move. If meta keeps the move, the scheduler starts it again.
func (r *moveRunner) finish(ctx context.Context) error {
	if r.record.Move == nil || r.record.Phase == metapb.MovePhase_MOVE_PHASE_TRANSFERRING {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	topology := r.cluster.Machine.GetView().Topology
	groupIDs := state.ListFinishingGroups(topology, r.move)
	positions := make([]*metapb.Position, len(groupIDs))
	var calls errgroup.Group
	for i, groupID := range groupIDs {
		calls.Go(func() error {
			request := &storepb.FinishMoveRequest{GroupId: groupID, Move: r.move, SwitchTimestamp: r.record.SwitchTimestamp, Destination: r.describeDestination(topology)}
			outcome := &storepb.Outcome{}
			call := func() error {
				// A recovery ends the moves of its groups, whose source may have the last copy of the keys.
				if !r.cluster.Machine.HasMove(r.move.Id) {
					return nil
				}
				return r.cluster.callLeader(ctx, groupID, storepb.MethodFinishMove, request, outcome, func() *storepb.Outcome { return outcome })
			}
			err := call()
			// Writers wait for the source, so its next attempt does not wait for the destination.
			for backoff := wait.NewBackoff(minRetryDelay, maxRetryDelay); err != nil && groupID == r.move.SourceGroupId && backoff.Sleep(ctx) == nil; {
				err = call()
			}
			positions[i] = getPosition(groupID, outcome)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return r.proposeStep(ctx, metapb.MethodEndMove, positions)
}

// describeDestination returns nil unless the move has given keys to a group that exists.
func (r *moveRunner) describeDestination(topology *feed.Topology) *storepb.Destination {
	group := topology.GetGroup(r.move.DestinationGroupId)
	if r.record.SwitchTimestamp == 0 || group == nil || group.IsDropped {
		return nil
	}
	position := group.GetRequiredPosition()
	// No replica reaches the required position of a closed group.
	position = cmp.Or(r.cluster.Machine.GetRecovery().FindSurvivor(group.Id), position)
	return &storepb.Destination{GroupId: group.Id, Term: position.Term, Index: position.Index}
}

func (r *moveRunner) proposeStep(ctx context.Context, method transport.Method, positions []*metapb.Position) error {
	record := &metapb.MoveRecord{}
	err := r.cluster.Propose(ctx, method, &metapb.StepMoveCommand{MoveId: r.move.Id, Positions: positions}, record)
	if err == nil {
		r.record = record
	}
	return err
}

func getPosition(groupID uint32, outcome *storepb.Outcome) *metapb.Position {
	return &metapb.Position{GroupId: groupID, Term: outcome.GetTerm(), Index: outcome.GetIndex()}
}
