package replication

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// peer is another member of a replica's group.
type peer struct {
	replicaID uint64
	node      Node
	isLearner bool
	// Heartbeats use controlLink, so that they never queue behind entries.
	raftLink, controlLink link
	*peerHealth
}

// peerHealth is what a leader knows of a follower. It outlives configurations.
type peerHealth struct {
	// contactTick is the last tick at which the follower answered.
	contactTick atomic.Int64
	// hasLog is the value of Member.HasLog.
	hasLog atomic.Bool
	// isLeftBehind is true while the follower gets no entries for lack of space.
	isLeftBehind atomic.Bool
	// isDisconnected is true from the loss of the connection until the next answer.
	isDisconnected atomic.Bool
	// hasSlowDisk also stands for the other reasons against a successor: damage, and no contact with meta.
	hasSlowDisk, hasSteadyDisk atomic.Bool
	// hasReportedDisk is false until the first acknowledgment of a period of leadership.
	hasReportedDisk atomic.Bool
	diskLevel       atomic.Uint32
	headroomBytes   atomic.Uint64
	memoryPercent   atomic.Uint32
	isCongested     atomic.Bool
}

// configuration is a replica's immutable view of a Membership. A replica that is
// not admitted has a configuration with a nil membership.
type configuration struct {
	membership *replicationpb.Membership
	// peers excludes the replica itself.
	peers   []*peer
	isVoter bool
}

func (h *Host) newConfiguration(membership *replicationpb.Membership, selfID uint64, previous *configuration) *configuration {
	c := &configuration{membership: membership}
	for _, entry := range membership.GetMembers() {
		if entry.GetReplicaId() == selfID {
			c.isVoter = !entry.GetIsLearner()
			continue
		}
		node := decodeNode(entry.GetNode())
		added := &peer{
			replicaID: entry.GetReplicaId(), node: node, isLearner: entry.GetIsLearner(), peerHealth: &peerHealth{},
			raftLink:    h.network.getLink(node.Address, transport.ClassRaft),
			controlLink: h.network.getLink(node.Address, transport.ClassControl),
		}
		if known := previous.getPeer(added.replicaID); known != nil {
			added.peerHealth = known.peerHealth
		} else {
			added.contactTick.Store(h.tick.Load())
			// A new voter that was no learner can be a placeholder (findMissingMetaVoter), which never answers.
			added.isDisconnected.Store(!added.isLearner && previous.isAdmitted() && previous.getEpoch() == membership.GetEpoch())
			// After a restart on full disks, no write is admitted before the followers have answered.
			added.diskLevel.Store(min(h.getDiskLevel(), diskAtReserve))
		}
		c.peers = append(c.peers, added)
	}
	return c
}

func (c *configuration) isAdmitted() bool { return c.membership != nil }

func (c *configuration) getEpoch() uint32 { return c.membership.GetEpoch() }

func (c *configuration) getPeer(replicaID uint64) *peer {
	for _, candidate := range c.peers {
		if candidate.replicaID == replicaID {
			return candidate
		}
	}
	return nil
}

// includesNodesOf reports whether each peer of other is on the node of a peer of c.
func (c *configuration) includesNodesOf(other *configuration) bool {
	return !slices.ContainsFunc(other.peers, func(required *peer) bool {
		return !slices.ContainsFunc(c.peers, func(candidate *peer) bool { return candidate.node.ID == required.node.ID })
	})
}

// hasQuorum reports whether the replica and the peers that satisfy counts are a
// majority of the voters other than excludedID.
func (c *configuration) hasQuorum(excludedID uint64, counts func(*peer) bool) bool {
	voterCount, agreeCount := 1, 1
	for _, voter := range c.peers {
		if !voter.isLearner && voter.replicaID != excludedID {
			voterCount++
			if counts(voter) {
				agreeCount++
			}
		}
	}
	return c.isVoter && 2*agreeCount > voterCount
}

func (c *configuration) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, entry := range c.membership.GetMembers() {
		if entry.GetIsLearner() {
			state.Learners = append(state.Learners, entry.GetReplicaId())
		} else {
			state.Voters = append(state.Voters, entry.GetReplicaId())
		}
	}
	return state
}

func (h *Host) isResponsive(follower *peer) bool {
	return h.tick.Load()-follower.contactTick.Load() < followerSilenceTicks+h.latencySlackTicks.Load()
}

// isReachable reacts to a dead process at once. A leader does not step down on
// it, since a connection can also close by accident.
func (h *Host) isReachable(follower *peer) bool {
	return h.isResponsive(follower) && !follower.isDisconnected.Load()
}

func containsNode(nodes []*replicationpb.Node, nodeID uint32) bool {
	return slices.ContainsFunc(nodes, func(node *replicationpb.Node) bool { return node.GetId() == nodeID })
}

func findMember(membership *replicationpb.Membership, replicaID uint64) *replicationpb.Member {
	for _, entry := range membership.GetMembers() {
		if entry.GetReplicaId() == replicaID {
			return entry
		}
	}
	return nil
}
