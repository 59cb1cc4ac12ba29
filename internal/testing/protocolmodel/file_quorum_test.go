package protocolmodel

import "testing"

// Three replicas log one entry that names a file (I22). Processes restart, leaders change, the group
// is re-formed, and one disk is rolled back or emptied. The builder has freed its sorted runs, so
// only replicas have the file. A log is the attachment, if present, followed by one entry per term.
const storeFilesBeforeAppend ruleSet = 1

type quorumReplica struct {
	// term is 0 from a restart until the replica is admitted again (I10).
	term, lastTerm uint8
	isLeader       bool
	// hasApplied with hasFile false means that the file was merged away and the log truncated.
	hasEntry, hasFile, hasApplied bool
}

func (r quorumReplica) hasRows() bool { return r.hasFile || r.hasApplied }

func (r quorumReplica) isBehind(other quorumReplica) bool {
	return r.lastTerm < other.lastTerm || r.lastTerm == other.lastTerm && !r.hasEntry && other.hasEntry
}

type quorumState struct {
	replicas [3]quorumReplica
	// committedTerm is the last term in which a leader committed its log.
	term, committedTerm, faultCount uint8
	isRequired, hasRolledBack       bool
}

type quorumModel struct {
	rules         ruleSet
	maxFaultCount uint8
}

func (m quorumModel) getInitialState() quorumState {
	follower := quorumReplica{term: 1, lastTerm: 1}
	return quorumState{replicas: [3]quorumReplica{{term: 1, lastTerm: 1, isLeader: true, hasFile: true}, follower, follower}, term: 1, committedTerm: 1}
}

func (m quorumModel) listSteps(s quorumState, emit emitFunc[quorumState]) {
	for index := range 3 {
		m.listLocalSteps(s, index, emit)
		for otherIndex := range 3 {
			if index != otherIndex {
				m.listReplicationSteps(s, index, otherIndex, emit)
				m.listLeaderChanges(s, index, otherIndex, emit)
			}
		}
	}
}

func (m quorumModel) listLocalSteps(s quorumState, index int, emit emitFunc[quorumState]) {
	replica := s.replicas[index]
	if next := s; replica.isLeader && s.term == 1 && !replica.hasEntry {
		next.replicas[index].hasEntry, next.committedTerm = true, 0
		emit(next, "R%d appends the entry that names the file", index)
	}
	if next := s; replica.hasApplied && replica.hasFile {
		next.replicas[index].hasFile = false
		emit(next, "R%d merges the file away and truncates its log", index)
	}
	if s.faultCount == m.maxFaultCount {
		return
	}
	s.faultCount++
	if next := s; !replica.hasEntry && replica.hasFile && !replica.isLeader {
		next.replicas[index].hasFile = false
		emit(next, faultPrefix+"the job is cancelled, and R%d deletes the file, which its log does not name", index)
	}
	s.replicas[index].term, s.replicas[index].isLeader = 0, false
	emit(s, faultPrefix+"R%d restarts", index)
	if !s.hasRolledBack {
		s.hasRolledBack, s.replicas[index] = true, quorumReplica{lastTerm: 1}
		emit(s, faultPrefix+"R%d restarts on a disk without the entry and the file", index)
		s.replicas[index].hasEntry = true
		if replica.hasEntry && !m.rules.has(storeFilesBeforeAppend) {
			emit(s, faultPrefix+"R%d restarts on a disk with the entry but without the file", index)
		}
	}
}

func (m quorumModel) listReplicationSteps(s quorumState, index, otherIndex int, emit emitFunc[quorumState]) {
	replica, other := s.replicas[index], s.replicas[otherIndex]
	if next := s; replica.hasFile && !other.hasRows() {
		next.replicas[otherIndex].hasFile = true
		emit(next, "R%d fetches the file from R%d", otherIndex, index)
	}
	// Admission is a membership change, so it needs a leader that can commit with the third replica.
	if !replica.isLeader || other.term == 0 && (s.committedTerm != s.term || s.replicas[3-index-otherIndex].term == 0) {
		return
	}
	isTruncated := replica.hasApplied && !replica.hasFile
	if next := s; isTruncated && !other.hasEntry {
		next.replicas[otherIndex] = quorumReplica{term: s.term, lastTerm: s.term, hasEntry: true, hasApplied: true}
		emit(next, "R%d sends a snapshot to R%d", index, otherIndex)
	} else if !replica.hasEntry || other.hasRows() || !m.rules.has(storeFilesBeforeAppend) {
		follower := &next.replicas[otherIndex]
		follower.term, follower.lastTerm, follower.hasEntry, follower.hasApplied = s.term, s.term, replica.hasEntry, other.hasApplied && replica.hasEntry
		emit(next, "R%d replicates its log to R%d", index, otherIndex)
	}
	hasMatch := other.term == s.term && !other.isBehind(replica)
	if next := s; hasMatch {
		next.committedTerm = s.term
		next.replicas[index].hasApplied = replica.hasEntry && replica.hasRows()
		emit(next, "R%d commits with R%d", index, otherIndex)
		next.isRequired = s.isRequired || next.replicas[index].hasApplied
		emit(next, "R%d commits with R%d, and meta requires the position", index, otherIndex)
	}
	if next := s; hasMatch && replica.hasApplied && other.hasFile {
		next.replicas[otherIndex].hasApplied = true
		emit(next, "R%d applies the entry", otherIndex)
	}
}

// listLeaderChanges makes the replica at index the leader, by election or by re-forming the group.
func (m quorumModel) listLeaderChanges(s quorumState, index, otherIndex int, emit emitFunc[quorumState]) {
	replica, other, thirdIndex := s.replicas[index], s.replicas[otherIndex], 3-index-otherIndex
	voterCount, hasLeader, next, prefix := 0, false, s, ""
	for i, member := range s.replicas {
		hasLeader = hasLeader || member.isLeader
		if member.term != 0 {
			voterCount++
		}
		next.replicas[i].isLeader = i == index
	}
	if hasLeader && voterCount >= 2 {
		next.faultCount, prefix = s.faultCount+1, faultPrefix
		if s.faultCount == m.maxFaultCount {
			return
		}
	}
	next.term++
	next.replicas[index].term, next.replicas[index].lastTerm, next.replicas[otherIndex].term = next.term, next.term, next.term
	if replica.term != 0 && other.term != 0 && !replica.isBehind(other) {
		emit(next, prefix+"R%d is elected with the vote of R%d", index, otherIndex)
	}
	holdsRequired := func(r quorumReplica) bool {
		return !s.isRequired || r.hasEntry
	}
	if voterCount < 2 && holdsRequired(replica) && (!holdsRequired(other) || !replica.isBehind(other)) {
		next.replicas[thirdIndex].term = 0
		emit(next, "meta re-forms the group from R%d with R%d", index, otherIndex)
	}
}

func (m quorumModel) findViolation(s quorumState) string {
	hasRows := false
	for _, replica := range s.replicas {
		hasRows = hasRows || replica.hasRows()
		if s.isRequired && replica.isLeader && !replica.hasEntry {
			return "P5: the leader lacks a required entry"
		}
	}
	if s.isRequired && !hasRows {
		return "P5: no disk has the rows of a required entry"
	}
	return ""
}

// isGoal reports whether all replicas have applied the log of a current leader.
func (m quorumModel) isGoal(s quorumState) bool {
	isHealthy := s.committedTerm == s.term
	for _, replica := range s.replicas {
		isHealthy = isHealthy && replica.term == s.term && replica.lastTerm == s.term && replica.hasApplied == replica.hasEntry
	}
	return isHealthy
}

func TestFileQuorum(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[quorumState] { return quorumModel{rules, chooseBound(3, 5)} }, []namedRule{
		{storeFilesBeforeAppend, "I22 files are durable before the append"},
	})
}
