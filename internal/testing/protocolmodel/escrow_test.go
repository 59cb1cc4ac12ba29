package protocolmodel

import "testing"

// Transactions add to one quantity, which must not fall below zero. The leader reserves each running total in memory, may log the
// reservations, and may be lost. It learns decisions in any order, and folds the committed totals into versions. The row can move.
const (
	reserveEveryTotal ruleSet = 1 << iota
	includeOwnTotal
	countPreparedTotals
	prepareWithGrant
	logReservations
	waitWhenUncertain
	sellOutAtSnapshot
	foldInCommitOrder
	drainBeforeMove
)

const escrowTransactionCount = 3

type escrowTransaction struct {
	// totals has the running total after each of statementCount statements. A savepoint precedes each.
	totals         [3]int8
	statementCount uint8
	isFinished     bool
	// The leader has reserved the first reservedCount totals, the log has loggedCount, and the intents have the one at preparedCount.
	reservedCount, loggedCount, preparedCount uint8
	hasLostGrant                              bool
	commitTimestamp                           uint8
	isAborted, isKnown, isResolved            bool
}

type escrowState struct {
	transactions             [escrowTransactionCount]escrowTransaction
	base                     int8
	baseTimestamp, timestamp uint8
	hasLostLeader, hasMoved  bool
	isFalselySoldOut         bool
}

type escrowModel struct {
	rules           ruleSet
	initialQuantity int8
	deltas          [escrowTransactionCount][]int8
}

func (m escrowModel) getInitialState() escrowState { return escrowState{base: m.initialQuantity} }

// getQuantity returns what a reader at timestamp must see.
func (m escrowModel) getQuantity(s escrowState, timestamp uint8) int8 {
	quantity := m.initialQuantity
	for _, t := range s.transactions {
		if t.commitTimestamp != 0 && t.commitTimestamp <= timestamp {
			quantity += t.totals[t.statementCount]
		}
	}
	return quantity
}

// getLeaderRange returns the quantity after the known commits, and the least that the others can leave of it.
func (m escrowModel) getLeaderRange(s escrowState, requesterIndex int) (known, least int8) {
	known = s.base
	for index, t := range s.transactions {
		var extreme int8
		switch {
		case t.isKnown && t.commitTimestamp != 0 && !t.isResolved:
			known += t.totals[t.preparedCount]
		case t.isKnown || index == requesterIndex:
		default:
			extreme = min(0, t.totals[t.reservedCount])
			if m.rules.has(reserveEveryTotal) {
				extreme = min(extreme, t.totals[min(t.reservedCount, 1)])
			}
			if m.rules.has(countPreparedTotals) {
				extreme = min(extreme, t.totals[t.preparedCount])
			}
		}
		least += extreme
	}
	return known, known + least
}

func (m escrowModel) listSteps(s escrowState, emit emitFunc[escrowState]) {
	for index := range s.transactions {
		if t := s.transactions[index]; t.commitTimestamp == 0 && !t.isAborted {
			m.runStatement(s, index, emit)
			m.listGatewaySteps(s, index, emit)
		} else {
			m.listResolutionSteps(s, index, emit)
		}
	}
	m.loseLeader(s, emit)
	m.moveRow(s, emit)
}

func (m escrowModel) runStatement(s escrowState, index int, emit emitFunc[escrowState]) {
	t := &s.transactions[index]
	if t.isFinished || t.hasLostGrant || int(t.statementCount) == len(m.deltas[index]) {
		return
	}
	delta := m.deltas[index][t.statementCount]
	total := t.totals[t.statementCount] + delta
	if m.rules.has(includeOwnTotal) {
		delta = total
	}
	isInStock := m.getQuantity(s, s.timestamp)+total >= 0
	switch known, least := m.getLeaderRange(s, index); {
	case least+delta >= 0:
		t.statementCount++
		t.totals[t.statementCount], t.reservedCount = total, t.statementCount
		emit(s, "transaction %d reserves the total %d", index, total)
	case known+delta >= 0 && m.rules.has(waitWhenUncertain):
	case known+delta < 0 && isInStock && m.rules.has(sellOutAtSnapshot):
		// The statement takes the ordinary lock.
	default:
		t.isFinished, s.isFalselySoldOut = true, isInStock
		emit(s, "transaction %d finds the item sold out", index)
	}
}

func (m escrowModel) listGatewaySteps(s escrowState, index int, emit emitFunc[escrowState]) {
	change := func(description string, isEnabled bool, apply func(*escrowState, *escrowTransaction)) {
		if next := s; isEnabled {
			apply(&next, &next.transactions[index])
			emit(next, "transaction %d "+description, index)
		}
	}
	t := s.transactions[index]
	change("is logged", !t.hasLostGrant && !s.hasLostLeader, func(_ *escrowState, t *escrowTransaction) { t.loggedCount = t.reservedCount })
	change("prepares", !t.hasLostGrant || !m.rules.has(prepareWithGrant), func(_ *escrowState, t *escrowTransaction) { t.preparedCount = t.statementCount })
	change("rolls back its second statement", t.statementCount == 2, func(_ *escrowState, t *escrowTransaction) {
		t.statementCount, t.isFinished = 1, true
		t.reservedCount, t.loggedCount, t.preparedCount = min(t.reservedCount, 1), min(t.loggedCount, 1), t.preparedCount%2
	})
	change("commits", t.preparedCount == t.statementCount && t.statementCount > 0, func(s *escrowState, t *escrowTransaction) {
		s.timestamp++
		t.commitTimestamp = s.timestamp
	})
	change("aborts", true, func(_ *escrowState, t *escrowTransaction) { t.isAborted = true })
}

func (m escrowModel) listResolutionSteps(s escrowState, index int, emit emitFunc[escrowState]) {
	t := &s.transactions[index]
	switch {
	case t.isResolved:
	case t.isAborted:
		*t = escrowTransaction{isAborted: true, isKnown: true, isResolved: true}
		emit(s, "the leader learns the abort of transaction %d", index)
	case !t.isKnown:
		t.isKnown, t.reservedCount = true, 0
		emit(s, "the leader learns the commit of transaction %d", index)
	default:
		for _, other := range s.transactions {
			if m.rules.has(foldInCommitOrder) && !other.isResolved && other.commitTimestamp != 0 && other.commitTimestamp < t.commitTimestamp {
				return
			}
		}
		s.base, s.baseTimestamp = s.base+t.totals[t.preparedCount], t.commitTimestamp
		t.isResolved, t.loggedCount = true, 0
		emit(s, "the leader folds transaction %d", index)
	}
}

func (m escrowModel) loseLeader(s escrowState, emit emitFunc[escrowState]) {
	if s.hasLostLeader {
		return
	}
	s.hasLostLeader = true
	for index := range s.transactions {
		t := &s.transactions[index]
		t.hasLostGrant = t.hasLostGrant || t.loggedCount < t.reservedCount
		t.isKnown, t.reservedCount = t.isResolved, t.loggedCount
		if !m.rules.has(logReservations) {
			t.reservedCount = 0
		}
	}
	emit(s, faultPrefix+"the leader is lost")
}

func (m escrowModel) moveRow(s escrowState, emit emitFunc[escrowState]) {
	for index := range s.transactions {
		if t := &s.transactions[index]; !t.isResolved && t.reservedCount+t.preparedCount > 0 {
			if m.rules.has(drainBeforeMove) || s.hasMoved {
				return
			}
			t.hasLostGrant, t.reservedCount, t.loggedCount, t.preparedCount = true, 0, 0, 0
		}
	}
	s.hasMoved = !m.rules.has(drainBeforeMove)
	emit(s, "the row's versions move to another group")
}

func (m escrowModel) findViolation(s escrowState) string {
	switch {
	case m.getQuantity(s, s.timestamp) < 0:
		return "the item is oversold"
	case s.isFalselySoldOut:
		return "a statement found the item sold out while it was in stock"
	case s.base != m.getQuantity(s, s.baseTimestamp):
		return "a version differs from the sum of the commits up to it"
	}
	return ""
}

func (m escrowModel) isGoal(s escrowState) bool {
	for _, t := range s.transactions {
		if !t.isResolved {
			return false
		}
	}
	return true
}

func TestEscrow(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[escrowState] {
		return escrowModel{rules, 1, [...][]int8{{-1, 1}, {-1, -1}, {1}}}
	}, []namedRule{
		{reserveEveryTotal, "the total at every savepoint stays reserved"},
		{includeOwnTotal, "a condition includes the transaction's earlier updates"},
		{countPreparedTotals, "a prepared update counts without its reservation"},
		{prepareWithGrant, "a prepare needs a valid grant"},
		{logReservations, "a logged grant includes its reservations"},
		{waitWhenUncertain, "a request waits if an abort could admit it"},
		{sellOutAtSnapshot, "a sell-out is decided at the snapshot"},
		{foldInCommitOrder, "updates are folded in commit order"},
		{drainBeforeMove, "a move waits for the folds"},
	})
}
