package replication

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// A restarted member needs a quorum of the others to rejoin (I10). With two of five members down, it
// would find none. So meta's leader removes silent members from the voters until they return.
const (
	minMetaVoterCount = 3
	// minAbsentCount keeps the voters unchanged while only one member is down.
	minAbsentCount = 2
	absenceTicks   = 20
	// derivedIDBitCount leaves 42 random bits of a Raft ID to identify its process.
	derivedIDBitCount = 20
)

// listVoterNodeIDs returns the ascending IDs of the nodes that have a voter in membership.
func listVoterNodeIDs(membership *replicationpb.Membership) []uint32 {
	var nodeIDs []uint32
	for _, entry := range membership.GetMembers() {
		if !entry.GetIsLearner() {
			nodeIDs = append(nodeIDs, entry.GetNode().GetId())
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// listRemovedVoters returns the RemovedVoters of next, which follows previous.
func listRemovedVoters(previous, next *replicationpb.Membership) []*replicationpb.Member {
	return slices.DeleteFunc(slices.Concat(previous.GetRemovedVoters(), previous.GetMembers()), func(entry *replicationpb.Member) bool {
		return entry.GetIsLearner() || slices.Contains(listVoterNodeIDs(next), entry.GetNode().GetId())
	})
}

// recordLastVoters keeps the Raft IDs of the configuration beyond a power loss, for the members that miss the next epoch.
func (m *member) recordLastVoters() {
	membership := m.configuration.membership
	if m.groupID != metaGroupID || membership == nil {
		return
	}
	voters := map[uint32]*replicationpb.Member{}
	for _, entry := range slices.Concat(m.metaRecord.GetLastVoters(), membership.GetRemovedVoters(), membership.GetMembers()) {
		if !entry.GetIsLearner() {
			voters[entry.GetNode().GetId()] = entry
		}
	}
	record := &replicationpb.MetaRecord{ClusterId: m.metaRecord.GetClusterId(), CommittedChange: m.metaRecord.GetCommittedChange()}
	for _, nodeID := range slices.Sorted(maps.Keys(voters)) {
		record.LastVoters = append(record.LastVoters, voters[nodeID])
	}
	if !proto.Equal(record, m.metaRecord) {
		m.saveMetaRecord(record)
	}
}

// newAbsentVoter returns a voter for a node that does not answer. It has the node's ID in lastVoters, which only one process can
// take. Otherwise its ID belongs to no process, and is replaced when the node returns.
func newAbsentVoter(node Node, lastVoters []*replicationpb.Member) *replicationpb.Member {
	if i := slices.IndexFunc(lastVoters, func(voter *replicationpb.Member) bool { return decodeNode(voter.GetNode()) == node }); i >= 0 {
		return lastVoters[i]
	}
	return &replicationpb.Member{ReplicaId: newReplicaID(), Node: node.encode()}
}

// deriveVoters returns the voters that members have in a new epoch while they are absent. Old copies can form an epoch again, and
// a member of the original must not pass for their voter. So each formation changes the last derivedIDBitCount bits of the IDs in
// lastVoters, and omits those at other addresses.
func deriveVoters(lastVoters []*replicationpb.Member, members []Node) (derived []*replicationpb.Member) {
	for _, voter := range lastVoters {
		if slices.Contains(members, decodeNode(voter.GetNode())) {
			derived = append(derived, &replicationpb.Member{ReplicaId: voter.GetReplicaId() ^ (1 + rand.Uint64N(1<<derivedIDBitCount-1)), Node: voter.GetNode()})
		}
	}
	return derived
}

func isDerivedID(replicaID, originalID uint64) bool {
	return (replicaID^originalID)>>derivedIDBitCount == 0
}

// promiseMissedEpoch takes the ID to which a message of a later epoch is addressed, if that epoch has derived it from the member's
// own. The ID has done nothing there, so the member is like any voter that has promised the epoch and then received no message.
func (m *member) promiseMissedEpoch(replicaID, term uint64) {
	if m.groupID == metaGroupID && isDerivedID(replicaID, m.replicaID) && !m.isStopped && !m.isRestoring && getEpoch(term) > m.getMinEpoch() {
		m.log.PromiseEpoch(getEpoch(term))
		if err := m.host.syncLogs(); err != nil {
			panic(storageFailure{err})
		}
		m.restartWithID(replicaID)
	}
}

// findAbsentMetaVoter returns the next voter that meta's leader removes, or nil.
func (m *member) findAbsentMetaVoter() *replicationpb.Member {
	membership := m.configuration.membership
	if m.groupID != metaGroupID || len(listVoterNodeIDs(membership)) <= minMetaVoterCount {
		return nil
	}
	isPresent := map[uint32]bool{m.host.self.ID: true}
	for _, other := range m.configuration.peers {
		if m.host.tick.Load()-other.contactTick.Load() < absenceTicks+m.host.latencySlackTicks.Load() {
			isPresent[other.node.ID] = true
		}
	}
	if len(m.assignment.Load().GetVoters())-len(isPresent) < minAbsentCount {
		return nil
	}
	for _, other := range m.configuration.peers {
		if !other.isLearner && !isPresent[other.node.ID] {
			return findMember(membership, other.replicaID)
		}
	}
	return nil
}

// findMissingMetaVoter returns a placeholder for the only member that is not a voter, or nil. Four voters would all be
// needed for a recovery, but five need any four.
func (m *member) findMissingMetaVoter() *replicationpb.Member {
	assigned, peers := m.assignment.Load().GetVoters(), m.configuration.peers
	if m.groupID != metaGroupID || len(peers)+1 <= minMetaVoterCount || len(listVoterNodeIDs(m.configuration.membership)) != len(assigned)-1 ||
		slices.ContainsFunc(peers, func(other *peer) bool { return other.isLearner || !m.isCaughtUp(other) }) {
		return nil
	}
	if removed := m.configuration.membership.GetRemovedVoters(); len(removed) > 0 {
		return removed[0]
	}
	for _, node := range assigned {
		if !slices.Contains(listVoterNodeIDs(m.configuration.membership), node.GetId()) {
			return newAbsentVoter(decodeNode(node), m.metaRecord.GetLastVoters())
		}
	}
	return nil
}

func decodeVoterChange(entry *raftpb.Entry) *replicationpb.VoterChange {
	_, membership := decodeChangeEntry(entry)
	change := &replicationpb.VoterChange{
		Position: getEntryPosition(entry).encode(), NodeIds: listVoterNodeIDs(membership), PreviousNodeIds: membership.GetPreviousVoterNodeIds(),
	}
	for _, voter := range membership.GetMembers() {
		if !voter.GetIsLearner() {
			change.ReplicaIds = append(change.ReplicaIds, voter.GetReplicaId())
		}
	}
	return change
}

func isOlderChange(change, other *replicationpb.VoterChange) bool {
	return decodePosition(change.GetPosition()).Less(decodePosition(other.GetPosition()))
}

// recordCommittedChange makes change durable before it is applied, since a checkpoint can replace its entry
// from then on. It accepts nil.
func (m *member) recordCommittedChange(change *replicationpb.VoterChange) {
	if !isOlderChange(m.metaRecord.GetCommittedChange(), change) {
		return
	}
	m.saveMetaRecord(&replicationpb.MetaRecord{ClusterId: m.metaRecord.GetClusterId(), CommittedChange: change, LastVoters: m.metaRecord.GetLastVoters()})
	if err := m.host.syncLogs(); err != nil {
		panic(storageFailure{err})
	}
}

// forgetCommittedChange accompanies the wiping of the log.
func (m *member) forgetCommittedChange() {
	if m.groupID == metaGroupID {
		m.saveMetaRecord(&replicationpb.MetaRecord{ClusterId: m.metaRecord.GetClusterId()})
	}
}

// findLastChange returns nil if the voters have never changed, and for a store group whose last change has left the log.
func (m *member) findLastChange() *replicationpb.VoterChange {
	entry, committed := m.readLastChange(math.MaxUint64), m.metaRecord.GetCommittedChange()
	if entry != nil && decodePosition(committed.GetPosition()).Less(getEntryPosition(entry)) {
		return decodeVoterChange(entry)
	}
	return committed
}

// readLastChange returns the last configuration change in the log below endIndex, or nil.
func (m *member) readLastChange(endIndex uint64) *raftpb.Entry {
	entry, err := m.log.ReadLastChange(endIndex)
	if err != nil {
		panic(storageFailure{err})
	}
	return entry
}
