package replication

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	minCampaignIntervalTicks = 3
	maxCampaignIntervalTicks = 12
)

// election holds the timers of a replica that is not the leader. They replace
// Raft's own, because heartbeats do not pass through Raft.
type election struct {
	// failedCount counts the campaigns since the last contact with a leader.
	failedCount                    int64
	campaignTick, nextCampaignTick int64
	nextJoinTick                   int64
	lastLeaderID                   uint64
	// stepDownTerm is the term whose leader has stepped down since the last tick, or 0.
	stepDownTerm uint64
}

func (m *member) getLeaderSilenceTicks() int64 {
	return m.host.tick.Load() - m.leaderContactTick.Load() - m.host.latencySlackTicks.Load()
}

func (m *member) handleTick() {
	// A reader that lost the race for the applier's mutex may have missed its notification.
	m.applier.notifyReaders()
	m.reviewLoggedFiles()
	m.handleDamage()
	m.recordSlowLeader()
	if m.leading != nil {
		m.handleLeaderTick()
		return
	}
	// The leader's last heartbeat or append may have arrived after its notice.
	m.followStepDown()
	m.election.stepDownTerm = 0
	silence := m.getLeaderSilenceTicks()
	if m.configuration.isAdmitted() && silence < electionTimeoutTicks {
		m.election.failedCount = 0
		return
	}
	m.broadcastJoin()
	if m.canCampaign() && silence >= electionTimeoutTicks+m.getCampaignRank() && m.host.tick.Load() >= m.election.nextCampaignTick {
		m.campaign()
	} else if silence >= 2*electionTimeoutTicks {
		m.forgetLeader()
	}
}

// getCampaignRank counts the voters that campaign before this one, a tick apart,
// so that the first attempt does not split the vote.
func (m *member) getCampaignRank() (rank int64) {
	for _, voter := range m.configuration.peers {
		if !voter.isLearner && voter.replicaID != m.election.lastLeaderID && voter.replicaID < m.replicaID {
			rank++
		}
	}
	return rank
}

// canCampaign requires an entry of the current epoch. A log without one may lack
// entries that the epoch took from its source (I11).
func (m *member) canCampaign() bool {
	return m.configuration.isVoter && !m.isRestoring && !m.applier.isHalted() && !m.host.isDraining.Load() &&
		getLastPosition(m.log).Epoch() == m.configuration.getEpoch()
}

func (m *member) campaign() {
	m.postponeCampaign()
	m.election.failedCount++
	m.election.campaignTick = m.host.tick.Load()
	_ = m.node.Campaign() // It has no failure of its own.
	m.markDirty()
}

// postponeCampaign gives an election time to finish, more after each failure.
func (m *member) postponeCampaign() {
	interval := min(minCampaignIntervalTicks+m.election.failedCount, maxCampaignIntervalTicks)
	m.election.nextCampaignTick = m.host.tick.Load() + interval + rand.Int64N(interval)
}

// screenVoteRequest reports whether Raft should see request. It lifts Raft's
// refusal to vote if the leader is silent, and keeps the replica from competing.
func (m *member) screenVoteRequest(request *raftpb.Message) bool {
	if m.getLeaderSilenceTicks() >= leaderSilenceTicks {
		m.forgetLeader()
	}
	candidateLast, ownLast := Position{Term: request.GetLogTerm(), Index: request.GetIndex()}, getLastPosition(m.log)
	tick := m.host.tick.Load()
	switch {
	case request.GetType() == raftpb.MsgVote:
		m.postponeCampaign()
	case candidateLast == ownLast && request.GetFrom() > m.replicaID && m.election.failedCount > 0 && tick <= m.election.campaignTick+1:
		// Two pre-votes have crossed. If both succeeded, the vote would be split.
		return false
	case !candidateLast.Less(ownLast):
		m.election.nextCampaignTick = max(m.election.nextCampaignTick, tick+2)
	}
	return true
}

// handleLeaderDisconnect skips the election timeout, since a closed connection
// usually means that the process has died. If it is alive, the pre-vote fails.
func (m *member) handleLeaderDisconnect(nodeID uint32) {
	if m.leading == nil && m.getStatus().leader.ID == nodeID {
		m.leaderContactTick.Store(m.host.tick.Load() - electionTimeoutTicks - m.host.latencySlackTicks.Load())
		m.forgetLeader()
		// At the next tick, the second voter would campaign too.
		if m.canCampaign() && m.getCampaignRank() == 0 {
			m.campaign()
		}
	}
}

func (m *member) followStepDown() {
	if m.election.stepDownTerm == m.term && m.leaderID != raft.None {
		m.handleLeaderDisconnect(m.getStatus().leader.ID)
	}
}

func (m *member) forgetLeader() {
	if m.leaderID != raft.None {
		_ = m.node.ForgetLeader() // It has no failure of its own, and no effect on a leader.
		m.markDirty()
	}
}
