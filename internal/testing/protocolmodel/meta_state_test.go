package protocolmodel

import (
	"cmp"
	"math/bits"
)

// Meta's five members change their voter set one member at a time, and re-form the group under a
// new epoch at any time. One disk may be rolled back or emptied. As in etcd raft, a change takes
// effect on a member when that member applies it. Every committed entry counts as acknowledged.
const (
	memberCount       = 5
	allMembers        = memberSet(1<<memberCount - 1)
	maxMetaEntryCount = 11
	// A term is epoch*metaTermsPerEpoch + the number of elections in that epoch.
	metaTermsPerEpoch = 16
)

const (
	keepThreeVoters ruleSet = 1 << iota
	requireExtraResponder
	useNewestConfiguration
	requirePredecessor
	keepVotersInRecovery
	orderConfigurationsByTerm
	restoreRemovedSource
	// acceptThreeOfFour lowers the recovery quorum of four voters from four to three. It is unsafe.
	acceptThreeOfFour
)

type memberSet uint8

func (m memberSet) contains(index int) bool { return m>>index&1 != 0 }
func (m memberSet) countMembers() int       { return bits.OnesCount8(uint8(m)) }

func (m memberSet) String() (names string) {
	for index := range memberCount {
		if m.contains(index) {
			names += string(rune('A' + index))
		}
	}
	return names
}

// A metaEntry is a node in the tree of all logs. Entry ID 0 is the empty log, and 1 the first configuration.
type metaEntry struct {
	parent, term, index uint8
	isConfiguration     bool
}

type metaMember struct {
	// These fields are on disk. committedConfiguration is the last configuration entry known to be committed.
	lastEntry, promisedEpoch, committedConfiguration uint8
	// activeConfiguration defines the member's quorums. It is ahead of committedConfiguration only in a new epoch.
	activeConfiguration uint8
	// term is 0 from a restart until a leader admits the member's new Raft ID.
	term uint8
	role memberRole
	// voterIn has bit i set if configuration entry i lists this member. It makes members sortable.
	voterIn uint16
}

type memberRole uint8

const (
	followerRole memberRole = iota
	newLeaderRole
	// establishedLeaderRole is a leader that has committed an entry in its term.
	establishedLeaderRole
)

type metaState struct {
	members                      [memberCount]metaMember
	entries                      [maxMetaEntryCount + 1]metaEntry
	entryCount, committedEntry   uint8
	hasRolledBack, hasLostCommit bool
}

// containsEntry reports whether the log that ends in lastEntry contains entry.
func (s *metaState) containsEntry(lastEntry, entry uint8) bool {
	for lastEntry > entry {
		lastEntry = s.entries[lastEntry].parent
	}
	return lastEntry == entry
}

func (s *metaState) isBehind(a, b uint8) bool {
	return cmp.Or(cmp.Compare(s.entries[a].term, s.entries[b].term), cmp.Compare(s.entries[a].index, s.entries[b].index)) < 0
}

// findConfiguration returns the last configuration entry of the log that ends in entry, or 0.
func (s *metaState) findConfiguration(entry uint8) uint8 {
	for entry != 0 && !s.entries[entry].isConfiguration {
		entry = s.entries[entry].parent
	}
	return entry
}

func (s *metaState) getVoters(configuration uint8) (voters memberSet) {
	for index, member := range s.members {
		voters |= memberSet(member.voterIn >> configuration & 1 << index)
	}
	return voters
}

// appendEntry extends the log of the member at leaderIndex. voters is 0 for an ordinary entry.
func (s *metaState) appendEntry(leaderIndex int, voters memberSet) {
	leader := &s.members[leaderIndex]
	s.entryCount++
	s.entries[s.entryCount] = metaEntry{leader.lastEntry, leader.term, s.entries[leader.lastEntry].index + 1, voters != 0}
	leader.lastEntry = s.entryCount
	for index := range s.members {
		if voters.contains(index) {
			s.members[index].voterIn |= 1 << s.entryCount
		}
	}
}

// hasReplicatedToQuorum reports whether a majority of leader's voters have its whole log in its term.
func (s *metaState) hasReplicatedToQuorum(leader metaMember, unreachable memberSet) bool {
	voters, matchCount := s.getVoters(leader.activeConfiguration), 0
	for index, member := range s.members {
		if (voters &^ unreachable).contains(index) && member.term == leader.term && member.lastEntry == leader.lastEntry {
			matchCount++
		}
	}
	return 2*matchCount > voters.countMembers()
}

// restartMember restarts the member at index with the log that ends in lastEntry.
func (s *metaState) restartMember(index int, lastEntry uint8) {
	member := s.members[index]
	for !s.containsEntry(lastEntry, member.committedConfiguration) {
		member.committedConfiguration = s.findConfiguration(s.entries[member.committedConfiguration].parent)
	}
	s.members[index] = metaMember{
		lastEntry: lastEntry, promisedEpoch: s.entries[lastEntry].term / metaTermsPerEpoch,
		committedConfiguration: member.committedConfiguration, voterIn: member.voterIn,
	}
}

// newHealthyMeta returns five voters with leader A.
func newHealthyMeta() metaState {
	s := metaState{entryCount: 1, committedEntry: 1}
	s.entries[1] = metaEntry{term: metaTermsPerEpoch, index: 1, isConfiguration: true}
	for index := range s.members {
		s.members[index] = metaMember{1, 1, 1, 1, metaTermsPerEpoch, followerRole, 1 << 1}
	}
	s.members[0].role = establishedLeaderRole
	return s
}
