package metapb

import "ordex.invalid/ordex.git/internal/base/transport"

// Methods that the leader appends to its log. The values are also the stored command types.
const (
	MethodCommit         transport.Method = 30 // CommitRequest; CommitReply
	MethodAbort          transport.Method = 31 // AbortRequest; StatusReply
	MethodReserveCounter transport.Method = 32 // CounterRequest; CounterReply
	MethodRegisterStore  transport.Method = 33 // RegisterStoreRequest; RegisterStoreReply
	MethodSetMembership  transport.Method = 34 // SetMembershipCommand; Empty
	MethodEditRanges     transport.Method = 35 // EditRangesCommand; Empty
	MethodBeginMoves     transport.Method = 36 // BeginMovesCommand; BeginMovesReply
)

// Commands that only the leader itself proposes.
const (
	MethodBootstrap      transport.Method = 45 // BootstrapCommand
	MethodPutGroups      transport.Method = 46 // PutGroupsCommand
	MethodSetLiveness    transport.Method = 47 // SetLivenessCommand
	MethodDecideMove     transport.Method = 48 // StepMoveCommand
	MethodEndMove        transport.Method = 49 // StepMoveCommand
	MethodCollectGarbage transport.Method = 50 // CollectGarbageCommand

	MethodRecordFilledGroups transport.Method = 153 // RecordFilledGroupsCommand, from cluster version 4 on
)

// Methods that write nothing. All but the first three go to the leader.
const (
	MethodWitness          transport.Method = 59 // no request; feed.Claim
	MethodAwaitLeadership  transport.Method = 60 // Empty; LeaderReply
	MethodGetStatuses      transport.Method = 61 // StatusRequest; StatusReply
	MethodSnapshot         transport.Method = 62 // see package feed
	MethodPin              transport.Method = 63 // PinRequest; PinReply
	MethodHeartbeat        transport.Method = 64 // HeartbeatRequest; HeartbeatReply
	MethodGetTopology      transport.Method = 65 // TopologyRequest; TopologyReply
	MethodListMoves        transport.Method = 66 // Empty; MovesReply
	MethodGetClusterStatus transport.Method = 67 // Empty; ClusterStatus
	MethodRelaySessions    transport.Method = 68 // SessionsRequest; SessionsReply
)

// MethodStreamView is a stream from the leader with a complete snapshot reply, for one that exceeds a frame.
const MethodStreamView transport.Method = 58

// MethodServeSessions is the call from the leader to a gateway: SessionsRequest; SessionsReply.
const MethodServeSessions transport.Method = 69
