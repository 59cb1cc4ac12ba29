package replication

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// diskLevel says how full a disk is. Higher is fuller.
type diskLevel = uint32

const (
	diskHasSpace diskLevel = iota
	// A replica with diskAtReserve takes no snapshot, keeps a short log, and leads only if no other can.
	diskAtReserve
	// A replica with diskExhausted gets entries only if its group has no quorum without it, and its backlog fits.
	diskExhausted
)

var errAtReserve = errors.New("the disk is at its reserve")

func (h *Host) getDiskLevel() diskLevel { return h.diskLevel.Load() }

func (h *Host) updateDiskLevel() {
	if h.getDiskUsage == nil {
		return
	}
	usage, level := h.getDiskUsage(), diskHasSpace
	h.headroomBytes.Store(usage.GetHeadroomBytes())
	if usage.IsExhausted() {
		level = diskExhausted
	} else if usage.IsAtReserve() {
		level = diskAtReserve
	}
	if h.reserveTickCount.Add(1); level == diskHasSpace {
		h.reserveTickCount.Store(0)
	}
	h.wasExhausted.Store(level == diskExhausted || level == diskAtReserve && h.wasExhausted.Load())
	if previous := h.diskLevel.Swap(level); level > previous {
		h.diskWarnings.Do(func() {
			slog.Warn(errAtReserve.Error(), "available_bytes", usage.AvailableBytes, "reserve_bytes", usage.GetReserveBytes())
		})
	}
}

// getReportedDiskLevel returns the level for the acknowledgment of a heartbeat. A replica that has fallen behind
// catches up in a burst, so it stays exhausted until the whole reserve is free.
func (r *Replica) getReportedDiskLevel(leaderIndex uint64) diskLevel {
	isBehind := r.processedIndex.Load() < r.lastLeaderIndex.Swap(leaderIndex)
	if isBehind && r.host.wasExhausted.Load() {
		return diskExhausted
	}
	return r.host.getDiskLevel()
}

// AwaitsDiskReports reports whether the leader cannot yet answer IsAtDiskReserve: that depends on a follower that has only just
// fallen silent, or the leader is new and at its own reserve.
func (r *Replica) AwaitsDiskReports() bool {
	if r.hasEveryQuorumAt(diskAtReserve, 0) && !r.IsAtDiskReserve() {
		return true
	}
	current := r.getStatus()
	return r.host.getDiskLevel() != diskHasSpace && current.isRaftLeader() && slices.ContainsFunc(current.configuration.peers, func(voter *peer) bool {
		return !voter.isLearner && !voter.hasReportedDisk.Load() && r.host.isResponsive(voter)
	})
}

// IsAtDiskReserve reports, on a leader, whether every quorum of the group includes a disk at its reserve. Commands
// that add data must then be refused.
func (r *Replica) IsAtDiskReserve() bool { return r.hasEveryQuorumAt(diskAtReserve, lostFollowerTicks) }

// lostFollowerTicks is the silence after which the space of a follower no longer counts. A busy store is silent for less.
const lostFollowerTicks = 25

// exhaustedDeletionShare is the part of the headroom that a group may log in deletions and locks while its disks
// are exhausted. It is small because a disk holds many groups, and writes each key several times.
const exhaustedDeletionShare = 128

// AdmitDeletion reports, on a leader, whether a command of deletions and locks may be logged. They take space until
// they are merged, so they may use only the first half of the reserve, and a fixed allowance beyond it (I24).
func (r *Replica) AdmitDeletion(sizeBytes int) bool {
	if !r.hasEveryQuorumAt(diskExhausted, 0) {
		r.exhaustedDeletionBytes.Store(0)
		return true
	}
	if r.lacksWritableQuorum.Load() {
		return false
	}
	if r.exhaustedDeletionBytes.Add(int64(sizeBytes)) > int64(r.GetHeadroomBytes()/exhaustedDeletionShare) {
		r.exhaustedDeletionBytes.Add(-int64(sizeBytes))
		return false
	}
	return true
}

// hasEveryQuorumAt reports, on a leader, whether every quorum of the group includes a disk at level or above,
// or an unresponsive follower that has been silent for minSilenceTicks.
func (r *Replica) hasEveryQuorumAt(level diskLevel, minSilenceTicks int64) bool {
	current := r.getStatus()
	voterCount := 1
	fullCount := 0
	silentCount := 0
	if r.host.getDiskLevel() >= level {
		fullCount++
	}
	for _, voter := range current.configuration.peers {
		if voter.isLearner {
			continue
		}
		voterCount++
		if !r.host.isResponsive(voter) && r.host.tick.Load()-voter.contactTick.Load() >= minSilenceTicks {
			silentCount++
		} else if voter.diskLevel.Load() >= level {
			fullCount++
		}
	}
	return current.isRaftLeader() && fullCount > 0 && 2*(fullCount+silentCount) >= voterCount
}

// GetHeadroomBytes returns, on a leader, the least diskspace.Usage.GetHeadroomBytes of the group's responsive
// members that keep up, or 0 if it is unknown.
func (r *Replica) GetHeadroomBytes() uint64 {
	leastBytes := r.host.headroomBytes.Load()
	for _, follower := range r.getStatus().configuration.peers {
		if headroomBytes := follower.headroomBytes.Load(); headroomBytes != 0 && r.host.isResponsive(follower) && follower.limitsRate() {
			leastBytes = min(leastBytes, headroomBytes)
		}
	}
	return leastBytes
}

// limitsRate is false for a follower that is too full to keep up. A learner at its reserve counts as such even before
// it refuses a snapshot, since meta replaces it after each refusal.
func (p *peer) limitsRate() bool {
	return p.diskLevel.Load() == diskHasSpace || !p.isLearner && !p.isLeftBehind.Load()
}

// A follower logs at most these parts of its headroom at once and per tick, which is four times a leader's rate.
const appendBurstShare, appendTickShare = 6, 10

// admitAppendBytes reports whether the loop takes message. A follower that catches up could otherwise fill its disk
// before a heartbeat tells the leader. The leader sends again what is dropped.
func (h *Host) admitAppendBytes(replica *Replica, message *raftpb.Message) bool {
	var sizeBytes, backlogBytes uint64
	for _, entry := range message.GetEntries() {
		sizeBytes += uint64(len(entry.GetData()))
		if h.wasExhausted.Load() && entry.GetIndex() <= message.GetCommit() && !replica.log.Holds(entry.GetTerm(), entry.GetIndex()) {
			backlogBytes += uint64(len(entry.GetData()))
		}
	}
	headroomBytes := h.headroomBytes.Load()
	if sizeBytes <= maxInlineApplyBytes || headroomBytes == 0 {
		return true
	}
	// A new leader sends a backlog before it knows the level of the disk.
	if h.recentAppendBytes > headroomBytes/appendBurstShare || backlogBytes > headroomBytes/exhaustedBacklogShare {
		return false
	}
	h.recentAppendBytes += sizeBytes
	return true
}

// maxExhaustedLagCount is the number of entries by which an exhausted follower may trail another before it counts as behind.
const maxExhaustedLagCount = 8

// withholdsEntries reports whether the leader lets follower fall behind, rather than fill its disk and stop its process.
// Of several exhausted followers, the quorum takes those with the longest logs, since catching up fills a disk.
func (m *member) withholdsEntries(follower *peer) bool {
	return follower.diskLevel.Load() == diskExhausted && (m.hasOversizedBacklog(follower) || m.configuration.hasQuorum(raft.None, func(other *peer) bool {
		isPreferred := other.diskLevel.Load() != diskExhausted ||
			m.getMatchIndex(other) >= m.committed.Index && m.getMatchIndex(follower)+maxExhaustedLagCount < m.committed.Index
		return isPreferred && m.canAppend(other)
	}))
}

// exhaustedBacklogShare is the part of its headroom that an exhausted follower may catch up on. An entry is
// written three times: to the log, as an intent and as a version.
const exhaustedBacklogShare = 3

// listOversizedBacklogs returns the exhausted followers that a quorum needs, but whose disks cannot hold the entries
// that they lack. Uncommitted entries count only while a voter is silent, or else every follower could be listed,
// and no DROP could free their space.
func (m *member) listOversizedBacklogs() (replicaIDs []uint64) {
	if m.configuration.hasQuorum(raft.None, func(other *peer) bool {
		return other.diskLevel.Load() != diskExhausted && m.host.isResponsive(other) && !m.needsRefusedSnapshot(other)
	}) {
		return nil
	}
	lastIndex := m.committed.Index
	if slices.ContainsFunc(m.configuration.peers, func(other *peer) bool { return !other.isLearner && !m.host.isResponsive(other) }) {
		_, lastIndex = m.log.GetLast()
	}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		follower := m.configuration.getPeer(id)
		if follower == nil || follower.diskLevel.Load() != diskExhausted {
			return
		}
		// A follower has no match until it has accepted a probe.
		heldIndex := cmp.Or(progress.Match, progress.Next-1)
		if m.log.ExceedsBytes(heldIndex, lastIndex, follower.headroomBytes.Load()/exhaustedBacklogShare) {
			replicaIDs = append(replicaIDs, id)
		}
	})
	return replicaIDs
}

func (m *member) hasOversizedBacklog(follower *peer) bool {
	return m.leading != nil && slices.Contains(m.leading.oversizedBacklogIDs, follower.replicaID)
}

// lacksSpaceToCatchUp reports whether follower can take neither the entries nor the snapshot that it needs.
func (m *member) lacksSpaceToCatchUp(follower *peer) bool {
	return m.hasOversizedBacklog(follower) || m.needsRefusedSnapshot(follower)
}

func (m *member) canAppend(follower *peer) bool {
	return m.host.isResponsive(follower) && !m.lacksSpaceToCatchUp(follower)
}

// staleReplica is a member that cannot catch up for lack of space. All other voters have the log up to copiedIndex.
type staleReplica struct{ replicaID, copiedIndex uint64 }

func (m *member) findStaleReplica() *staleReplica {
	peers := m.configuration.peers
	index := slices.IndexFunc(peers, m.cannotCatchUp)
	if index < 0 {
		return nil
	}
	stale, copiedIndex := peers[index], m.committed.Index
	for _, other := range peers {
		if other.node.ID != stale.node.ID && !other.isLearner {
			copiedIndex = min(copiedIndex, m.getMatchIndex(other))
		}
	}
	if copiedIndex <= m.getMatchIndex(stale) {
		return nil
	}
	return &staleReplica{stale.replicaID, copiedIndex}
}

func (m *member) cannotCatchUp(follower *peer) bool {
	if follower.diskLevel.Load() == diskHasSpace || !m.host.isResponsive(follower) {
		return false
	}
	return m.withholdsEntries(follower) || m.needsRefusedSnapshot(follower)
}

func (m *member) needsRefusedSnapshot(follower *peer) bool {
	firstIndex, _ := m.log.FirstIndex()
	// A diverged follower acknowledges nothing, and needs a snapshot even from a complete log.
	matchIndex := m.getMatchIndex(follower)
	return m.leading.refusingReplicaID == follower.replicaID && (matchIndex == 0 || matchIndex+1 < firstIndex)
}

// cannotAdmitJoiners reports whether a restarted replica waits for a commit that needs a follower whose backlog or snapshot
// does not fit. That follower still answers heartbeats, so only a new epoch helps.
func (m *member) cannotAdmitJoiners() bool {
	if m.groupID == metaGroupID || len(m.leading.joiners) == 0 || !slices.ContainsFunc(m.configuration.peers, m.lacksSpaceToCatchUp) {
		return false
	}
	return !m.configuration.hasQuorum(raft.None, m.canAppend)
}

// minReserveTickCount is how long a leader is at its reserve before it resigns. Equal disks cross their reserves in turn
// with every flush, and each change of leader restarts the writes that wait.
const minReserveTickCount = 25

func (m *member) hasMoreSpace(follower *peer) bool {
	level := m.host.getDiskLevel()
	isLasting := level == diskExhausted || m.host.reserveTickCount.Load() >= minReserveTickCount
	return isLasting && follower.diskLevel.Load() < level && m.canServe(follower)
}

// spaceCheckingReader fails a snapshot stream that does not fit (I24).
type spaceCheckingReader struct {
	io.Reader
	host *Host
}

func (r spaceCheckingReader) Read(buffer []byte) (int, error) {
	if r.host.getDiskLevel() != diskHasSpace {
		return 0, errAtReserve
	}
	return r.Reader.Read(buffer)
}
