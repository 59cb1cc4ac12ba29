package protocolmodel

import "testing"

// Two transactions lock two keys in the memory of a leader, and prepare their writes at the commit. Group 0 has both keys
// at first. It suffers the faults, and may give key 0 to group 1. A blocked request is repeated, so queues are not modeled.
// This file has the scenarios, lock_table_gateway_test.go the transactions, and lock_table_store_test.go the groups.
const (
	checkGrant ruleSet = 1 << iota
	checkGrantInterval
	checkPrepareTerm
	checkLoggedLocksTerm
	admitPrepareThroughTable
	holdAdmittedPrepares
	applyOwnTermFirst
	prepareLocksAtCommit
	readDecidedIntents
	omitRowForKeyShare
	keepSnapshotBelowRow
	checkRequiredTerm
	requireSourceTermAtSwitch
	checkLockRoutes
	keepLocksAfterPrepare
	logLocksBeforeFreeze
	logLocksBeforeTransfer
)

const lockKeyCount = 2

type lockStatementKind uint8

const (
	lockForKeyShare lockStatementKind = iota
	lockReference
	lockForUpdate
	lockAndUpdate
	// lockAndJoin is an update that also reads the other key.
	lockAndJoin
	lockAndInsert
	lockAndDelete
	// prepareUpdate takes no lock first, like a large statement or a transaction of version 3.
	prepareUpdate
	prepareDeferred
	// rollBackToFirst returns to a savepoint after the first statement.
	rollBackToFirst
)

func (k lockStatementKind) isWrite() bool { return k >= lockAndUpdate }

func (k lockStatementKind) conflictsWith(other lockStatementKind) bool {
	weaker, stronger := min(k, other), max(k, other)
	return weaker > lockReference || stronger == lockForUpdate || stronger == lockAndInsert || stronger == lockAndDelete
}

type lockStatement struct {
	kind lockStatementKind
	key  uint8
}

// A statementSet has one bit for each statement of a transaction, which stands for its lock or write.
type statementSet = uint8

type lockedRow struct {
	writers   writeSet
	isDeleted bool
}

type lockedRows [lockKeyCount]lockedRow

// lockEvents bounds the events of a scenario.
type lockEvents struct{ elections, reformations, transfers, moves, repeatedRequests uint8 }

type lockTableState struct {
	groups   [groupCount]lockGroup
	sessions [transactionCount]lockSession
	// deposed is the table of a former leader of group 0 that still answers, with its replica.
	deposed lockGroup
	// required is group 0 at its required position, from which a re-formation starts.
	required     lockReplica
	requiredTerm uint8
	committed    lockedRows
	isSwitched   bool
	lateRequest  lockRequest
	remaining    lockEvents
	violation    string
}

type lockTableModel struct {
	rules    ruleSet
	programs [transactionCount][]lockStatement
	events   lockEvents
}

func (m lockTableModel) getInitialState() lockTableState {
	s := lockTableState{remaining: m.events}
	for index := range s.groups {
		s.groups[index] = lockGroup{term: 1, isServing: true}
	}
	return s
}

func (m lockTableModel) listSteps(s lockTableState, emit emitFunc[lockTableState]) {
	for id := range uint8(transactionCount) {
		m.listSessionSteps(s, id, emit)
	}
	for groupID := range uint8(groupCount) {
		m.listLeaderSteps(s, groupID, emit)
	}
	m.listLeaderChanges(s, emit)
	m.listMoveSteps(s, emit)
}

func (lockTableModel) findViolation(s lockTableState) string { return s.violation }

// isGoal requires that the locks of ended transactions block nobody forever.
func (lockTableModel) isGoal(s lockTableState) bool {
	return s.sessions[0].outcome != undecided && s.sessions[1].outcome != undecided
}

func TestLockTable(t *testing.T) {
	t.Parallel()
	type statements = []lockStatement
	update, updateBoth := statements{{lockAndUpdate, 0}}, statements{{lockAndUpdate, 0}, {lockAndUpdate, 1}}
	extra := chooseBound(0, 1)
	for _, scenario := range []struct {
		name          string
		first, second statements
		events        lockEvents
		neededRules   []namedRule
	}{
		{"repeated requests", updateBoth, update, lockEvents{elections: 1, repeatedRequests: 1, transfers: extra}, []namedRule{
			{checkGrant, "a request's grant must be valid"},
			{checkGrantInterval, "a grant is valid only within the owner's interval of its term"},
			{readDecidedIntents, "the newest version may be the intent of a committed transaction"},
			{checkRequiredTerm, "a reply's term must be at least the required one"},
		}},
		{"prepares without locks", statements{{prepareUpdate, 0}}, update, lockEvents{elections: 2, moves: extra}, []namedRule{
			{checkPrepareTerm, "a prepare is applied only in the term that admitted it"},
			{checkLoggedLocksTerm, "locks are logged only in the term of their table"},
			{admitPrepareThroughTable, "a lock blocks a prepare"},
			{holdAdmittedPrepares, "an admitted prepare holds its keys"},
			{applyOwnTermFirst, "a table serves only after the entries of earlier terms are applied"},
		}},
		{"locks without writes", statements{{lockForUpdate, 0}}, statements{{lockForUpdate, 0}}, lockEvents{elections: 1, reformations: 1, repeatedRequests: extra}, []namedRule{
			{prepareLocksAtCommit, "the commit prepares locks too"},
		}},
		{"key share", statements{{lockForKeyShare, 0}}, update, lockEvents{elections: 1, reformations: extra}, []namedRule{
			{omitRowForKeyShare, "KEY SHARE reads at the snapshot"},
		}},
		{"join", statements{{lockAndJoin, 0}}, updateBoth, lockEvents{reformations: 1, elections: extra}, []namedRule{
			{keepSnapshotBelowRow, "a statement that reads other keys does not use the locked row"},
		}},
		{"foreign key", statements{{lockReference, 0}}, statements{{lockAndDelete, 0}}, lockEvents{elections: 1, repeatedRequests: 1, moves: extra}, nil},
		{"unique key", statements{{lockAndDelete, 0}, {lockAndInsert, 0}, {kind: rollBackToFirst}}, statements{{lockAndInsert, 0}}, lockEvents{elections: 1, repeatedRequests: extra}, nil},
		{"savepoint", statements{{lockAndUpdate, 0}, {lockForUpdate, 1}, {kind: prepareDeferred}, {kind: rollBackToFirst}}, update, lockEvents{elections: 1, repeatedRequests: extra}, []namedRule{
			{keepLocksAfterPrepare, "locks outlast their prepare"},
		}},
		{"move", update, update, lockEvents{elections: 1, moves: 1, repeatedRequests: extra}, []namedRule{
			{checkLockRoutes, "a locked key must still be in the group that granted it"},
			{requireSourceTermAtSwitch, "the switch raises the required term of the source"},
		}},
		{"planned events", updateBoth, update, lockEvents{transfers: 1 + extra, moves: 1}, []namedRule{
			{logLocksBeforeFreeze, "locks are logged before a freeze"},
			{logLocksBeforeTransfer, "locks are logged before a transfer of the leadership"},
		}},
	} {
		m := lockTableModel{^ruleSet(0), [transactionCount]statements{scenario.first, scenario.second}, scenario.events}
		checkModel(t, scenario.name, m, false)
		for _, removed := range scenario.neededRules {
			m.rules = ^removed.rule
			checkModel(t, scenario.name+" without: "+removed.name, m, true)
		}
	}
}
