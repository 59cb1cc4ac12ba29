package replication

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const joinIntervalTicks = 2

// joiner is a replica that has asked the leader for admission.
type joiner struct {
	source  link
	request *replicationpb.JoinRequest
}

// sendProto sends a message that is repeated if it is lost.
func sendProto(destination link, method transport.Method, message proto.Message) {
	if payload, err := proto.Marshal(message); err == nil {
		sendNow(destination, method, payload)
	}
}

func (m *member) sendJoin(destination link) {
	if m.canResumeIdentity() {
		return
	}
	request := &replicationpb.JoinRequest{
		GroupId:    m.groupID,
		Member:     &replicationpb.Member{ReplicaId: m.replicaID, Node: m.host.self.encode(), IsLearner: true},
		Applied:    m.GetAppliedPosition().encode(),
		MinEpoch:   m.getMinEpoch(),
		KeepsState: m.groupID != metaGroupID,
	}
	if m.groupID == metaGroupID {
		request.Last = getLastPosition(m.log).encode()
	}
	sendProto(destination, methodJoin, request)
}

// listKnownNodes returns the nodes of the assignment and of the configuration, without duplicates.
func (r *Replica) listKnownNodes() []Node {
	assignment := r.assignment.Load()
	var nodes []Node
	for _, node := range slices.Concat(assignment.GetVoters(), assignment.GetLeaving()) {
		nodes = append(nodes, decodeNode(node))
	}
	for _, known := range r.getStatus().configuration.peers {
		if !slices.Contains(nodes, known.node) {
			nodes = append(nodes, known.node)
		}
	}
	return nodes
}

// broadcastJoin looks for a leader. A member that hears none does so too, since
// it may have been removed or its group re-formed.
func (m *member) broadcastJoin() {
	if tick := m.host.tick.Load(); tick >= m.election.nextJoinTick {
		m.election.nextJoinTick = tick + joinIntervalTicks
		for _, node := range m.listKnownNodes() {
			if node.ID != m.host.self.ID {
				m.sendJoin(m.host.network.getLink(node.Address, transport.ClassControl))
			}
		}
	}
}

func (m *member) handleJoin(source link, request *replicationpb.JoinRequest) {
	if request.GetIsDamaged() {
		m.applyEpochStart()
		m.startSnapshot(m.configuration.getPeer(request.GetMember().GetReplicaId()))
		return
	}
	// A new replica knows only the nodes of its assignment. In meta, those may lack the address of a replaced member.
	if leader := m.configuration.getPeer(m.leaderID); leader != nil &&
		(!isNamed(m.assignment.Load(), leader.node.ID) || m.groupID == metaGroupID && leader.node.ID != m.host.self.ID) {
		sendProto(leader.controlLink, methodJoin, request)
	}
	if m.leading == nil || request.GetMinEpoch() > m.configuration.getEpoch() {
		return
	}
	candidate, node := joiner{source, request}, decodeNode(request.GetMember().GetNode())
	if m.configuration.getPeer(request.GetMember().GetReplicaId()) != nil {
		m.admit(candidate)
		return
	}
	// Two live processes that claim one node ID must not keep replacing each other.
	isTaken := node.ID == m.host.self.ID || slices.ContainsFunc(m.configuration.peers, func(holder *peer) bool {
		return holder.node.ID == node.ID && holder.node.Address != node.Address && m.host.isResponsive(holder)
	})
	if !isTaken && !m.mayLoseCommits(decodePosition(request.GetLast())) && containsNode(m.assignment.Load().GetVoters(), node.ID) {
		m.leading.joiners[node.ID] = candidate
		m.reconcileMembership()
	}
}

// admit answers a joiner that is in the committed configuration.
func (m *member) admit(admitted joiner) {
	// Within one epoch, applied entries never differ. Across epochs, the joiner
	// verifies a position below this leader's log itself.
	applied := decodePosition(admitted.request.GetApplied())
	last, epoch := decodePosition(admitted.request.GetLast()), m.configuration.getEpoch()
	hasDiverged := applied.Epoch() < epoch && m.lacksEntry(applied)
	mayLoseCommits := last.Epoch() < epoch && m.mayLoseCommits(last)
	mayLoseCopy := hasDiverged && !admitted.request.GetKeepsState() && !m.leading.isEstablished || mayLoseCommits
	replicaID := admitted.request.GetMember().GetReplicaId()
	if mayLoseCopy && !m.isNeededForQuorum(admitted.request.GetMember().GetNode().GetId()) {
		m.leading.deferredIDs[replicaID] = true
		return
	}
	delete(m.leading.deferredIDs, replicaID)
	sendProto(admitted.source, methodAdmission, &replicationpb.Admission{
		GroupId: m.groupID, ReplicaId: replicaID, Membership: m.configuration.membership,
		Applied: admitted.request.GetApplied(), HasDiverged: hasDiverged, MayLoseCommits: mayLoseCommits,
	})
}

func (m *member) handleAdmission(admission *replicationpb.Admission) {
	membership := admission.GetMembership()
	if admission.GetReplicaId() != m.replicaID || m.isRestoring || membership.GetEpoch() < m.getMinEpoch() {
		return
	}
	if membership.GetEpoch() == m.configuration.getEpoch() {
		if membership.GetIndex() > m.configuration.membership.GetIndex() {
			m.startRaft(membership)
		}
		return
	}
	m.applier.mutex.Lock()
	defer m.applier.unlock()
	applied := m.GetAppliedPosition()
	if applied != decodePosition(admission.GetApplied()) {
		return
	}
	if admission.GetMayLoseCommits() {
		if err := m.preserveDirectory(membership.GetEpoch()); err != nil {
			m.host.stopOnError(fmt.Errorf("copy the data directory before epoch %d overwrites it: %w", membership.GetEpoch(), err))
			return
		}
	}
	if admission.GetHasDiverged() && m.groupID == metaGroupID {
		m.logger.Warn("wiping the replica, which applied entries that the new epoch has discarded", "applied", applied, "epoch", membership.GetEpoch())
		if err := m.applier.stateMachine.Wipe(); err != nil {
			m.host.stopOnError(fmt.Errorf("wipe group %d: %w", m.groupID, err))
			return
		}
		m.applier.reload()
		m.log.Reset(0, 0)
		m.forgetCommittedChange()
	}
	m.enterEpoch(membership)
	switch {
	case admission.GetHasDiverged() && m.groupID != metaGroupID:
		m.markDiverged()
	case m.committed.Epoch() < membership.GetEpoch():
		m.relation = stateUnverified
	}
}

// enterEpoch makes the replica a member. The caller holds the applier's mutex.
func (m *member) enterEpoch(membership *replicationpb.Membership) {
	m.adoptClusterID(membership.GetClusterId())
	m.log.PromiseEpoch(membership.GetEpoch())
	m.resumeFromApplied(membership.GetEpoch())
	m.startRaft(membership)
	m.logger.Info("joined the group", "epoch", membership.GetEpoch(), "applied", m.committed)
}
