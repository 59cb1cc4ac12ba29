package store

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/locktable"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// groupIDField is the field number of group_id in every request that a gateway logs.
	groupIDField = 1
)

func (s *server) registerWriteHandlers(ctx context.Context) {
	decisions := &decisionHandler{server: s, ctx: ctx, backlogs: map[uint32][]*storepb.Resolution{}}
	getGroupID := func(request []byte) uint32 {
		groupID, _ := findGroupID(request) // The handler refuses a malformed request.
		return groupID
	}
	s.node.WrapParallelCalls(s.host.RunBurst)
	s.node.HandleParallelMessages(storepb.MethodDecisions, getGroupID, decisions.handleMessage)
	s.node.HandleParallelCall(storepb.MethodAcquire, getGroupID, s.handleAcquire)
	s.node.HandleParallelCall(storepb.MethodPrepare, getGroupID, s.newWriteHandler(mvcc.CommandPrepare))
	s.node.HandleParallelCall(storepb.MethodResolve, getGroupID, s.newWriteHandler(mvcc.CommandResolve))
	s.node.HandleParallelCall(storepb.MethodUndo, getGroupID, s.newWriteHandler(mvcc.CommandUndo))
	s.node.HandleAsyncCall(storepb.MethodFinishMove, s.newWriteHandler(mvcc.CommandFinishMove))
}

func (s *server) newWriteHandler(kind mvcc.CommandKind) func([]byte, transport.Responder) {
	return func(request []byte, responder transport.Responder) {
		s.handleWrite(&write{kind: kind, responder: responder}, request)
	}
}

// write is a call whose request becomes a log entry.
type write struct {
	kind      mvcc.CommandKind
	responder transport.Responder
	replica   *replication.Replica
	group     *mvcc.Group
	command   []byte
	// maxKeyCount, unless 0, is added to an undo.
	maxKeyCount uint32
	// lockTable is set if the write removes intents that requests may wait for.
	lockTable *locktable.Table
	// pacing is set for a small prepare, and gets the time from proposalTime to the outcome.
	pacing       *pacing.Controller
	proposalTime monotonic.Instant
}

// handleWrite logs request, which is valid only during the call. Only the state machine decodes and checks it.
func (s *server) handleWrite(w *write, request []byte) {
	groupID, err := findGroupID(request)
	if err == nil && len(request) >= replication.MaxProposalBytes {
		err = fmt.Errorf("write request of %d bytes exceeds the limit of %d", len(request), replication.MaxProposalBytes)
	}
	if err != nil {
		w.responder.Fail(err)
		return
	}
	w.replica, w.group = s.host.GetReplica(groupID), s.engine.GetGroup(groupID)
	if w.replica == nil {
		w.fail(replication.ErrStopped)
		return
	}
	if isAnswered, err := s.applyToLockTable(w, request); err != nil {
		w.fail(err)
		return
	} else if isAnswered {
		return
	}
	conditions, err := s.admitWrite(w, request)
	if err != nil {
		w.fail(err)
		return
	}
	if conditions == (writeConditions{}) || !w.replica.IsLeader() && conditions.deletion == nil {
		w.command = w.buildCommand(request)
		s.proposeWrite(w)
	} else {
		s.proposeAfterConditions(w, request, conditions)
	}
}

func (w *write) buildCommand(request []byte) []byte {
	// The state machine refuses a malformed request.
	if w.kind == mvcc.CommandResolve {
		if decoded := (&storepb.ResolveRequest{}); proto.Unmarshal(request, decoded) == nil {
			return w.group.EncodeResolve(decoded)
		}
	}
	command := mvcc.WrapCommand(w.kind, request)
	if w.maxKeyCount != 0 {
		// A message without strings always marshals.
		command, _ = proto.MarshalOptions{}.MarshalAppend(command, &storepb.UndoRequest{MaxKeyCount: w.maxKeyCount})
	}
	return command
}

func (s *server) proposeWrite(w *write) {
	if w.kind == mvcc.CommandPrepare && len(w.command) < yieldingWriteBytes {
		w.pacing, w.proposalTime = s.db.Pacing, monotonic.Now()
	}
	s.proposeAdmitted(w.replica, w.command, w.appendReply, w.responder.Conn())
}

func (w *write) appendReply(_ replication.Position, result []byte, err error) {
	if w.lockTable != nil {
		w.lockTable.AdvanceQueues()
	}
	if err != nil {
		result = w.encodeWithTerm(buildRedirection(err))
	} else if w.pacing != nil {
		w.pacing.RecordLatency(pacing.SmallWrite, monotonic.Now()-w.proposalTime)
	}
	w.responder.AppendReply(result)
}

// encodeWithTerm adds the replica's term to an outcome that no log entry has produced, so that a gateway can tell
// whether its epoch was replaced.
func (w *write) encodeWithTerm(outcome *storepb.Outcome) []byte {
	if w.replica != nil {
		_, outcome.Term = w.replica.GetWitness()
	}
	encoded, _ := proto.Marshal(outcome) // Its strings are valid.
	return encoded
}

func (w *write) fail(err error) {
	if errors.Is(err, errQuorumAtDiskReserve) {
		err = newDiskFullError(w.replica.GroupID())
	}
	if _, isForClient := errors.AsType[*sqlerror.Error](err); isForClient {
		w.responder.Fail(err)
		return
	}
	w.appendReply(replication.Position{}, nil, err)
	w.responder.Conn().Flush()
}

// findGroupID reads the group_id of an encoded request without copying its writes.
func findGroupID(request []byte) (uint32, error) {
	for len(request) > 0 {
		number, wireType, size := protowire.ConsumeField(request)
		if size < 0 {
			return 0, fmt.Errorf("malformed write request: %w", protowire.ParseError(size))
		}
		if number == groupIDField && wireType == protowire.VarintType {
			_, _, tagSize := protowire.ConsumeTag(request)
			groupID, _ := protowire.ConsumeVarint(request[tagSize:])
			return uint32(groupID), nil
		}
		request = request[size:]
	}
	return 0, nil
}

// buildRedirection tells the caller to repeat a request that err kept from being applied here.
func buildRedirection(err error) *storepb.Outcome {
	isOverloaded := errors.Is(err, replication.ErrOverloaded)
	outcome := &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER, Message: err.Error(), IsUnlogged: isOverloaded, IsOverloaded: isOverloaded}
	if notLeader, ok := errors.AsType[*replication.NotLeaderError](err); ok {
		outcome.LeaderStoreId, outcome.IsUnlogged = notLeader.Leader.ID, true
	}
	return outcome
}

// propose logs a command of the store's own and returns its outcome.
func (s *server) propose(ctx context.Context, groupID uint32, kind mvcc.CommandKind, request proto.Message) (*storepb.Outcome, error) {
	replica := s.host.GetReplica(groupID)
	if replica == nil {
		return nil, replication.ErrStopped
	}
	command := mvcc.EncodeCommand(kind, request)
	return s.proposeCommand(ctx, replica, command, len(command) >= bulkWriteBytes)
}

func (s *server) proposeCommand(ctx context.Context, replica *replication.Replica, command []byte, needsCapacity bool) (*storepb.Outcome, error) {
	var result []byte
	var err error
	if needsCapacity {
		_, result, err = s.proposeBulk(ctx, replica, command, usesNoSpace)
	} else {
		_, result, err = replica.Propose(ctx, command)
	}
	if err != nil {
		return nil, err
	}
	outcome := &storepb.Outcome{}
	return outcome, proto.Unmarshal(result, outcome)
}
