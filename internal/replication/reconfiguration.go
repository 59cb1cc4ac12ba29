package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

const learnerSilenceTicks = 4 * followerSilenceTicks

// reconcileMembership proposes the next single change toward the assignment. A
// replacement is added as a learner and promoted before the voter that it replaces
// is removed, so a group never has fewer voters than it should.
func (m *member) reconcileMembership() {
	l := m.leading
	assignment := m.assignment.Load()
	membership := m.configuration.membership
	l.needsReconciliation = false
	if !l.isEstablished || l.isChanging || assignment == nil || assignment.GetRecordVersion() < membership.GetRecordVersion() {
		return
	}
	for _, learner := range m.configuration.peers {
		successor, hasJoiner := l.joiners[learner.node.ID]
		isSuperseded := hasJoiner && successor.request.GetMember().GetReplicaId() != learner.replicaID
		// A delayed request can admit an incarnation that has ended. A live one asks again.
		isSilent := m.host.tick.Load()-learner.contactTick.Load() > learnerSilenceTicks
		if learner.isLearner && (isSuperseded || isSilent || !containsNode(assignment.GetVoters(), learner.node.ID)) {
			m.proposeChange(raftpb.ConfChangeRemoveNode, findMember(membership, learner.replicaID))
			return
		}
	}
	for nodeID, candidate := range l.joiners {
		if added := candidate.request.GetMember(); findMember(membership, added.GetReplicaId()) != nil {
			m.admit(candidate)
		} else if containsNode(assignment.GetVoters(), nodeID) {
			m.proposeChange(raftpb.ConfChangeAddLearnerNode, added)
			return
		}
		delete(l.joiners, nodeID)
	}
	if obsolete := findSurplusVoter(membership, assignment.GetVoters(), m.isAvailable); obsolete != nil {
		m.removeVoter(obsolete)
		return
	}
	for _, learner := range m.configuration.peers {
		if learner.isLearner && m.isCaughtUp(learner) {
			m.proposeChange(raftpb.ConfChangeAddNode, &replicationpb.Member{ReplicaId: learner.replicaID, Node: learner.node.encode()})
			return
		}
		// A learner is checked after each acknowledgment, not only at each tick.
		l.needsReconciliation = l.needsReconciliation || learner.isLearner
	}
	if absent := m.findAbsentMetaVoter(); absent != nil {
		m.removeVoter(absent)
	} else if missing := m.findMissingMetaVoter(); missing != nil {
		m.proposeChange(raftpb.ConfChangeAddNode, missing)
	}
}

func (m *member) isAvailable(replicaID uint64) bool {
	other := m.configuration.getPeer(replicaID)
	return other == nil || m.host.isResponsive(other)
}

// findSurplusVoter returns the voter to remove, or nil: an earlier incarnation of
// another voter, or else, if there are too many, one on a node that is not assigned.
func findSurplusVoter(membership *replicationpb.Membership, assigned []*replicationpb.Node, isAvailable func(replicaID uint64) bool) *replicationpb.Member {
	var voters []*replicationpb.Member
	var unassigned *replicationpb.Member
	for _, voter := range membership.GetMembers() {
		if voter.GetIsLearner() {
			continue
		}
		for _, earlier := range voters {
			if earlier.GetNode().GetId() == voter.GetNode().GetId() {
				return earlier
			}
		}
		voters = append(voters, voter)
		if !containsNode(assigned, voter.GetNode().GetId()) && (unassigned == nil || !isAvailable(voter.GetReplicaId())) {
			unassigned = voter
		}
	}
	if len(voters) > len(assigned) {
		return unassigned
	}
	return nil
}

func (m *member) removeVoter(obsolete *replicationpb.Member) {
	if obsolete.GetReplicaId() == m.replicaID {
		m.resignToAnyVoter()
	} else if m.configuration.hasQuorum(obsolete.GetReplicaId(), m.isCaughtUp) {
		m.proposeChange(raftpb.ConfChangeRemoveNode, obsolete)
	}
}

// proposeChange logs one change, together with the membership that results from it.
func (m *member) proposeChange(changeType raftpb.ConfChangeType, subject *replicationpb.Member) {
	next := &replicationpb.Membership{
		Epoch: m.configuration.getEpoch(), RecordVersion: m.assignment.Load().GetRecordVersion(), ClusterId: m.metaRecord.GetClusterId(),
	}
	next.Members = slices.DeleteFunc(slices.Clone(m.configuration.membership.GetMembers()), func(existing *replicationpb.Member) bool {
		return existing.GetReplicaId() == subject.GetReplicaId()
	})
	if changeType != raftpb.ConfChangeRemoveNode {
		next.Members = append(next.Members, subject)
	}
	if m.groupID == metaGroupID {
		next.PreviousVoterNodeIds = listVoterNodeIDs(m.configuration.membership)
		next.RemovedVoters = listRemovedVoters(m.configuration.membership, next)
	}
	change, err := newChange(changeType, subject.GetReplicaId(), next)
	if err == nil {
		// Raft refuses the change during a leadership transfer. The next tick repeats it.
		err = m.node.ProposeConfChange(change)
	}
	m.leading.isChanging = err == nil
	m.markDirty()
}

func newChange(changeType raftpb.ConfChangeType, replicaID uint64, result *replicationpb.Membership) (*raftpb.ConfChangeV2, error) {
	encoded, err := proto.Marshal(result)
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: changeType.Enum(), NodeId: &replicaID}}, Context: encoded}, err
}

// newFirstEntry returns the entry with which the source starts the epoch of membership.
func (m *member) newFirstEntry(membership *replicationpb.Membership) (*raftpb.Entry, error) {
	term, index := getFirstTerm(membership.GetEpoch()), membership.GetIndex()
	if len(membership.GetPreviousVoterNodeIds()) == 0 {
		return logstore.NewEntry(term, index, raftpb.EntryNormal, nil), nil
	}
	change, err := newChange(raftpb.ConfChangeAddNode, m.replicaID, membership)
	if err != nil {
		return nil, err
	}
	data, err := proto.Marshal(change)
	return logstore.NewEntry(term, index, raftpb.EntryConfChangeV2, data), err
}

// decodeChange returns nil for other entries, and for the changes that the
// configuration received at admission includes, among them all of earlier epochs.
func (m *member) decodeChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *replicationpb.Membership) {
	if entry.GetType() != raftpb.EntryConfChangeV2 || entry.GetIndex() <= m.configuration.membership.GetIndex() {
		return nil, nil
	}
	return decodeChangeEntry(entry)
}

func decodeChangeEntry(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *replicationpb.Membership) {
	change, membership := &raftpb.ConfChangeV2{}, &replicationpb.Membership{}
	if err := errors.Join(proto.Unmarshal(entry.GetData(), change), proto.Unmarshal(change.GetContext(), membership)); err != nil {
		panic(storageFailure{fmt.Errorf("decode the configuration change at %v: %w", getEntryPosition(entry), err)})
	}
	membership.Index = entry.GetIndex()
	return change, membership
}

// getMembershipAt returns a membership that includes every change up to applied,
// which readers may have advanced beyond Raft's commit index.
func (m *member) getMembershipAt(applied Position) *replicationpb.Membership {
	entries, err := m.log.ReadBetween(m.committed.Term, m.committed.Index, applied.Term, applied.Index, math.MaxUint64)
	if err != nil {
		panic(storageFailure{err})
	}
	for _, entry := range slices.Backward(entries) {
		if change, membership := m.decodeChange(entry); change != nil {
			return membership
		}
	}
	return m.configuration.membership
}

func (m *member) applyConfigurationChange(entry *raftpb.Entry) {
	if m.groupID == metaGroupID && entry.GetType() == raftpb.EntryConfChangeV2 {
		m.recordCommittedChange(decodeVoterChange(entry))
	}
	change, membership := m.decodeChange(entry)
	if change == nil {
		return
	}
	m.node.ApplyConfChange(change)
	m.configuration = m.host.newConfiguration(membership, m.replicaID, m.configuration)
	m.recordLastVoters()
	if m.leading != nil {
		m.leading.isChanging = false
		m.leading.needsReconciliation = true
		m.sendsEmptyAppends = true
		m.logger.Info("changed the membership", "change", change.GetChanges()[0].GetType(), "member_count", len(membership.GetMembers()))
	}
}
