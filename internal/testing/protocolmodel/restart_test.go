package protocolmodel

import (
	"cmp"
	"slices"
	"testing"
)

// A group of three starts in epoch 1 and may be re-formed once. Replicas restart
// at any time, and one disk may be rolled back. Raft's messages are atomic steps.
const (
	replicaCount  = 3
	maxEntryCount = 3
	maxEpoch      = 2
	// A term is epoch*termsPerEpoch + election. Election 0 is the entry that forms the epoch.
	termsPerEpoch = 3
)

const (
	catchUpBeforeVoting ruleSet = 1 << iota
	formFromRequiredPosition
	readRequiredAfterEpochRecord
	refuseOldEpoch
	campaignWithEpochEntry
	wipeDivergedState
)

// entries lists the terms of a log's entries, which identify them.
type entries struct {
	length uint8
	terms  [maxEntryCount]uint8
}

func (e entries) getPrefix(length uint8) entries {
	e.length = min(e.length, length)
	clear(e.terms[e.length:])
	return e
}

func (e entries) extend(term uint8) entries {
	e.terms[e.length] = term
	e.length++
	return e
}

func (e entries) getLastTerm() uint8 { return slices.Max(e.terms[:]) }

func (e entries) contains(prefix entries) bool { return e.getPrefix(prefix.length) == prefix }

func (e entries) isBehind(other entries) bool {
	return cmp.Or(cmp.Compare(e.getLastTerm(), other.getLastTerm()), cmp.Compare(e.length, other.length)) < 0
}

type replica struct {
	log, applied entries
	// term is 0 while the replica is not a voter.
	term     uint8
	isLeader bool
}

func (r replica) getEpoch() uint8 { return r.term / termsPerEpoch }

type restartState struct {
	// replicas is sorted, since states that differ only in their order are equivalent.
	replicas [replicaCount]replica
	// prepared is the log up to an acknowledged prepare, and required that up to the last commit.
	prepared, required entries
	// requiredAtEpochRecord is what the coordinator has read.
	requiredAtEpochRecord             entries
	epoch                             uint8
	isFormed, hasLostDisk, hasLostLog bool
}

func compareReplicas(a, b replica) int {
	return cmp.Or(slices.Compare(a.log.terms[:], b.log.terms[:]), slices.Compare(a.applied.terms[:], b.applied.terms[:]), cmp.Compare(a.term, b.term))
}

type restartModel struct{ rules ruleSet }

func (restartModel) getInitialState() restartState {
	const firstTerm = termsPerEpoch + 1
	return restartState{epoch: 1, isFormed: true, replicas: [replicaCount]replica{{term: firstTerm}, {term: firstTerm}, {term: firstTerm, isLeader: true}}}
}

func (m restartModel) listSteps(s restartState, emitUnsorted emitFunc[restartState]) {
	emit := func(next restartState, format string, arguments ...any) {
		slices.SortFunc(next.replicas[:], compareReplicas)
		emitUnsorted(next, format, arguments...)
	}
	m.listMetaSteps(s, emit)
	for i := range replicaCount {
		m.listLocalSteps(s, i, emit)
		for j := range replicaCount {
			if i != j {
				m.listPairSteps(s, i, j, emit)
			}
		}
	}
}

func (m restartModel) listMetaSteps(s restartState, emit emitFunc[restartState]) {
	if next := s; s.prepared.getLastTerm()/termsPerEpoch >= s.epoch || !m.rules.has(refuseOldEpoch) {
		if s.required.isBehind(s.prepared) {
			next.required = s.prepared
		}
		next.hasLostLog = !next.required.contains(s.required) || !next.required.contains(s.prepared)
		next.prepared = entries{}
		emit(next, "commit in meta")
	}
	if next := s; s.epoch < maxEpoch {
		next.epoch, next.isFormed = s.epoch+1, false
		if m.rules.has(readRequiredAfterEpochRecord) {
			next.requiredAtEpochRecord = s.required
		}
		emit(next, "record the epoch")
	}
}

func (m restartModel) listLocalSteps(s restartState, i int, emit emitFunc[restartState]) {
	current := s.replicas[i]
	if next := s; current.isLeader && current.log.length < maxEntryCount {
		next.replicas[i].log = current.log.extend(current.term)
		emit(next, "propose")
	}
	next := s
	next.replicas[i].isLeader = false
	if m.rules.has(catchUpBeforeVoting) {
		next.replicas[i].term = 0
	}
	emit(next, "restart")
	for length := uint8(0); !s.hasLostDisk && length < current.log.length; length++ {
		next.hasLostDisk = true
		next.replicas[i].log, next.replicas[i].applied = current.log.getPrefix(length), current.applied.getPrefix(length)
		emit(next, "restart from an old disk")
	}
}

// listPairSteps lists what replica i can do with replica j, the two being a quorum.
func (m restartModel) listPairSteps(s restartState, i, j int, emit emitFunc[restartState]) {
	actor, other := s.replicas[i], s.replicas[j]
	holdsRequired := func(r replica) bool {
		return r.log.contains(s.requiredAtEpochRecord) || !m.rules.has(formFromRequiredPosition)
	}
	isBestSource := holdsRequired(actor) && (!holdsRequired(other) || !actor.log.isBehind(other.log))
	if next, term := s, s.epoch*termsPerEpoch; !s.isFormed && isBestSource && actor.log.length < maxEntryCount {
		next.isFormed = true
		next.replicas[i] = replica{log: actor.log.extend(term), applied: actor.applied, term: term}
		next.replicas[j].term, next.replicas[j].isLeader = term, false
		emit(next, "form from two replicas")
		third := &next.replicas[replicaCount-i-j]
		third.term, third.isLeader = term, false
		emit(next, "form from three replicas")
	}
	if actor.term == 0 || actor.getEpoch() != other.getEpoch() || other.term > actor.term {
		return
	}
	mayCampaign := actor.log.getLastTerm()/termsPerEpoch == actor.getEpoch() || !m.rules.has(campaignWithEpochEntry)
	if next, term := s, actor.term+1; mayCampaign && !actor.log.isBehind(other.log) && term%termsPerEpoch != 0 {
		next.replicas[i].term, next.replicas[i].isLeader = term, true
		next.replicas[j].term, next.replicas[j].isLeader = term, false
		emit(next, "elect")
	}
	if next := s; actor.isLeader && actor.log.getLastTerm() == actor.term {
		next.replicas[i], next.replicas[j] = m.catchUp(actor, actor), m.catchUp(other, actor)
		next.replicas[i].isLeader = true
		emit(next, "commit in the group")
		next.prepared = actor.log
		emit(next, "acknowledge a prepare")
		if third := &next.replicas[replicaCount-i-j]; third.getEpoch() < actor.getEpoch() {
			*third = m.catchUp(*third, actor)
			emit(next, "admit a replica")
		}
	}
}

// catchUp returns follower once it has applied the log of leader.
func (m restartModel) catchUp(follower, leader replica) replica {
	applied := leader.log
	// State is only ever wiped on entering an epoch.
	if !m.rules.has(wipeDivergedState) || follower.applied.getLastTerm()/termsPerEpoch == leader.getEpoch() {
		copy(applied.terms[:], follower.applied.terms[:min(follower.applied.length, applied.length)])
	}
	return replica{log: leader.log, applied: applied, term: leader.term}
}

func (m restartModel) findViolation(s restartState) string {
	if s.hasLostLog {
		return "two commits lie in conflicting logs"
	}
	for _, r := range s.replicas {
		// The replica's test of I3 sees only positions.
		if r.applied.length >= s.required.length && r.applied.getLastTerm() >= s.required.getLastTerm() && !r.applied.contains(s.required) {
			return "a replica answers without a committed entry"
		}
	}
	if !slices.ContainsFunc(s.replicas[:], func(r replica) bool { return r.log.contains(s.required) }) {
		return "no disk holds a committed entry"
	}
	return ""
}

func TestRestartProtocol(t *testing.T) {
	t.Parallel()
	checkRules(t, func(rules ruleSet) model[restartState] { return restartModel{rules} }, []namedRule{
		{catchUpBeforeVoting, "a restarted replica catches up before it votes"},
		{formFromRequiredPosition, "the source holds the required position"},
		{readRequiredAfterEpochRecord, "the required position is read after the epoch is recorded"},
		{refuseOldEpoch, "meta refuses positions of an old epoch"},
		{campaignWithEpochEntry, "only a replica with an entry of the epoch campaigns"},
		{wipeDivergedState, "a replica that applied discarded entries is wiped"},
	})
}
