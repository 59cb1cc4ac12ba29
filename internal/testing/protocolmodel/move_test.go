package protocolmodel

import "testing"

// One key moves up to twice between two groups, so A to B to A is included, while
// two transactions write it and one query reads it. Any step of any move may
// arrive at any later time, as from a paused mover. Writers use any past route.
const moveCount = 2

const (
	freezeSource ruleSet = 1 << iota
	resolveSourceIntents
	refuseOldRoutes
	refuseFinishedMoves
	raiseRequiredAtSwitch
	decideMoveOnce
)

// A writeSet has one bit per transaction.
type writeSet = uint8

type rangeReplica struct {
	versions, intent writeSet
	// frozenBy and lastFinished are move numbers, from 1.
	frozenBy, lastFinished uint8
	minRouteVersion        uint8
}

type move struct {
	source uint8
	// outcome is committed after the switch, and aborted after a cancellation.
	outcome      outcome
	routeVersion uint8
	// copied is the payload on its way to the destination.
	copied                     writeSet
	isRemainder, isTransferred bool
}

type query struct {
	hasBegun     bool
	snapshot     writeSet
	routeVersion uint8
	// oldest is the most outdated replica that may answer.
	oldest rangeReplica
}

type moveState struct {
	// leaders is the state at the end of each log, and required that at its required index.
	leaders, required [groupCount]rangeReplica
	moves             [moveCount + 1]move
	lastMove          uint8
	// routeVersion counts the switches, so the owner alternates with it.
	routeVersion                 uint8
	prepared, committed, aborted writeSet
	query                        query
}

func getOwner(routeVersion uint8) uint8 { return routeVersion % groupCount }

type moveModel struct{ rules ruleSet }

func (moveModel) getInitialState() moveState { return moveState{} }

func (m moveModel) listSteps(s moveState, emit emitFunc[moveState]) {
	owner := getOwner(s.routeVersion)
	if next := s; !s.query.hasBegun {
		next.query = query{hasBegun: true, snapshot: s.committed, routeVersion: s.routeVersion, oldest: s.required[owner]}
		emit(next, "begin the query")
	}
	if next := s; s.lastMove < moveCount && min(s.leaders[0].lastFinished, s.leaders[1].lastFinished) == s.lastMove {
		next.lastMove++
		next.moves[next.lastMove].source, next.required = owner, s.leaders
		emit(next, "begin a move")
	}
	for number := uint8(1); number <= s.lastMove; number++ {
		m.listTransferSteps(s, number, emit)
		m.listDecisionSteps(s, number, emit)
	}
	m.listWriteSteps(s, emit)
}

func (m moveModel) listWriteSteps(s moveState, emit emitFunc[moveState]) {
	// The transactions are alike, so they prepare in order.
	if write := s.prepared + 1; write < 1<<transactionCount {
		for routeVersion := range s.routeVersion + 1 {
			next := s
			if group := &next.leaders[getOwner(routeVersion)]; routeVersion >= group.minRouteVersion && group.intent == 0 && (group.frozenBy == 0 || !m.rules.has(freezeSource)) {
				group.intent, next.prepared = write, s.prepared|write
				emit(next, "prepare")
			}
		}
	}
	for group, leader := range s.leaders {
		switch next := s; {
		case leader.intent == 0:
		case leader.intent&(s.committed|s.aborted) != 0:
			next.leaders[group].versions |= leader.intent & s.committed
			next.leaders[group].intent = 0
			emit(next, "resolve")
		default:
			next.committed, next.required[group] = s.committed|leader.intent, leader
			emit(next, "commit")
			next = s
			next.aborted |= leader.intent
			emit(next, "abort")
		}
	}
}

func (m moveModel) acceptsStep(group rangeReplica, number uint8) bool {
	return number > group.lastFinished || !m.rules.has(refuseFinishedMoves)
}

func (m moveModel) listTransferSteps(s moveState, number uint8, emit emitFunc[moveState]) {
	current := s.moves[number]
	if source := s.leaders[current.source]; m.acceptsStep(source, number) {
		next := s
		next.leaders[current.source].frozenBy = number
		emit(next, "freeze")
		next = s
		next.moves[number].copied = source.versions
		next.moves[number].isRemainder = source.frozenBy == number && (source.intent == 0 || !m.rules.has(resolveSourceIntents))
		emit(next, "read at the source")
	}
	if next, destination := s, 1-current.source; m.acceptsStep(s.leaders[destination], number) {
		next.leaders[destination].versions |= current.copied
		next.moves[number].isTransferred = current.isTransferred || current.isRemainder
		emit(next, "write at the destination")
	}
}

func (m moveModel) listDecisionSteps(s moveState, number uint8, emit emitFunc[moveState]) {
	current := s.moves[number]
	if next := s; current.outcome == undecided {
		next.moves[number].outcome = aborted
		emit(next, "cancel")
	}
	if next := s; current.isTransferred && (current.outcome == undecided || current.outcome == aborted && !m.rules.has(decideMoveOnce)) {
		next.routeVersion++
		next.moves[number].outcome, next.moves[number].routeVersion = committed, next.routeVersion
		if m.rules.has(raiseRequiredAtSwitch) {
			next.required = s.leaders
		}
		emit(next, "switch")
	}
	for group := range uint8(groupCount) {
		next := s
		leader := &next.leaders[group]
		if current.outcome == undecided || !m.acceptsStep(*leader, number) {
			continue
		}
		leader.lastFinished, leader.frozenBy = max(leader.lastFinished, number), 0
		if isOldOwner := current.outcome == committed && group == current.source; isOldOwner || current.outcome == aborted && group != current.source {
			leader.versions = 0
			if isOldOwner && m.rules.has(refuseOldRoutes) {
				leader.minRouteVersion = current.routeVersion
			}
		}
		emit(next, "finish")
	}
}

// findViolation lets the query read on the oldest and on the newest replica of its group.
func (m moveModel) findViolation(s moveState) string {
	for _, replica := range []rangeReplica{s.query.oldest, s.leaders[getOwner(s.query.routeVersion)]} {
		if s.query.routeVersion >= replica.minRouteVersion && s.query.snapshot&^(replica.versions|replica.intent) != 0 {
			return "a replica answers without a write that the snapshot includes"
		}
	}
	return ""
}

func TestMoveProtocol(t *testing.T) {
	t.Parallel()
	checkRules(t, func(rules ruleSet) model[moveState] { return moveModel{rules} }, []namedRule{
		{freezeSource, "the source refuses writes during the remainder"},
		{resolveSourceIntents, "the remainder is copied once the source has no intent"},
		{refuseOldRoutes, "the source refuses old routes after it has deleted the key"},
		{refuseFinishedMoves, "a group refuses steps of a finished move"},
		{raiseRequiredAtSwitch, "the switch raises the required index of the destination"},
		{decideMoveOnce, "switch and cancel are one compare-and-set"},
	})
}
