package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/device"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// bulkWriteBytes is the size from which a write request waits for compactions and for the log.
	bulkWriteBytes = 64 << 10
	// maxWaitingWriteBytes bounds the bulk requests that wait. Further ones are told to retry.
	maxWaitingWriteBytes = 256 << 20
	bulkWriteTimeout     = 5 * time.Second
	overloadRetryDelay   = 5 * time.Millisecond
	// A prepare of yieldingWriteBytes waits up to yieldTimeout for a group that is resolving.
	yieldingWriteBytes = 2 << 10
	yieldTimeout       = time.Second
	yieldPollInterval  = 20 * time.Millisecond
	// servingRoundInterval holds the fixed cost of rounds to about 5% of a core (journal/fleet-tail.md).
	servingRoundInterval = 20 * time.Millisecond
	// groupIDField is the field number of group_id in every request that a gateway logs.
	groupIDField = 1
	// maxProbeBytes is the size of a ResolveRequest without resolutions, which only finds the leader.
	maxProbeBytes = 1 + binary.MaxVarintLen32
)

func (s *server) registerWriteHandlers() {
	waitingBytes := new(atomic.Int64)
	for method, kind := range map[transport.Method]mvcc.CommandKind{
		storepb.MethodPrepare:    mvcc.CommandPrepare,
		storepb.MethodResolve:    mvcc.CommandResolve,
		storepb.MethodUndo:       mvcc.CommandUndo,
		storepb.MethodFinishMove: mvcc.CommandFinishMove,
	} {
		s.node.HandleAsyncCall(method, func(request []byte, responder transport.Responder) {
			s.handleWrite(kind, request, responder, waitingBytes)
		})
	}
}

// handleWrite logs request as it is. Only the state machine decodes and checks it.
func (s *server) handleWrite(kind mvcc.CommandKind, request []byte, responder transport.Responder, waitingBytes *atomic.Int64) {
	appendReply := func(_ replication.Position, result []byte, err error) {
		if err != nil {
			result, _ = proto.Marshal(buildRedirection(err))
		}
		responder.AppendReply(result)
	}
	respond := func(position replication.Position, result []byte, err error) {
		appendReply(position, result, err)
		responder.Conn().Flush()
	}
	groupID, err := findGroupID(request)
	if err == nil && len(request) >= replication.MaxProposalBytes {
		err = fmt.Errorf("write request of %d bytes exceeds the limit of %d", len(request), replication.MaxProposalBytes)
	}
	if err != nil {
		responder.Fail(err)
		return
	}
	replica := s.host.GetReplica(groupID)
	if replica == nil {
		respond(replication.Position{}, nil, replication.ErrStopped)
		return
	}
	if replica.LacksSpace() && addsData(kind, request) {
		responder.Fail(newDiskFullError(groupID))
		return
	}
	group, loggedKind := s.engine.GetGroup(groupID), kind
	if kind == mvcc.CommandResolve {
		loggedKind = group.GetResolveKind()
	}
	command := mvcc.WrapCommand(loggedKind, request)
	size := int64(len(command))
	// Small resolutions get no round of their own. They still precede every later prepare, and the
	// sweeper repeats those that are lost.
	if isProbe := len(request) <= maxProbeBytes; kind == mvcc.CommandResolve && replica.IsLeader() && (isProbe || !group.HasLargePrepares()) {
		if !isProbe {
			replica.ProposeLazily(command)
		}
		responder.Reply(nil)
		return
	}
	// Prepares must not outrun the resolution of spilled intents, or ever more of them would spill.
	isYielding := kind == mvcc.CommandPrepare && size >= yieldingWriteBytes && group.IsResolving()
	isBulk := size >= bulkWriteBytes || kind == mvcc.CommandResolve && group.IsResolving()
	// A small prepare that exceeds the disk's rate waits like a large one.
	isBulk = isBulk || kind == mvcc.CommandPrepare && !isYielding && !s.limiter.TryAdmit(time.Now(), replica.GetHeadroomBytes(), len(command)) && addsData(kind, request)
	readsFiles := kind == mvcc.CommandPrepare && replica.IsLeader() && group.NeedsInsertCheck(findWrites(request))
	if !isBulk && !isYielding && !readsFiles || !replica.IsLeader() {
		replica.ProposeBuffered(command, appendReply, responder.Conn())
		return
	}
	if waitingBytes.Add(size) > maxWaitingWriteBytes {
		waitingBytes.Add(-size)
		respond(replication.Position{}, nil, replication.ErrOverloaded)
		return
	}
	// The transport reuses request once this function returns.
	isAddingData := (isBulk || isYielding) && addsData(kind, request)
	s.tasks.Go(func() {
		defer waitingBytes.Add(-size)
		for start := time.Now(); isYielding && group.IsResolving() && time.Since(start) < yieldTimeout; {
			time.Sleep(yieldPollInterval)
		}
		if readsFiles {
			command, err = s.addInsertCheck(context.Background(), group, command)
		}
		switch {
		case err != nil:
			respond(replication.Position{}, nil, err)
		case isBulk || isYielding:
			position, result, err := s.proposeBulk(context.Background(), replica, command, isAddingData)
			if errors.Is(err, errLacksSpace) {
				responder.Fail(newDiskFullError(groupID))
				return
			}
			respond(position, result, err)
		default:
			replica.ProposeBuffered(command, appendReply, responder.Conn())
		}
	})
}

// chooseLogFileSystem keeps the syncs of the log from holding an only core.
func chooseLogFileSystem() vfs.FS {
	if machine.GetCoreCount() == 1 {
		return device.NewLogFileSystem()
	}
	return vfs.Default
}

// getRoundInterval spaces the rounds of replication while they would compete with queries for an only core.
func (s *server) getRoundInterval() time.Duration {
	if s.db.IsServing() && machine.GetCoreCount() == 1 {
		return servingRoundInterval
	}
	return 0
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

// proposeBulk logs a large command once compactions and the log have capacity for it. If they have none
// within bulkWriteTimeout, it returns replication.ErrOverloaded.
func (s *server) proposeBulk(ctx context.Context, replica *replication.Replica, command []byte, needsSpace bool) (replication.Position, []byte, error) {
	waitContext, cancel := context.WithTimeout(ctx, bulkWriteTimeout)
	defer cancel()
	for s.db.WaitForCapacity(waitContext) == nil && waitContext.Err() == nil {
		if needsSpace && replica.LacksSpace() {
			return replication.Position{}, nil, errLacksSpace
		}
		if !needsSpace || !replica.IsLeader() || s.limiter.TryAdmit(time.Now(), replica.GetHeadroomBytes(), len(command)) {
			position, result, err := replica.Propose(ctx, command)
			if !errors.Is(err, replication.ErrOverloaded) {
				return position, result, err
			}
		}
		if wait.Sleep(waitContext, overloadRetryDelay) != nil {
			break
		}
	}
	return replication.Position{}, nil, replication.ErrOverloaded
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
	var result []byte
	var err error
	if command := mvcc.EncodeCommand(kind, request); len(command) < bulkWriteBytes {
		_, result, err = replica.Propose(ctx, command)
	} else {
		_, result, err = s.proposeBulk(ctx, replica, command, false)
	}
	if err != nil {
		return nil, err
	}
	outcome := &storepb.Outcome{}
	return outcome, proto.Unmarshal(result, outcome)
}
