package protocolmodel

import (
	"fmt"
	"testing"
)

// Two READ COMMITTED sessions each lock, in key order, and increment the rows that match a predicate.
// The two rows are in different groups. Other transactions update unlocked rows, and may change
// whether they match. PostgreSQL runs SELECT ... ORDER BY key FOR UPDATE without a deadlock.
const (
	restartAfterConflict ruleSet = 1 << iota
	undoWrites
	keepLocks
	lockConflictingKey
	restartDeadlockVictim
	// lockInKeyOrder is an insufficient repair for the deadlock.
	lockInKeyOrder
)

const restartRowCount = 2

type statementRow struct{ isSelected, isStale, isPrepared, isLocked, hasWrite bool }

type statementSession struct {
	rows                [restartRowCount]statementRow
	restartCount        uint8
	hasSnapshot, isDone bool
}

type statementState struct {
	// Session 0 is the older one.
	sessions                     [2]statementSession
	matches                      [restartRowCount]bool
	hasLostUpdate, hasExtraWrite bool
}

func (s *statementState) commitRow(rowIndex int) {
	for index := range s.sessions {
		row := &s.sessions[index].rows[rowIndex]
		row.isStale = row.isSelected
	}
}

type statementModel struct{ rules ruleSet }

func (m statementModel) getInitialState() statementState {
	return statementState{matches: [restartRowCount]bool{true, true}}
}

// listRequestedRows returns the indexes of the rows that session's outstanding prepares name.
func (m statementModel) listRequestedRows(session statementSession) (rowIndexes []int) {
	for rowIndex, row := range session.rows {
		if row.isSelected && !row.isPrepared && (len(rowIndexes) == 0 || !m.rules.has(lockInKeyOrder)) {
			rowIndexes = append(rowIndexes, rowIndex)
		}
	}
	return rowIndexes
}

func (m statementModel) listSteps(s statementState, emit emitFunc[statementState]) {
	var isWaiting [2]bool
	for index, session := range s.sessions {
		for _, rowIndex := range m.listRequestedRows(session) {
			if s.sessions[1-index].rows[rowIndex].isLocked {
				isWaiting[index] = true
			} else {
				m.emitPrepare(s, index, rowIndex, emit)
			}
		}
		m.listStatementSteps(s, index, emit)
	}
	if next := s; isWaiting[0] && isWaiting[1] && m.rules.has(restartDeadlockVictim) {
		next.sessions[1] = statementSession{}
		emit(next, "T1, the deadlock victim, releases its statement's locks and restarts")
	}
	for rowIndex := range restartRowCount {
		if next := s; !s.sessions[0].rows[rowIndex].isLocked && !s.sessions[1].rows[rowIndex].isLocked {
			next.commitRow(rowIndex)
			emit(next, "another transaction updates row %d", rowIndex)
			next.matches[rowIndex] = !s.matches[rowIndex]
			emit(next, "another transaction updates row %d to matches = %t", rowIndex, next.matches[rowIndex])
		}
		next := s
		next.matches[rowIndex] = !s.matches[rowIndex]
		emit(next, "a change in a joined table sets matches = %t for row %d", next.matches[rowIndex], rowIndex)
	}
}

func (m statementModel) listStatementSteps(s statementState, index int, emit emitFunc[statementState]) {
	switch session := &s.sessions[index]; {
	case session.isDone:
	case !session.hasSnapshot:
		for rowIndex, matches := range s.matches {
			session.rows[rowIndex].isSelected = matches
		}
		session.hasSnapshot = true
		emit(s, "T%d takes a snapshot", index)
	case len(m.listRequestedRows(*session)) == 0:
		for rowIndex, row := range session.rows {
			if row.hasWrite {
				s.hasLostUpdate, s.hasExtraWrite = s.hasLostUpdate || row.isStale, s.hasExtraWrite || !row.isSelected
				s.commitRow(rowIndex)
			}
		}
		*session = statementSession{isDone: true}
		emit(s, "T%d commits", index)
	}
}

func (m statementModel) emitPrepare(s statementState, index, rowIndex int, emit emitFunc[statementState]) {
	session := &s.sessions[index]
	row := &session.rows[rowIndex]
	if !row.isStale || !m.rules.has(restartAfterConflict) {
		row.isPrepared, row.isLocked, row.hasWrite = true, true, true
		emit(s, "T%d prepares row %d", index, rowIndex)
		return
	}
	row.isLocked = m.rules.has(lockConflictingKey)
	for i, previous := range session.rows {
		isLocked := previous.isLocked && m.rules.has(keepLocks)
		session.rows[i] = statementRow{isLocked: isLocked, hasWrite: isLocked && previous.hasWrite && !m.rules.has(undoWrites)}
	}
	session.hasSnapshot = false
	session.restartCount++
	emit(s, "T%d meets a newer version of row %d and restarts", index, rowIndex)
}

func (m statementModel) findViolation(s statementState) string {
	switch restartCount := max(s.sessions[0].restartCount, s.sessions[1].restartCount); {
	case s.hasLostUpdate:
		return "an update is lost"
	case s.hasExtraWrite:
		return "a write of an abandoned attempt is committed"
	case restartCount > restartRowCount:
		return fmt.Sprintf("starvation: %d restarts for %d rows", restartCount, restartRowCount)
	}
	return ""
}

func (m statementModel) isGoal(s statementState) bool {
	return s.sessions[0].isDone && s.sessions[1].isDone
}

func TestStatementRestart(t *testing.T) {
	rules := []namedRule{
		{restartAfterConflict, "restart after a conflict"},
		{undoWrites, "undo the writes"},
		{keepLocks, "keep the locks"},
		{lockConflictingKey, "a conflict locks its key"},
		{restartDeadlockVictim, "a deadlock victim restarts its statement"},
	}
	checkRules(t, func(rules ruleSet) model[statementState] { return statementModel{rules} }, rules)
	checkModel(t, "locking in key order instead of restarting the victim", statementModel{combineRules(rules)&^restartDeadlockVictim | lockInKeyOrder}, true)
}
