package replication

import (
	"errors"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

// A damaged replica asks for a snapshot at intervals that double between these.
const minRepairTicks, maxRepairTicks = 10, 300

// ErrHalted is wrapped by the errors of a HaltingStateMachine that has halted. They stop only its replica.
var ErrHalted = errors.New("the replica is damaged and waits for a copy")

// HaltingStateMachine is a StateMachine that can find its state damaged.
type HaltingStateMachine interface {
	// IsHalted reports that nothing can be applied until RestoreSnapshot or Wipe. It is called concurrently with the other methods.
	IsHalted() bool
}

// repairSchedule limits the requests of a damaged replica.
type repairSchedule struct{ nextTick, intervalTicks int64 }

// SetDamaged declares whether a part of the replica's state is unreadable. A damaged replica gives up its leadership,
// and asks the leader for a snapshot. Until one is complete it keeps its state, and takes part as usual unless it has halted.
func (r *Replica) SetDamaged(isDamaged bool) { r.isDamaged.Store(isDamaged) }

// ListOtherAddresses returns the addresses of the other nodes that are known to have the group.
func (r *Replica) ListOtherAddresses() (addresses []string) {
	for _, node := range r.listKnownNodes() {
		if node.ID != r.host.self.ID {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (a *applier) isHalted() bool {
	halting, canHalt := a.stateMachine.(HaltingStateMachine)
	return canHalt && halting.IsHalted()
}

// stopUnlessHalted is stopOnError for an error of a state machine.
func (h *Host) stopUnlessHalted(err error) {
	if !errors.Is(err, ErrHalted) {
		h.stopOnError(err)
	}
}

// handleDamage runs at each tick.
func (m *member) handleDamage() {
	isHalted, tick := m.applier.isHalted(), m.host.tick.Load()
	switch leader := m.configuration.getPeer(m.leaderID); {
	case !isHalted && !m.isDamaged.Load() && m.relation != stateDiverged:
		m.repair = repairSchedule{}
	case m.leading != nil && isHalted:
		m.startRaft(m.configuration.membership)
	case m.leading != nil:
		m.resign(m.canLeadWell)
	case leader != nil && !m.isRestoring && tick >= m.repair.nextTick:
		m.repair.intervalTicks = min(max(2*m.repair.intervalTicks, minRepairTicks), maxRepairTicks)
		if m.relation == stateDiverged {
			// The group may commit nothing until the snapshot has arrived.
			m.repair.intervalTicks = minRepairTicks
		}
		m.repair.nextTick = tick + m.repair.intervalTicks
		sendProto(leader.controlLink, methodJoin, &replicationpb.JoinRequest{
			GroupId: m.groupID, Member: &replicationpb.Member{ReplicaId: m.replicaID}, IsDamaged: true,
		})
	}
}

// canRepairFrom reports whether a damaged replica may replace its state by the one at position, although it has that entry.
func (m *member) canRepairFrom(position Position) bool {
	return (m.isDamaged.Load() || m.applier.isHalted()) && m.canReplayFrom(position)
}

// canReplayFrom reports whether the entries after position can be applied again. No truncation may then rely on what
// the replica has applied (I7).
func (m *member) canReplayFrom(position Position) bool {
	return m.log.Holds(position.Term, position.Index) && !m.host.isTruncating && !m.files.isTruncating
}

// getBasePosition returns the position before the first entry of log.
func getBasePosition(log *logstore.Log) Position {
	firstIndex, _ := log.FirstIndex()
	term, _ := log.Term(firstIndex - 1) // A log holds its base.
	return Position{Term: term, Index: firstIndex - 1}
}
