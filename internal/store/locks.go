package store

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/locktable"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/store/reads"
)

// maxInlineAcquireBytes bounds the requests that the reader of a connection answers itself.
const maxInlineAcquireBytes = 4 << 10

// lockTables has the lock table of the latest leadership of each group.
type lockTables struct {
	memory  locktable.Memory
	mutex   sync.RWMutex
	byGroup map[uint32]*locktable.Table
}

func (l *lockTables) get(groupID uint32) *locktable.Table {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.byGroup[groupID]
}

// getLockTable fails unless the store leads the group, and has applied the entries of all earlier terms.
func (s *server) getLockTable(groupID uint32) (*locktable.Table, error) {
	return s.getLockTableOf(s.host.GetReplica(groupID))
}

func (s *server) getLockTableOf(replica *replication.Replica) (*locktable.Table, error) {
	if replica == nil {
		return nil, replication.ErrStopped
	}
	groupID := replica.GroupID()
	term, leadership := replica.GetLeadership()
	if leadership == nil {
		return nil, &replication.NotLeaderError{GroupID: groupID, Leader: replica.GetLeader()}
	}
	if table := s.lockTables.get(groupID); table != nil && table.GetTerm() >= term {
		return table, nil
	}
	s.lockTables.mutex.Lock()
	defer s.lockTables.mutex.Unlock()
	table := s.lockTables.byGroup[groupID]
	if table == nil || table.GetTerm() < term {
		group := s.engine.GetGroup(groupID)
		table = locktable.New(term, group, replica, &s.lockTables.memory, func(transactions []*intents.Transaction, timestamp uint64) {
			_ = s.statuses.fetch(leadership, transactions, timestamp) // The table asks again.
		})
		s.lockTables.byGroup[groupID] = table
		context.AfterFunc(leadership, table.Close)
		s.tasks.Go(func() { s.sweepInheritedIntents(leadership, group) })
	}
	return table, nil
}

// prepareTransfer implements replication.Config.PrepareTransfer.
func (s *server) prepareTransfer(replica *replication.Replica, proceed func()) {
	// A stalled leader still has its table.
	table, err := s.getLockTableOf(replica)
	if err != nil {
		table = s.lockTables.get(replica.GroupID())
	}
	if table == nil {
		proceed()
		return
	}
	table.PrepareTransfer(proceed)
}

// releaseLocks tells the group's lock table, if the store has one, of decisions. It logs them soon.
func (s *server) releaseLocks(groupID uint32, resolutions []*storepb.Resolution) error {
	table, err := s.getLockTable(groupID)
	if err == nil {
		table.Release(resolutions)
	}
	return err
}

// handleAcquire answers on the reader of the connection, unless the request has to wait for a lock or a device.
func (s *server) handleAcquire(encoded []byte, responder transport.Responder) {
	request := &storepb.AcquireRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		responder.Fail(err)
		return
	}
	w := &write{responder: responder, replica: s.host.GetReplica(request.GroupId)}
	table, err := s.getLockTableOf(w.replica)
	switch {
	case err != nil:
	case s.node.GetClusterVersion() < version.Sale:
		err = replication.ErrOverloaded
	case w.replica.IsAtDiskReserve() && getSpaceUse(request.Writes) == addsData && request.RowRead == nil && !s.waitsForSpace(yieldingWriteBytes, 0):
		err = errQuorumAtDiskReserve
	}
	if err != nil {
		w.fail(err)
		return
	}
	tryAcquire := func(mayBlock bool) (isAnswered bool) {
		outcome, err := table.Acquire(request, mvcc.KeyReader{MayBlock: mayBlock, Files: s.reads})
		switch {
		case errors.Is(err, reads.ErrWouldBlock):
			return false
		case err != nil:
			// The request may have taken some locks.
			redirection := buildRedirection(err)
			redirection.IsUnlogged = false
			responder.AppendReply(w.encodeWithTerm(redirection))
		default:
			reply, _ := proto.Marshal(outcome) // Its strings are valid.
			responder.AppendReply(reply)
		}
		return true
	}
	if len(encoded) > maxInlineAcquireBytes || !tryAcquire(false) {
		s.tasks.Go(func() {
			tryAcquire(true)
			responder.Conn().Flush()
		})
	}
}

// proposeAdmitted is Replica.ProposeBuffered, but first passes a prepare through the lock table. output may be nil.
func (s *server) proposeAdmitted(replica *replication.Replica, command []byte, done func(replication.Position, []byte, error), output replication.Flusher) {
	if mvcc.CommandKind(command[0]) != mvcc.CommandPrepare {
		replica.ProposeBuffered(command, done, output)
		return
	}
	admission, refusal, term, err := s.admitPrepare(replica, command[1:])
	if admission == nil {
		var result []byte
		if refusal != nil {
			refusal.Term = term
			result, _ = proto.Marshal(refusal) // Its strings are valid.
		}
		done(replication.Position{}, result, err)
		if output != nil {
			output.Flush()
		}
		return
	}
	command = addSpillDecision(replica, command)
	if clusterVersion := s.node.GetClusterVersion(); clusterVersion >= version.Sale {
		added := &storepb.PrepareRequest{CheckedTerm: term, LocksEscrowUpdates: clusterVersion >= version.Correctness}
		command, _ = proto.MarshalOptions{}.MarshalAppend(command, added)
	}
	replica.ProposeBuffered(command, func(position replication.Position, result []byte, err error) {
		// After an unknown outcome the entry may still be applied. The table is about to be closed.
		if !errors.Is(err, replication.ErrOutcomeUnknown) && !errors.Is(err, replication.ErrStopped) && admission.End() && err == nil {
			result, _ = proto.MarshalOptions{}.MarshalAppend(result, &storepb.Outcome{HasWaiters: true})
		}
		done(position, result, err)
	}, output)
}

func (s *server) admitPrepare(replica *replication.Replica, encoded []byte) (_ *locktable.Admission, refusal *storepb.Outcome, term uint64, err error) {
	table, err := s.getLockTableOf(replica)
	if err != nil {
		return nil, nil, 0, err
	}
	request := &storepb.PrepareRequest{}
	if proto.Unmarshal(removeLargeWrites(encoded), request) != nil {
		return nil, &storepb.Outcome{Code: storepb.Code_CODE_INVALID, Message: "undecodable request"}, table.GetTerm(), nil
	}
	admission, refusal, err := table.AdmitPrepare(request, storepb.FindWrites(encoded))
	return admission, refusal, table.GetTerm(), err
}

// applyToLockTable applies an undo or a resolution to the lock table. If that needs no log entry of its own, it also has w answered.
func (s *server) applyToLockTable(w *write, encoded []byte) (isAnswered bool, err error) {
	isComplete := false
	// The state machine refuses a malformed request.
	switch w.kind {
	case mvcc.CommandUndo:
		request := &storepb.UndoRequest{}
		table, err := s.getLockTableOf(w.replica)
		if err != nil || proto.Unmarshal(encoded, request) != nil {
			return false, err
		}
		isPending, err := table.Undo(request, func(result []byte, err error) {
			w.appendReply(replication.Position{}, result, err)
			go w.responder.Conn().Flush()
		})
		if isPending || err != nil {
			return isPending, err
		}
		w.lockTable, isComplete = table, request.HasNoIntents
	case mvcc.CommandResolve:
		// Small resolutions precede every later prepare that needs them, and the sweeper repeats those that are lost.
		if request := (&storepb.ResolveRequest{}); proto.Unmarshal(encoded, request) == nil {
			err = s.releaseLocks(request.GroupId, request.Resolutions)
			isComplete = err == nil && (len(request.Resolutions) == 0 || !w.group.HasLargePrepares())
		}
	}
	if isComplete {
		w.responder.Reply(w.encodeWithTerm(&storepb.Outcome{}))
	}
	return isComplete, err
}
