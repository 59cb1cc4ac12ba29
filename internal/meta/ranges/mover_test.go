package ranges

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

const testTimeout = 20 * time.Second

// moverFixture has groups 1 and 2, each on a mock store, and a table in group 1.
type moverFixture struct {
	*statetest.Driver
	t       *testing.T
	cluster Cluster

	mutex sync.Mutex
	// transfer answers MethodTransfer.
	transfer func(context.Context, *storepb.TransferRequest) storepb.Code
	// beforeFinish, unless nil, can delay or fail MethodFinishMove.
	beforeFinish func(groupID uint32) error
	// downGroupID refuses MethodFinishMove.
	downGroupID uint32
	// switchTimestamps has the last FinishMove of each group.
	switchTimestamps map[uint32]uint64
}

func newMoverFixture(t *testing.T, transfer func(context.Context, *storepb.TransferRequest) storepb.Code) *moverFixture {
	f := &moverFixture{t: t, transfer: transfer, switchTimestamps: map[uint32]uint64{}}
	var nodes []*transport.Node
	for range 2 {
		node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
		require.NoError(t, err)
		require.NoError(t, node.Listen())
		t.Cleanup(node.Close)
		transport.HandleProto(node, storepb.MethodTransfer, f.handleTransfer)
		transport.HandleProto(node, storepb.MethodFinishMove, f.handleFinish)
		node.Serve()
		nodes = append(nodes, node)
	}
	f.Driver = statetest.NewDriver(t, nodes[0].Address(), nodes[1].Address())
	f.CreateTable(1)
	f.cluster = Cluster{Machine: f.Machine, Node: nodes[0], Propose: f.Propose, GetGroupStatus: func(uint32) placement.GroupStatus { return placement.GroupStatus{} }}
	f.cluster.CountFittingRows = func(uint32) int { return 0 }
	f.cluster.GetDiskUsage = func(uint32) diskspace.Usage { return diskspace.Usage{} }
	return f
}

func (f *moverFixture) handleTransfer(ctx context.Context, request *storepb.TransferRequest) (*storepb.TransferReply, error) {
	return &storepb.TransferReply{
		Source:      &storepb.Outcome{Code: f.transfer(ctx, request), Term: statetest.Term, Index: 5},
		Destination: &storepb.Outcome{Term: statetest.Term, Index: 6},
	}, nil
}

func (f *moverFixture) handleFinish(_ context.Context, request *storepb.FinishMoveRequest) (*storepb.Outcome, error) {
	if f.beforeFinish != nil {
		if err := f.beforeFinish(request.GroupId); err != nil {
			return nil, err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if request.GroupId == f.downGroupID {
		return nil, errors.New("group is down")
	}
	f.switchTimestamps[request.GroupId] = request.SwitchTimestamp
	return &storepb.Outcome{Term: statetest.Term, Index: 9}, nil
}

// startMover returns a function that stops the mover, as a lost leadership does.
func (f *moverFixture) startMover() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var worker sync.WaitGroup
	worker.Go(func() { RunMover(ctx, f.cluster) })
	stop = func() { cancel(); worker.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func (f *moverFixture) beginMove(isAutomatic bool) {
	f.Run(metapb.MethodBeginMoves, &metapb.BeginMovesCommand{Automatic: isAutomatic, Moves: []*storepb.Move{{
		SourceGroupId: 1, DestinationGroupId: 2, Spans: []*storepb.Span{{Start: statetest.NewKey(1, 0), End: statetest.NewKey(2, 0)}},
	}}}, nil)
}

func (f *moverFixture) waitUntil(condition func() bool) {
	require.Eventually(f.t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return condition()
	}, testTimeout, time.Millisecond)
}

func (f *moverFixture) requireOutcome(expectedOwner uint32) {
	f.waitUntil(func() bool { return len(f.ListMoves()) == 0 })
	require.Equal(f.t, []uint32{expectedOwner}, f.ListOwners(1))
	require.Len(f.t, f.switchTimestamps, 2)
	for groupID, timestamp := range f.switchTimestamps {
		require.Equal(f.t, expectedOwner == 2, timestamp != 0)
		require.EqualValues(f.t, 9, f.GetView().Topology.GetGroup(groupID).GetRequiredPosition().Index)
	}
}

func TestOnlyAnOperatorsMoveAbortsTransactions(t *testing.T) {
	for expectedOwner, isAutomatic := range map[uint32]bool{1: true, 2: false} {
		f := newMoverFixture(t, func(_ context.Context, request *storepb.TransferRequest) storepb.Code {
			if request.AbortUndecided {
				return storepb.Code_CODE_OK
			}
			return storepb.Code_CODE_BLOCKED
		})
		f.startMover()
		f.beginMove(isAutomatic)
		f.requireOutcome(expectedOwner)
	}
}

func TestNextLeaderResumesATransfer(t *testing.T) {
	isFirst, started := make(chan struct{}, 1), make(chan struct{})
	isFirst <- struct{}{}
	f := newMoverFixture(t, func(ctx context.Context, _ *storepb.TransferRequest) storepb.Code {
		select {
		case <-isFirst:
			close(started)
			<-ctx.Done()
		default:
		}
		return storepb.Code_CODE_OK
	})
	f.beginMove(false)
	stop := f.startMover()
	<-started
	stop()
	require.Empty(t, f.switchTimestamps, "an undecided move was finished")
	f.startMover()
	f.requireOutcome(2)
}

func TestSourceIsUnfrozenWhileTheDestinationIsDown(t *testing.T) {
	f := newMoverFixture(t, func(context.Context, *storepb.TransferRequest) storepb.Code { return storepb.Code_CODE_NOT_LEADER })
	f.downGroupID = 2
	f.beginMove(false)
	stop := f.startMover()
	f.waitUntil(func() bool { return len(f.switchTimestamps) == 1 })
	stop()
	require.Equal(t, metapb.MovePhase_MOVE_PHASE_CANCELLED, f.ListMoves()[0].Phase)
	f.waitUntil(func() bool { f.downGroupID = 0; return true })
	f.startMover()
	f.requireOutcome(1)
}

func TestFailedTransferIsNotRepeated(t *testing.T) {
	var transferCount atomic.Int64
	f := newMoverFixture(t, func(context.Context, *storepb.TransferRequest) storepb.Code {
		if transferCount.Add(1) == 1 {
			return storepb.Code_CODE_NOT_LEADER
		}
		return storepb.Code_CODE_OK
	})
	f.beginMove(false)
	f.startMover()
	f.requireOutcome(1)
}

func TestMoveToALostGroupIsCancelled(t *testing.T) {
	f := newMoverFixture(t, func(context.Context, *storepb.TransferRequest) storepb.Code { return storepb.Code_CODE_OK })
	f.cluster.GetGroupStatus = func(groupID uint32) placement.GroupStatus { return placement.GroupStatus{IsLost: groupID == 2} }
	f.beginMove(false)
	f.startMover()
	f.requireOutcome(1)
}

// A store whose disk blocks keeps its connections, and never answers.
func TestMoveIsCancelledWhenItsSourceHasAnotherLeader(t *testing.T) {
	var isBlocked atomic.Bool
	f := newMoverFixture(t, func(ctx context.Context, _ *storepb.TransferRequest) storepb.Code {
		isBlocked.Store(true)
		<-ctx.Done()
		return storepb.Code_CODE_OK
	})
	isTransferring := func(record *metapb.MoveRecord) bool { return record.Phase == metapb.MovePhase_MOVE_PHASE_TRANSFERRING }
	f.cluster.GetGroupStatus = func(groupID uint32) (status placement.GroupStatus) {
		if groupID == 1 && isBlocked.Load() && slices.ContainsFunc(f.ListMoves(), isTransferring) {
			status.LeaderStoreID = 2
		}
		return status
	}
	f.beginMove(false)
	f.startMover()
	f.requireOutcome(1)
}

func TestSourceIsUnfrozenAfterAnElectionWhileTheDestinationHangs(t *testing.T) {
	f := newMoverFixture(t, func(context.Context, *storepb.TransferRequest) storepb.Code { return storepb.Code_CODE_BLOCKED })
	var sourceCallCount atomic.Int64
	f.beforeFinish = func(groupID uint32) error {
		if groupID == 2 {
			<-t.Context().Done()
		} else if sourceCallCount.Add(1) > 1 {
			return nil
		}
		return errors.New("the group has no leader")
	}
	f.beginMove(false)
	f.startMover()
	f.waitUntil(func() bool { return len(f.switchTimestamps) == 1 })
}

func TestMemoryOfEitherStoreLimitsConcurrentTransfers(t *testing.T) {
	for rowCounts, expectedCount := range map[[2]int]int{{0, 0}: 1, {1, 9}: 1, {9, 2}: 2, {9, 9}: maxTransfersPerStore} {
		ctx, cancel := context.WithCancel(t.Context())
		f := newMoverFixture(t, func(context.Context, *storepb.TransferRequest) storepb.Code {
			<-ctx.Done()
			return storepb.Code_CODE_OK
		})
		f.cluster.CountFittingRows = func(storeID uint32) int { return rowCounts[storeID-1] }
		for value := range uint64(2 * maxTransfersPerStore) {
			spans := []*storepb.Span{{Start: statetest.NewKey(1, value), End: statetest.NewKey(1, value+1)}}
			f.Run(metapb.MethodBeginMoves, &metapb.BeginMovesCommand{Moves: []*storepb.Move{{SourceGroupId: 1, DestinationGroupId: 2, Spans: spans}}}, nil)
		}
		scheduler := moveScheduler{cluster: f.cluster, running: map[uint64]bool{}, transferCounts: map[uint32]int{}}
		scheduler.startMoves(ctx)
		runningCount := len(scheduler.running)
		cancel()
		scheduler.workers.Wait()
		require.Equal(t, expectedCount, runningCount, rowCounts)
	}
}

func TestMoveThatARecoveryHasEndedIsNotFinished(t *testing.T) {
	f := newMoverFixture(t, func(context.Context, *storepb.TransferRequest) storepb.Code { return storepb.Code_CODE_OK })
	f.beginMove(false)
	record := f.ListMoves()[0]
	runner := &moveRunner{cluster: f.cluster, record: record, move: record.Move}
	runner.decide(t.Context())
	command := &metapb.BeginRecoveryCommand{}
	for _, group := range f.GetView().Topology.ListGroups() {
		command.Losses = append(command.Losses, &metapb.GroupLoss{Required: group.GetRequiredPosition(), Survivor: &metapb.Position{GroupId: group.Id}})
	}
	f.Run(metapb.MethodBeginRecovery, command, nil)
	require.NoError(t, runner.finish(t.Context()))
	require.Empty(t, f.switchTimestamps)
}
