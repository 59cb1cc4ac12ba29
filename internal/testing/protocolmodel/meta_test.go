package protocolmodel

import (
	"cmp"
	"slices"
)

type metaModel struct {
	rules         ruleSet
	initialState  metaState
	maxEntryCount uint8
	// defersRollback allows only a rollback after which some recovery loses a commit at once.
	defersRollback bool
	// unreachable members take no step.
	unreachable memberSet
}

func (m metaModel) getInitialState() metaState { return m.initialState }

func getSortKey(m metaMember) uint64 {
	return uint64(m.lastEntry)<<56 | uint64(m.promisedEpoch)<<48 | uint64(m.committedConfiguration)<<40 |
		uint64(m.activeConfiguration)<<32 | uint64(m.term)<<24 | uint64(m.role)<<16 | uint64(m.voterIn)
}

func (m metaModel) normalizeState(s metaState) metaState {
	if m.unreachable == 0 {
		slices.SortFunc(s.members[:], func(a, b metaMember) int { return cmp.Compare(getSortKey(a), getSortKey(b)) })
	}
	return s
}

func (m metaModel) listSteps(s metaState, emit emitFunc[metaState]) {
	for index, member := range s.members {
		if m.unreachable.contains(index) {
			continue
		}
		if member.role != followerRole {
			m.listLeaderSteps(s, index, emit)
		} else if member.term != 0 && s.entryCount < m.maxEntryCount {
			m.listElections(s, index, emit)
		}
		if !s.hasRolledBack {
			m.listRollbacks(s, index, emit)
		}
	}
	for responders := memberSet(1); responders <= allMembers && s.entryCount <= m.maxEntryCount; responders++ {
		if responders&m.unreachable == 0 && m.canRecover(&s, responders) {
			m.listRecoveries(s, responders, emit)
		}
	}
}

func (m metaModel) listLeaderSteps(s metaState, leaderIndex int, emit emitFunc[metaState]) {
	leader, name := s.members[leaderIndex], memberSet(1<<leaderIndex)
	voters, hasQuorum := s.getVoters(leader.activeConfiguration), s.hasReplicatedToQuorum(leader, m.unreachable)
	if next := s; hasQuorum {
		if s.containsEntry(leader.lastEntry, s.committedEntry) {
			next.committedEntry = leader.lastEntry
		}
		next.hasLostCommit = !s.containsEntry(next.committedEntry, leader.lastEntry)
		updated, configuration := &next.members[leaderIndex], s.findConfiguration(leader.lastEntry)
		updated.role, updated.committedConfiguration, updated.activeConfiguration = establishedLeaderRole, configuration, configuration
		emit(next, "%v commits entry %d with a majority of %v", name, leader.lastEntry, voters)
	}
	mayChangeVoters := leader.role == establishedLeaderRole && leader.activeConfiguration == s.findConfiguration(leader.lastEntry)
	if next := s; s.entryCount < m.maxEntryCount {
		next.appendEntry(leaderIndex, 0)
		emit(next, "%v appends entry %d, a write", name, next.entryCount)
	}
	for index, follower := range s.members {
		if index == leaderIndex {
			continue
		}
		changed := voters ^ 1<<index
		if next := s; mayChangeVoters && s.entryCount < m.maxEntryCount && (changed.countMembers() >= 3 || !m.rules.has(keepThreeVoters)) {
			next.appendEntry(leaderIndex, changed)
			emit(next, "%v appends entry %d, voters %v", name, next.entryCount, changed)
		}
		epoch := leader.term / metaTermsPerEpoch
		// Admitting a new Raft ID is itself a committed change, so it needs a quorum without that ID.
		isAdmitted := follower.term/metaTermsPerEpoch == epoch || hasQuorum && mayChangeVoters
		if next := s; isAdmitted && !m.unreachable.contains(index) && follower.term <= leader.term && follower.promisedEpoch <= epoch {
			updated := &next.members[index]
			*updated = metaMember{leader.lastEntry, epoch, max(follower.committedConfiguration, leader.committedConfiguration), leader.activeConfiguration, leader.term, followerRole, follower.voterIn}
			if follower.term/metaTermsPerEpoch == epoch {
				updated.activeConfiguration = max(follower.activeConfiguration, leader.activeConfiguration)
			}
			emit(next, "%v replicates to %v", name, memberSet(1<<index))
		}
	}
}

func (m metaModel) listElections(s metaState, candidateIndex int, emit emitFunc[metaState]) {
	candidate := s.members[candidateIndex]
	voters, epoch := s.getVoters(candidate.activeConfiguration), candidate.term/metaTermsPerEpoch
	if s.entries[candidate.lastEntry].term/metaTermsPerEpoch != epoch {
		return
	}
	var eligible memberSet
	for index, member := range s.members {
		if voters.contains(index) && member.term/metaTermsPerEpoch == epoch && !s.isBehind(candidate.lastEntry, member.lastEntry) {
			eligible |= 1 << index
		}
	}
	for quorum := eligible; quorum != 0; quorum = (quorum - 1) & eligible {
		if !quorum.contains(candidateIndex) || quorum.countMembers() != voters.countMembers()/2+1 {
			continue
		}
		next, term := s, uint8(0)
		for index, member := range s.members {
			if quorum.contains(index) {
				term = max(term, member.term+1)
			}
		}
		for index := range s.members {
			if quorum.contains(index) {
				next.members[index].term, next.members[index].role = term, followerRole
			}
		}
		next.members[candidateIndex].role = newLeaderRole
		next.appendEntry(candidateIndex, 0)
		emit(next, "%v elect %v, which appends entry %d", quorum, memberSet(1<<candidateIndex), next.entryCount)
	}
}

// listRollbacks restarts a member with any older log, including an empty one and an overwritten branch.
func (m metaModel) listRollbacks(s metaState, index int, emit emitFunc[metaState]) {
	for entry := range s.entryCount + 1 {
		if next, member := s, s.members[index]; !s.isBehind(member.lastEntry, entry) {
			next.hasRolledBack = true
			if next.restartMember(index, entry); m.defersRollback && !m.canLoseCommit(&next) {
				continue
			}
			emit(next, faultPrefix+"%v restarts with its disk rolled back to entry %d", memberSet(1<<index), entry)
		}
	}
}

func (m metaModel) canLoseCommit(s *metaState) bool {
	for responders := memberSet(1); responders <= allMembers; responders++ {
		if !s.containsEntry(m.findBestEntry(s, responders), s.committedEntry) && m.canRecover(s, responders) {
			return true
		}
	}
	return false
}

// canBeSource reports whether a member is a voter of its last configuration or of the one before. Raft lets
// only a voter lead, and a member whose last change removes it can have the only copy of a commit.
func (m metaModel) canBeSource(s *metaState, index int) bool {
	last := s.findConfiguration(s.members[index].lastEntry)
	previous := s.findConfiguration(s.entries[last].parent)
	return s.getVoters(last).contains(index) || m.rules.has(restoreRemovedSource) && s.getVoters(previous).contains(index)
}

// findBestEntry returns the last entry of the most up-to-date log among the responders that can be a source.
func (m metaModel) findBestEntry(s *metaState, responders memberSet) (bestEntry uint8) {
	for index := range s.members {
		if lastEntry := s.members[index].lastEntry; responders.contains(index) && m.canBeSource(s, index) && s.isBehind(bestEntry, lastEntry) {
			bestEntry = lastEntry
		}
	}
	return bestEntry
}

func (m metaModel) hasRecoveryQuorum(voters, responders memberSet) bool {
	voterCount := voters.countMembers()
	requiredCount := voterCount/2 + 1
	if m.rules.has(requireExtraResponder) && (voterCount != 4 || !m.rules.has(acceptThreeOfFour)) {
		requiredCount = min(requiredCount+1, voterCount)
	}
	return (voters & responders).countMembers() >= requiredCount
}

func (m metaModel) canRecover(s *metaState, responders memberSet) bool {
	newest := uint8(1)
	for index, member := range s.members {
		if !responders.contains(index) || !m.rules.has(useNewestConfiguration) {
			continue
		}
		configuration := s.findConfiguration(member.lastEntry)
		isNewer := s.entries[newest].index < s.entries[configuration].index
		if m.rules.has(orderConfigurationsByTerm) || s.entries[newest].index == s.entries[configuration].index {
			isNewer = s.isBehind(newest, configuration)
		}
		if isNewer {
			newest = configuration
		}
	}
	if !m.hasRecoveryQuorum(s.getVoters(newest), responders) {
		return false
	}
	isKnownCommitted := newest == 1 || !m.rules.has(requirePredecessor)
	for index, member := range s.members {
		isKnownCommitted = isKnownCommitted || responders.contains(index) && member.committedConfiguration == newest
	}
	return isKnownCommitted || m.hasRecoveryQuorum(s.getVoters(s.findConfiguration(s.entries[newest].parent)), responders)
}

// listRecoveries has responders promise the next epoch, and forms it from each most up-to-date one.
func (m metaModel) listRecoveries(s metaState, responders memberSet, emit emitFunc[metaState]) {
	bestEntry, epoch := m.findBestEntry(&s, responders), uint8(0)
	for index, member := range s.members {
		if responders.contains(index) {
			epoch = max(epoch, member.promisedEpoch+1)
		}
	}
	if next := s; !s.containsEntry(bestEntry, s.committedEntry) {
		next.hasLostCommit = true
		emit(next, "%v recover from a log that ends in entry %d", responders, bestEntry)
		return
	}
	for sourceIndex, source := range s.members {
		if !responders.contains(sourceIndex) || !m.canBeSource(&s, sourceIndex) || source.lastEntry != bestEntry || s.entryCount == m.maxEntryCount {
			continue
		}
		next, configuration := s, s.findConfiguration(bestEntry)
		var newVoters memberSet
		if !m.rules.has(keepVotersInRecovery) {
			newVoters = allMembers
		} else if voters := s.getVoters(configuration); !voters.contains(sourceIndex) {
			newVoters = voters | 1<<sourceIndex
		}
		if newVoters != 0 {
			configuration = s.entryCount + 1
		}
		for index, member := range s.members {
			if responders.contains(index) {
				next.members[index] = metaMember{member.lastEntry, epoch, member.committedConfiguration, configuration, epoch * metaTermsPerEpoch, followerRole, member.voterIn}
			}
		}
		next.members[sourceIndex].role = newLeaderRole
		next.appendEntry(sourceIndex, newVoters)
		emit(next, "%v recover; %v appends entry %d, epoch %d with voters %v", responders, memberSet(1<<sourceIndex), next.entryCount, epoch, next.getVoters(configuration))
	}
}

func (m metaModel) findViolation(s metaState) string {
	if s.hasLostCommit {
		return "P5: a committed entry is lost"
	}
	return ""
}
