package protocolmodel

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"
)

// A group of three has one spare store, and is re-formed and repaired while replicas restart, logs are truncated, leaders
// change and one disk is lost. Each epoch has one term, and Raft's messages are atomic steps.
const (
	repairStoreCount = 4
	// No fault happens in the last epoch, so that progress can always have one more re-formation.
	lastRepairEpoch = 4
)

const (
	keepDivergedState ruleSet = 1 << iota
	refuseSnapshotBelowLog
	removeAfterReplacement
	verifyFirstAppend
	snapshotFromEpochStart
	reformForReturnedStores
	chooseCompatibleSource
	allRepairRules = chooseCompatibleSource<<1 - 1
)

// history is a log, as its number of entries in each epoch. The source fixes what precedes an epoch's entries.
type history [lastRepairEpoch + 1]uint8

func (h history) getEpoch() (epoch uint8) {
	for epoch = lastRepairEpoch; epoch > 0 && h[epoch] == 0; epoch-- {
	}
	return epoch
}

func (h history) getLength() (length uint8) {
	for _, count := range h {
		length += count
	}
	return length
}

func (h history) contains(prefix history) bool {
	epoch := prefix.getEpoch()
	return slices.Equal(h[:epoch], prefix[:epoch]) && h[epoch] >= prefix[epoch]
}

func (h history) isBehind(other history) bool {
	return cmp.Or(cmp.Compare(h.getEpoch(), other.getEpoch()), cmp.Compare(h.getLength(), other.getLength())) < 0
}

// repairRole is a store's part in the current epoch.
type repairRole uint8

const (
	roleUnassigned repairRole = iota
	// A store with roleAbsent is a voter that did not promise the epoch or has restarted, so its admission needs a commit.
	roleAbsent
	rolePromised
	roleDiverged
	roleFollower
	roleLeader
)

type repairStore struct {
	// base is the part of log that was truncated, and is the durable state.
	log, applied, base history
	role               repairRole
}

type repairState struct {
	stores [repairStoreCount]repairStore
	// committed is the log that a quorum of the epoch has.
	committed, required              history
	epoch, proposalCount, faultCount uint8
	hasLostDisk                      bool
}

func (s repairState) findLeader() int {
	return slices.IndexFunc(s.stores[:], func(store repairStore) bool { return store.role == roleLeader })
}

func (s repairState) countStores(matches func(repairStore) bool) (count int) {
	for _, store := range s.stores {
		if matches(store) {
			count++
		}
	}
	return count
}

func (s repairState) holdsRequired(store repairStore) bool { return store.log.contains(s.required) }

// canCommit reports whether there is a leader, and a follower that has its log.
func (s repairState) canCommit() bool {
	leader := s.findLeader()
	return leader >= 0 && slices.ContainsFunc(s.stores[:], func(store repairStore) bool {
		return store.role == roleFollower && store.log == s.stores[leader].log && store.log.getEpoch() == s.epoch
	})
}

type repairModel struct {
	rules ruleSet
	// If avoidsCopies is set, the goal is a commit without a snapshot. Otherwise it is three voters with the same log.
	avoidsCopies bool
}

func (repairModel) getInitialState() repairState {
	first := history{1: 1}
	follower := repairStore{log: first, applied: first, base: first, role: roleFollower}
	s := repairState{stores: [repairStoreCount]repairStore{{}, follower, follower, follower}, committed: first, required: first, epoch: 1}
	s.stores[repairStoreCount-1].role = roleLeader
	return s
}

func (m repairModel) listSteps(s repairState, emitUnsorted emitFunc[repairState]) {
	emit := func(next repairState, format string, arguments ...any) {
		slices.SortFunc(next.stores[:], func(a, b repairStore) int {
			return cmp.Or(cmp.Compare(a.role, b.role), slices.Compare(a.log[:], b.log[:]), slices.Compare(a.applied[:], b.applied[:]), slices.Compare(a.base[:], b.base[:]))
		})
		emitUnsorted(next, format, arguments...)
	}
	// The stores of the first epoch may need snapshots once a later one has committed.
	if m.avoidsCopies && s.epoch > 1 && s.canCommit() {
		return
	}
	if s.epoch < lastRepairEpoch && s.faultCount < chooseBound(4, 6) {
		faulty := s
		faulty.faultCount++
		m.listFaults(faulty, emit)
	}
	leader := s.findLeader()
	hasQuorum := leader >= 0 && s.countStores(func(store repairStore) bool { return store.role >= rolePromised }) >= 2
	hasReturnedStore := slices.ContainsFunc(s.stores[:], func(store repairStore) bool { return store.role <= roleAbsent && store.log != history{} })
	waitsForCopy := hasQuorum && !slices.ContainsFunc(s.stores[:], func(store repairStore) bool {
		return (store.role == rolePromised || store.role == roleFollower) && store.log.contains(s.stores[leader].base) && s.stores[leader].log.contains(store.applied)
	})
	if s.epoch < lastRepairEpoch && (!hasQuorum || m.rules.has(reformForReturnedStores) && waitsForCopy && hasReturnedStore) {
		m.formFromAllStores(s, emit)
	}
	if leader >= 0 {
		for i := range s.stores {
			m.listLeaderSteps(s, leader, i, emit)
		}
	}
}

func (m repairModel) listFaults(s repairState, emit emitFunc[repairState]) {
	leader := s.findLeader()
	for i, store := range s.stores {
		next := s
		next.stores[i].base = store.applied
		if store.base != store.applied {
			emit(next, faultPrefix+"truncate a log")
		}
		next.stores[i] = repairStore{log: store.log, applied: store.base, base: store.base, role: min(store.role, roleAbsent)}
		emit(next, faultPrefix+"restart")
		if !s.hasLostDisk {
			next.stores[i], next.hasLostDisk = repairStore{role: next.stores[i].role}, true
			emit(next, faultPrefix+"lose a disk")
		}
		if next := s; s.canCommit() && store.role == roleFollower && store.log == s.stores[leader].log {
			next.stores[i].role, next.stores[leader].role = roleLeader, roleFollower
			emit(next, faultPrefix+"change the leader")
		}
		if s.epoch+1 < lastRepairEpoch && s.holdsRequired(store) {
			m.listPartialFormations(s, i, emit)
		}
	}
}

// listPartialFormations covers every set of stores that meta reaches. Only the avoidance of copies relies on its choice of the source.
func (m repairModel) listPartialFormations(s repairState, source int, emit emitFunc[repairState]) {
	for promised := range uint(1 << repairStoreCount) {
		if m.avoidsCopies && source != m.chooseSource(s, promised) {
			continue
		}
		for unassigned := range repairStoreCount {
			if promised>>source&1 == 1 && promised>>unassigned&1 == 0 && bits.OnesCount(promised) >= 2 {
				emit(s.form(source, unassigned, promised), faultPrefix+"re-form from %d voters that promised", bits.OnesCount(promised))
			}
		}
	}
}

// chooseSource returns the index of a store in promised, or -1.
func (m repairModel) chooseSource(s repairState, promised uint) (source int) {
	source = -1
	for i := range s.stores {
		if promised>>i&1 == 0 {
			s.stores[i] = repairStore{}
		}
	}
	for i, store := range s.stores {
		if s.holdsRequired(store) && (source < 0 || s.stores[source].log.isBehind(store.log)) {
			source = i
		}
	}
	if source < 0 || !m.rules.has(chooseCompatibleSource) {
		return source
	}
	newest, candidate := s.stores[source].log, -1
	for i, store := range s.stores {
		epoch := store.log.getEpoch()
		isLaterEpochApplied := slices.ContainsFunc(s.stores[:], func(other repairStore) bool { return other.applied.getEpoch() > epoch })
		isEligible := s.holdsRequired(store) && epoch < newest.getEpoch() && !newest.contains(store.log) && store.applied.getEpoch() == epoch
		if isEligible && !isLaterEpochApplied && (candidate < 0 || s.stores[candidate].log.isBehind(store.log)) {
			source, candidate = i, i
		}
	}
	return source
}

func (m repairModel) formFromAllStores(s repairState, emit emitFunc[repairState]) {
	const allStores = 1<<repairStoreCount - 1
	source := m.chooseSource(s, allStores)
	areAllHolders := s.countStores(s.holdsRequired) == repairStoreCount
	for unassigned, store := range s.stores {
		if unassigned != source && (areAllHolders || !s.holdsRequired(store)) {
			emit(s.form(source, unassigned, allStores), "re-form from all stores")
		}
	}
}

// form starts the next epoch. promised has one bit for each store.
func (s repairState) form(source, unassigned int, promised uint) repairState {
	s.epoch++
	for i := range s.stores {
		s.stores[i].role = roleAbsent + repairRole(promised>>i&1)
	}
	s.stores[unassigned].role, s.stores[source].role = roleUnassigned, roleLeader
	s.stores[source].log[s.epoch] = 1
	s.committed = history{}
	return s
}

func (m repairModel) listLeaderSteps(s repairState, leaderIndex, i int, emit emitFunc[repairState]) {
	leader, store, next := s.stores[leaderIndex], s.stores[i], s
	hasDiverged := !leader.log.contains(store.applied)
	switch {
	case store.role == roleLeader:
		if s.canCommit() && s.proposalCount < chooseBound(1, 2) && s.epoch < lastRepairEpoch {
			next.stores[i].log[s.epoch]++
			next.proposalCount++
			emit(next, faultPrefix+"propose")
		}
		if next := s; s.committed.contains(s.required) && s.committed.getEpoch() == s.epoch {
			next.required = s.committed
			emit(next, faultPrefix+"commit in meta")
		}
	case store.role == roleUnassigned:
		isHealthy := s.countStores(func(voter repairStore) bool { return voter.role >= roleFollower && voter.log == leader.log }) == 3
		if isHealthy || !m.rules.has(removeAfterReplacement) {
			next.stores[i] = repairStore{}
			emit(next, faultPrefix+"remove a replaced replica")
		}
	case store.role == rolePromised, store.role == roleAbsent && s.canCommit():
		next.stores[i].role = roleFollower
		if hasDiverged && store.applied.getLength() >= leader.base.getLength() {
			next.stores[i].role = roleDiverged
			if !m.rules.has(keepDivergedState) {
				next.stores[i] = repairStore{role: roleFollower}
			}
		}
		emit(next, "admit a replica")
	case store.role == roleAbsent:
	case store.role == roleDiverged, !store.log.contains(leader.base):
		m.sendSnapshot(s, leaderIndex, i, emit)
	case !hasDiverged:
		next.committed, next.stores[leaderIndex].applied = leader.log, leader.log
		next.stores[i].log, next.stores[i].applied = leader.log, leader.log
		emit(next, "append and commit")
	case m.rules.has(verifyFirstAppend):
		next.stores[i].role = roleDiverged
		emit(next, "detect the divergence")
	}
}

func (m repairModel) sendSnapshot(s repairState, leaderIndex, i int, emit emitFunc[repairState]) {
	leader, store := &s.stores[leaderIndex], &s.stores[i]
	description := "install a snapshot"
	if m.avoidsCopies {
		description = faultPrefix + description
	}
	install := func() {
		next, position := s, leader.applied
		next.stores[i] = repairStore{log: position, applied: position, base: position, role: roleFollower}
		isHeld := store.log.contains(position) && position.contains(store.base)
		isCovered := store.base.getEpoch() >= position.getEpoch() && store.base.getLength() >= position.getLength()
		if isHeld {
			next.stores[i].log = store.log
		}
		if isHeld || !isCovered || !m.rules.has(refuseSnapshotBelowLog) {
			emit(next, description)
		}
	}
	install()
	if store.role == roleDiverged && leader.applied.getEpoch() < s.epoch && m.rules.has(snapshotFromEpochStart) {
		leader.applied = leader.log
		leader.applied[s.epoch] = 1
		install()
	}
}

func (repairModel) findViolation(s repairState) string {
	switch holderCount := s.countStores(s.holdsRequired); {
	case holderCount == 0:
		return "no disk holds the required position"
	case holderCount == 1 && !s.hasLostDisk:
		return "one disk holds the required position, although none was lost"
	}
	return ""
}

func (m repairModel) isGoal(s repairState) bool {
	if !m.avoidsCopies {
		return s.canCommit() && s.countStores(func(store repairStore) bool {
			return store.role >= roleFollower && store.log == s.stores[s.findLeader()].log
		}) == 3
	}
	// No copy is needed if two stores have the same log, and nothing outside it has been applied.
	return s.canCommit() || !slices.ContainsFunc(s.stores[:], func(intact repairStore) bool {
		return s.holdsRequired(intact) && s.countStores(func(store repairStore) bool { return store.log == intact.log }) >= 2 &&
			s.countStores(func(store repairStore) bool { return intact.log.contains(store.applied) }) == repairStoreCount
	})
}

// checkRepairRules checks named, with all other rules in force.
func checkRepairRules(t *testing.T, avoidsCopies bool, named []namedRule) {
	t.Parallel()
	checkRules(t, func(rules ruleSet) model[repairState] {
		return repairModel{rules | allRepairRules&^combineRules(named), avoidsCopies}
	}, named)
}

func TestRepairKeepsTwoCopiesAndFinishes(t *testing.T) {
	checkRepairRules(t, false, []namedRule{
		{keepDivergedState, "a diverged replica keeps its state until a snapshot replaces it"},
		{refuseSnapshotBelowLog, "a replica refuses a snapshot that precedes its log"},
		{removeAfterReplacement, "a replaced replica is removed once all voters have the log"},
		{verifyFirstAppend, "a replica verifies its state at the first append of an epoch"},
		{snapshotFromEpochStart, "the snapshot for a diverged replica includes the first entry of the epoch"},
	})
}

func TestReturnedStoresCommitWithoutACopy(t *testing.T) {
	checkRepairRules(t, true, []namedRule{
		{reformForReturnedStores, "a group that waits for a copy is re-formed when a store returns"},
		{chooseCompatibleSource, "an epoch that nobody has applied does not outrank a longer log"},
	})
}
