package protocolmodel

import "testing"

// Up to three sessions use one parent row. A child insert takes a shared lock on the parent. A parent
// delete locks it exclusively and then looks for children. A lock leaves no version when its owner commits.
const (
	lockParent ruleSet = 1 << iota
	refuseNewerVersion
	checkChildrenAfterLock
	commitLockPositions
	useKeyShareMode
)

type operation uint8

const (
	commitTransaction operation = iota
	lockForChildInsert
	updateParentValue
	deleteParent
	checkChildren
)

type program [3]operation

var (
	insertProgram   = program{lockForChildInsert}
	deleteProgram   = program{deleteParent, checkChildren}
	updateProgram   = program{updateParentValue}
	checkoutProgram = program{lockForChildInsert, updateParentValue}
)

type keySession struct {
	program                                       program
	programCounter, snapshot                      uint8
	isReadCommitted, hasSnapshot, isDone          bool
	hasChild, hasSharedLock, hasUpdate, hasDelete bool
}

type foreignKeyState struct {
	sessions     [3]keySession
	sessionCount uint8
	// The timestamps are those of the parent's last update, its deletion and the first child, or 0.
	now, updateTimestamp, deleteTimestamp, childTimestamp uint8
}

type foreignKeyModel struct{ rules ruleSet }

func (m foreignKeyModel) getInitialState() foreignKeyState { return foreignKeyState{} }

func (m foreignKeyModel) listSteps(s foreignKeyState, emit emitFunc[foreignKeyState]) {
	programNames := []string{"INSERT child", "DELETE parent", "UPDATE parent", "INSERT child; UPDATE parent"}
	for programIndex, chosen := range []program{insertProgram, deleteProgram, updateProgram, checkoutProgram} {
		for levelIndex, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			if next := s; int(s.sessionCount) < len(s.sessions) {
				next.sessions[s.sessionCount] = keySession{program: chosen, isReadCommitted: levelIndex == 0}
				next.sessionCount++
				emit(next, "T%d begins %s at %s", s.sessionCount, programNames[programIndex], level)
			}
		}
	}
	reformed := s
	for index, session := range s.sessions[:s.sessionCount] {
		if !session.isDone {
			m.listSessionSteps(s, index, emit)
		}
		reformed.sessions[index].hasSharedLock = false
		if session.hasUpdate || session.hasDelete || session.hasSharedLock && m.rules.has(commitLockPositions) {
			reformed.sessions[index] = keySession{isDone: true}
		}
	}
	emit(reformed, faultPrefix+"the parent's group is re-formed and loses its locks")
}

func (m foreignKeyModel) isBlocked(s foreignKeyState, index int, requested operation) bool {
	sharedBlocksUpdate := !m.rules.has(useKeyShareMode)
	for otherIndex, other := range s.sessions {
		blocksByUpdate := other.hasUpdate && (requested != lockForChildInsert || sharedBlocksUpdate)
		blocksBySharedLock := other.hasSharedLock && (requested == deleteParent || requested == updateParentValue && sharedBlocksUpdate)
		if otherIndex != index && (other.hasDelete || blocksByUpdate || blocksBySharedLock) {
			return true
		}
	}
	return false
}

func (m foreignKeyModel) listSessionSteps(s foreignKeyState, index int, emit emitFunc[foreignKeyState]) {
	session := &s.sessions[index]
	requested := session.program[session.programCounter]
	ignoresUpdates := requested == lockForChildInsert && m.rules.has(useKeyShareMode)
	hasNewerVersion := s.deleteTimestamp > session.snapshot || s.updateTimestamp > session.snapshot && !ignoresUpdates
	switch {
	case requested == commitTransaction:
		emit(commitKeySession(s, index), "T%d commits", index)
	case requested == checkChildren:
		session.programCounter++
		if m.rules.has(checkChildrenAfterLock) {
			session.snapshot = s.now
		}
		snapshot := session.snapshot
		if s.childTimestamp != 0 && s.childTimestamp <= snapshot {
			*session = keySession{isDone: true}
		}
		emit(s, "T%d looks for children at %d", index, snapshot)
	case !session.hasSnapshot:
		session.hasSnapshot, session.snapshot = true, s.now
		emit(s, "T%d takes snapshot %d", index, s.now)
	case s.deleteTimestamp != 0 && s.deleteTimestamp <= session.snapshot:
		*session = keySession{isDone: true}
		emit(s, "T%d finds no parent", index)
	case m.isBlocked(s, index, requested):
	case hasNewerVersion && m.rules.has(refuseNewerVersion):
		session.hasSnapshot = false
		if !session.isReadCommitted {
			*session = keySession{isDone: true}
		}
		emit(s, "T%d meets a newer version, and restarts or fails with 40001", index)
	default:
		session.programCounter++
		session.hasSnapshot = !session.isReadCommitted
		session.hasChild = session.hasChild || requested == lockForChildInsert
		session.hasSharedLock = session.hasSharedLock || requested == lockForChildInsert && m.rules.has(lockParent)
		session.hasUpdate, session.hasDelete = requested == updateParentValue, requested == deleteParent
		emit(s, "T%d locks the parent for its statement", index)
	}
}

func commitKeySession(s foreignKeyState, index int) foreignKeyState {
	session := s.sessions[index]
	s.now++
	if session.hasChild && s.childTimestamp == 0 {
		s.childTimestamp = s.now
	}
	if session.hasUpdate {
		s.updateTimestamp = s.now
	}
	if session.hasDelete {
		s.deleteTimestamp = s.now
	}
	s.sessions[index] = keySession{isDone: true}
	return s
}

func (m foreignKeyModel) findViolation(s foreignKeyState) string {
	if s.childTimestamp != 0 && s.deleteTimestamp != 0 {
		return "a child row has no parent"
	}
	return ""
}

// isGoal reports whether all sessions have ended. These programs have no deadlock in PostgreSQL.
func (m foreignKeyModel) isGoal(s foreignKeyState) bool {
	return s.sessions[0].isDone && s.sessions[1].isDone && s.sessions[2].isDone
}

func TestForeignKeys(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[foreignKeyState] { return foreignKeyModel{rules} }, []namedRule{
		{lockParent, "a shared lock on the parent"},
		{refuseNewerVersion, "a newer version is a conflict"},
		{checkChildrenAfterLock, "look for children at a snapshot taken after the lock"},
		{commitLockPositions, "the commit names groups that hold only locks"},
		{useKeyShareMode, "the lock has mode KEY SHARE"},
	})
}
