package meta

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

// leadershipPollTimeout ends a long poll at a member that has not become the leader.
const leadershipPollTimeout = 500 * time.Millisecond

// largeCommitBatchBytes is the size of some 60 checkouts.
const largeCommitBatchBytes = 12 << 10

func (s *server) registerHandlers() {
	for _, method := range []transport.Method{
		metapb.MethodCommit, metapb.MethodReserveCounter, metapb.MethodEraseJobFailures, metapb.MethodEditSlot, metapb.MethodTruncateChangeLog,
		metapb.MethodEditRanges, metapb.MethodBeginMoves, metapb.MethodBeginJob, metapb.MethodUpdateJob, metapb.MethodAdvanceRecovery,
	} {
		s.node.HandleAsyncCall(method, func(request []byte, responder transport.Responder) { s.logRequest(method, request, responder) })
	}
	s.node.HandleAsyncCall(metapb.MethodSnapshot, s.handleSnapshot)
	s.node.HandleStream(metapb.MethodStreamView, s.streamView)
	s.node.HandleAsyncCall(metapb.MethodWitness, s.handleWitness)
	s.handleInline(metapb.MethodGetStatuses, newHandler(s.getStatuses))
	s.node.HandleAsyncCall(metapb.MethodPin, s.handlePin)
	s.handleInline(metapb.MethodHeartbeat, newSurveyHandler(s, (*storeSurvey).recordHeartbeat, newLeaderHandler(s, (*leader).recordHeartbeat)))
	s.handleBlocking(metapb.MethodAwaitLeadership, newHandler(s.awaitLeadership))
	s.handleBlocking(metapb.MethodRegisterStore, newSurveyHandler(s, (*storeSurvey).registerStore, newLeaderHandler(s, (*leader).registerCurrentStore)))
	s.handleBlocking(metapb.MethodSetMembership, newLeaderHandler(s, (*leader).setMembership))
	s.handleBlocking(metapb.MethodAbort, newLeaderHandler(s, (*leader).abort))
	s.registerLockHandlers()
	s.registerChangeLogHandlers()
	s.handleBlocking(metapb.MethodGetTopology, newLeaderHandler(s, (*leader).getTopology))
	s.handleBlocking(metapb.MethodRelaySessions, newLeaderHandler(s, (*leader).relaySessionsRequest))
	s.handleBlocking(metapb.MethodGetJob, newLeaderHandler(s, (*leader).getJob))
	s.handleBlocking(metapb.MethodListJobs, newLeaderHandler(s, (*leader).listJobs))
	s.handleBlocking(metapb.MethodListNodes, newLeaderHandler(s, (*leader).listNodes))
	s.handleBlocking(metapb.MethodUpgradeCluster, newLeaderHandler(s, (*leader).upgradeCluster))
	s.handleBlocking(metapb.MethodListMoves, newLeaderHandler(s, (*leader).listMoves))
	s.handleBlocking(metapb.MethodGetClusterStatus, newLeaderHandler(s, (*leader).getClusterStatus))
	s.handleBlocking(metapb.MethodPauseBalancer, newLeaderHandler(s, (*leader).pauseBalancer))
	s.handleBlocking(metapb.MethodBeginRecovery, newLeaderHandler(s, (*leader).beginRecovery))
	transport.HandleProto(s.node, metapb.MethodPreviewMember, s.previewMember)
	transport.HandleProto(s.node, metapb.MethodPurgeMember, s.purgeFiles)
}

// handler turns a request into a reply in the format of metapb.EncodeReply.
type handler func(ctx context.Context, request []byte) []byte

// handleInline runs handle on the connection's reader, which saves waking another thread.
func (s *server) handleInline(method transport.Method, handle handler) {
	s.node.HandleAsyncCall(method, func(request []byte, responder transport.Responder) {
		responder.Reply(handle(context.Background(), request))
	})
}

func (s *server) handleBlocking(method transport.Method, handle handler) {
	s.node.HandleCall(method, func(ctx context.Context, request []byte) ([]byte, error) { return handle(ctx, request), nil })
}

// limitConcurrency queues the calls of a method that any query can cause, and whose reply can be large.
func limitConcurrency(handle handler) handler {
	const maxCallCount = 2
	calls := semaphore.NewWeighted(maxCallCount)
	return func(ctx context.Context, request []byte) []byte {
		if calls.Acquire(ctx, 1) != nil {
			return metapb.EncodeReply(nil, metapb.ErrRetry)
		}
		defer calls.Release(1)
		return handle(ctx, request)
	}
}

// message is a pointer to the Protocol Buffers message T.
type message[T any] interface {
	*T
	proto.Message
}

func newHandler[Request any, Pointer message[Request], Reply proto.Message](serve func(context.Context, Pointer) (Reply, error)) handler {
	return func(ctx context.Context, encoded []byte) []byte {
		request := Pointer(new(Request))
		if err := proto.Unmarshal(encoded, request); err != nil {
			return metapb.EncodeReply(nil, err)
		}
		return metapb.EncodeReply(serve(ctx, request))
	}
}

func newLeaderHandler[Request any, Pointer message[Request], Reply proto.Message](
	s *server, serve func(*leader, context.Context, Pointer) (Reply, error),
) handler {
	return newHandler(func(ctx context.Context, request Pointer) (reply Reply, err error) {
		leader := s.leader.Load()
		if leader == nil {
			return reply, metapb.ErrRetry
		}
		return serve(leader, ctx, request)
	})
}

// logRequest makes a request a log entry as it is, and answers with the entry's result.
func (s *server) logRequest(method transport.Method, request []byte, responder transport.Responder) {
	leader := s.leader.Load()
	if leader == nil || !leader.history.isConfirmed.Load() {
		responder.Reply(metapb.EncodeReply(nil, metapb.ErrRetry))
		return
	}
	// Snapshot calls must not wait while the batch is applied.
	if method == metapb.MethodCommit && len(request) >= largeCommitBatchBytes {
		machine.RequestSpareProcessors()
	}
	s.proposeAsync(method, request, func(_ replication.Position, result []byte, err error) {
		if err != nil {
			result = metapb.EncodeReply(nil, convertProposalError(err))
		}
		if method == metapb.MethodCommit {
			leader.lockQueues.ObserveDecisions()
		}
		responder.Reply(result)
	})
}

// proposeAsync appends a command to the log, in the format of the cluster version.
func (s *server) proposeAsync(method transport.Method, request []byte, done func(replication.Position, []byte, error)) {
	s.proposalMutex.Lock()
	defer s.proposalMutex.Unlock()
	switch clusterVersion := s.node.GetClusterVersion(); {
	case clusterVersion < version.Sale:
		s.replica.ProposeAsync(state.WrapCommand(method, request), done)
	case clusterVersion < version.Correctness:
		s.replica.ProposeAsync(state.WrapTimedCommand(method, request, s.readWallTime()), done)
	default:
		s.replica.ProposeAsync(s.machine.WrapSampledCommand(method, request), done)
	}
}

func (s *server) awaitLeadership(ctx context.Context, _ *metapb.Empty) (*metapb.LeaderReply, error) {
	ctx, cancel := context.WithTimeout(ctx, leadershipPollTimeout)
	defer cancel()
	reply := &metapb.LeaderReply{}
	if _, err := s.replica.WaitForLeadership(ctx); err == nil {
		reply.Term = s.replica.GetAppliedPosition().Term
	}
	reply.LeaderAddress = s.replica.GetLeader().Address
	reply.IsLeaderSlow = s.replica.IsLeaderSlow()
	return reply, nil
}

// getStatuses answers on any member that has applied the reader's timestamp (I4).
func (s *server) getStatuses(_ context.Context, request *metapb.StatusRequest) (*metapb.StatusReply, error) {
	reply := s.machine.GetStatuses(request.Transactions)
	if reply.Timestamp < request.Timestamp {
		return nil, metapb.ErrRetry
	}
	for _, groupID := range request.GroupIds {
		if group := s.machine.GetView().Topology.GetGroup(groupID); group != nil {
			reply.Required = append(reply.Required, group.GetRequiredPosition())
		}
	}
	return reply, nil
}

// confirmLeadership makes the applied state cover everything acknowledged before the call.
func (l *leader) confirmLeadership(ctx context.Context) error {
	if _, err := l.replica.ReadIndex(ctx); err != nil {
		return metapb.ErrRetry
	}
	return nil
}

func (l *leader) getTopology(ctx context.Context, request *metapb.TopologyRequest) (*metapb.TopologyReply, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	topology := l.machine.GetView().Topology
	reply := &metapb.TopologyReply{}
	if len(request.GroupIds) == 0 {
		reply.Stores = topology.ListStores()
		for _, group := range topology.ListGroups() {
			reply.Groups, reply.Required = append(reply.Groups, group.GroupRecord), append(reply.Required, group.GetRequiredPosition())
		}
	}
	for _, groupID := range request.GroupIds {
		if group := topology.GetGroup(groupID); group != nil {
			reply.Groups, reply.Required = append(reply.Groups, group.GroupRecord), append(reply.Required, group.GetRequiredPosition())
			for _, storeID := range group.StoreIds {
				reply.Stores = append(reply.Stores, topology.GetStore(storeID))
			}
		}
	}
	return reply, nil
}

func (l *leader) listMoves(ctx context.Context, _ *metapb.Empty) (*metapb.MovesReply, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	reply := &metapb.MovesReply{}
	for _, record := range l.machine.ListMoves() {
		reply.MoveIds = append(reply.MoveIds, record.Move.Id)
	}
	return reply, nil
}
