package replication

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

const (
	// maxConcurrentSnapshots applies to each direction of a process.
	maxConcurrentSnapshots = 2
	snapshotRetryTicks     = 5
	snapshotChunkBytes     = 256 << 10
)

var (
	errRestoring      = errors.New("the replica is restoring a snapshot")
	errTooManyStreams = errors.New("too many concurrent snapshots")
)

func (m *member) canSendSnapshot() bool {
	return m.leading != nil && m.host.outgoingSnapshotCount < maxConcurrentSnapshots &&
		m.host.tick.Load() >= m.leading.nextSnapshotTick
}

// replaysLongLog reports whether message would start an empty replica of a store on the group's whole history. That includes
// dropped tables, which may not fit a disk that the state fits.
func (m *member) replaysLongLog(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && message.GetIndex() == 0 && m.groupID != metaGroupID && m.log.ExceedsBytes(0, m.committed.Index, maxAppendBytes)
}

// startSnapshot streams the state to a follower whose next entry is no longer in the log.
func (m *member) startSnapshot(recipient *peer) {
	l, h := m.leading, m.host
	if l == nil || recipient == nil || l.snapshots[recipient.replicaID] != nil {
		return
	}
	if !m.canSendSnapshot() {
		m.node.ReportSnapshot(recipient.replicaID, raft.SnapshotFailure)
		return
	}
	header := &replicationpb.SnapshotHeader{GroupId: m.groupID, ToReplicaId: recipient.replicaID, Term: l.term}
	snapshot, position, err := m.openSnapshot()
	if err != nil {
		m.finishSnapshot(recipient, position, err)
		return
	}
	header.Position, header.Membership = position.encode(), m.getMembershipAt(position)
	header.CommittedChange = m.metaRecord.GetCommittedChange()
	ctx, cancel := context.WithCancel(l.ctx)
	l.snapshots[recipient.replicaID] = cancel
	h.outgoingSnapshotCount++
	others := m.listPeerAddresses(recipient.replicaID)
	h.goroutines.Go(func() {
		defer cancel()
		err := m.sendSnapshot(ctx, recipient.node.Address, others, header, snapshot)
		h.inbox.addTask(func() {
			h.outgoingSnapshotCount--
			delete(l.snapshots, recipient.replicaID)
			if m.leading == l {
				m.finishSnapshot(recipient, position, err)
			}
		})
	})
}

func (m *member) finishSnapshot(recipient *peer, position Position, err error) {
	if err != nil {
		m.host.snapshotWarnings.Do(func() { m.logger.Warn("sending a snapshot failed", "node", recipient.node.ID, "error", err) })
		m.leading.refusingReplicaID = recipient.replicaID
		m.leading.nextSnapshotTick = m.host.tick.Load() + snapshotRetryTicks
		m.node.ReportSnapshot(recipient.replicaID, raft.SnapshotFailure)
		return
	}
	snapshotsSent.Inc()
	m.logger.Info("sent a snapshot", "node", recipient.node.ID, "position", position)
	m.stepLocal(messageFields{messageType: raftpb.MsgAppResp, from: recipient.replicaID, term: m.leading.term, index: position.Index})
	m.node.ReportSnapshot(recipient.replicaID, raft.SnapshotFinish)
}

func (r *Replica) sendSnapshot(ctx context.Context, address string, others []string, header *replicationpb.SnapshotHeader, snapshot Snapshot) error {
	if r.host.fileStore != nil {
		if err := r.host.fileStore.Send(ctx, snapshot, address, others); err != nil {
			return errors.Join(err, snapshot.Close())
		}
	}
	err := r.host.network.sendSnapshot(ctx, address, func(writer io.Writer) error {
		limited := bufio.NewWriterSize(limitedWriter{ctx, r.host, writer}, snapshotChunkBytes)
		if _, err := protodelim.MarshalTo(limited, header); err != nil {
			return err
		}
		if err := snapshot.Write(limited); err != nil {
			return err
		}
		return limited.Flush()
	})
	return errors.Join(err, snapshot.Close())
}

// limitedWriter writes chunks of at most snapshotChunkBytes, at the host's rate.
type limitedWriter struct {
	ctx    context.Context
	host   *Host
	writer io.Writer
}

func (w limitedWriter) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, snapshotChunkBytes) {
		err := w.host.WaitForCopyRate(w.ctx, len(chunk))
		if err == nil && w.host.paceSnapshot != nil {
			err = w.host.paceSnapshot(w.ctx, len(chunk))
		}
		if err != nil {
			return written, err
		}
		if _, err := w.writer.Write(chunk); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

func (m *member) openSnapshot() (Snapshot, Position, error) {
	m.applier.mutex.Lock()
	defer m.applier.unlock()
	m.applier.applyAll(m.committed)
	snapshot, err := m.applier.stateMachine.OpenSnapshot()
	return snapshot, m.GetAppliedPosition(), err
}

// receiveSnapshot returns nil once the replica durably holds the snapshot's position.
func (h *Host) receiveSnapshot(stream io.Reader) error {
	reader := bufio.NewReader(spaceCheckingReader{stream, h})
	header := &replicationpb.SnapshotHeader{}
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return fmt.Errorf("read the snapshot header: %w", err)
	}
	replica := h.GetReplica(header.GetGroupId())
	if replica == nil {
		return fmt.Errorf("node %d has no replica of group %d", h.self.ID, header.GetGroupId())
	}
	var isNeeded bool
	err := h.runInLoop(h.ctx, func() (err error) {
		isNeeded, err = replica.member.beginRestore(header)
		return err
	})
	if err != nil {
		return err
	}
	if !isNeeded {
		_, err = io.Copy(io.Discard, reader)
		return err
	}
	restoreErr := replica.applier.restore(decodePosition(header.GetPosition()), reader)
	return h.runInLoop(h.ctx, func() error {
		replica.member.finishRestore(header, restoreErr)
		return restoreErr
	})
}

func (m *member) beginRestore(header *replicationpb.SnapshotHeader) (isNeeded bool, err error) {
	position := decodePosition(header.GetPosition())
	switch term := m.node.BasicStatus().GetTerm(); {
	case m.isStopped || header.GetToReplicaId() != m.replicaID || !m.configuration.isAdmitted() || header.GetTerm() != term:
		return false, fmt.Errorf("the snapshot of term %#x is not for this replica, whose term is %#x", header.GetTerm(), term)
	case m.isRestoring:
		return false, errRestoring
	case m.relation == stateUnverified && !m.log.Holds(position.Term, position.Index) && m.committed.Covers(position):
		m.markDiverged()
		return false, errSnapshotTooOld
	case m.relation == stateDiverged && !m.canReplaceDivergedState(position):
		return false, errSnapshotTooOld
	case m.relation != stateDiverged && (m.log.Holds(position.Term, position.Index) || m.committed.Covers(position)) && !m.canRepairFrom(position):
		return false, nil
	case m.host.incomingSnapshotCount >= maxConcurrentSnapshots:
		return false, errTooManyStreams
	}
	m.recordCommittedChange(header.GetCommittedChange())
	m.isRestoring = true
	m.host.incomingSnapshotCount++
	return true, nil
}

func (a *applier) restore(position Position, reader io.Reader) error {
	a.mutex.Lock()
	defer a.unlock()
	if a.isStopped.Load() {
		return ErrStopped
	}
	defer a.reload()
	return a.stateMachine.RestoreSnapshot(position, reader)
}

func (m *member) finishRestore(header *replicationpb.SnapshotHeader, restoreErr error) {
	m.isRestoring = false
	m.host.incomingSnapshotCount--
	if restoreErr != nil {
		m.logger.Warn("restoring a snapshot failed", "error", restoreErr)
		// A replica that has lost its state has also lost entries that it acknowledged.
		if m.GetAppliedPosition().Index < m.committed.Index {
			m.restart()
		}
		return
	}
	m.SetDamaged(false)
	m.relation = stateMatches
	membership := m.configuration.membership
	if header.GetMembership().GetIndex() > membership.GetIndex() {
		membership = header.GetMembership()
	}
	m.applier.mutex.Lock()
	defer m.applier.unlock()
	m.resumeFromApplied(membership.GetEpoch())
	m.startRaft(membership)
}
