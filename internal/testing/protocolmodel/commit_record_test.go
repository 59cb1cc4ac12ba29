package protocolmodel

import "testing"

// One READ COMMITTED transaction writes in two statements, so it has two snapshots and two table
// versions. The commit record has one of each.
const (
	commitWithFirstSnapshot ruleSet = 1 << iota
	commitWithFirstTableVersion
)

const maxRecordTimestamp = 4

type commitRecordState struct {
	snapshots, tableVersions [2]uint8
	// abortTimestamp stays set after meta has dropped the abort record.
	statementCount, now, watermark, tableVersion, abortTimestamp uint8
	isCommitted                                                  bool
}

type commitRecordModel struct{ rules ruleSet }

func (m commitRecordModel) getInitialState() commitRecordState { return commitRecordState{} }

func (m commitRecordModel) listSteps(s commitRecordState, emit emitFunc[commitRecordState]) {
	if s.isCommitted {
		return
	}
	if next := s; s.statementCount < 2 {
		next.snapshots[s.statementCount], next.tableVersions[s.statementCount] = s.now, s.tableVersion
		next.statementCount++
		emit(next, "statement %d writes at snapshot %d", next.statementCount, s.now)
	}
	if next := s; s.now < maxRecordTimestamp {
		next.now, next.tableVersion = s.now+1, s.tableVersion+1
		emit(next, "CREATE INDEX raises the table version at %d", next.now)
	}
	if next := s; s.now < maxRecordTimestamp && s.statementCount > 0 && s.abortTimestamp == 0 {
		next.now, next.abortTimestamp = s.now+1, s.now+1
		emit(next, faultPrefix+"the gateway pauses; its transaction is aborted at %d and its intents are removed", next.now)
	}
	next := s
	next.watermark = s.now
	emit(next, faultPrefix+"the pin expires; the watermark reaches %d and older abort records are dropped", s.now)
	snapshot, tableVersion := s.snapshots[1], s.tableVersions[1]
	if m.rules.has(commitWithFirstSnapshot) {
		snapshot = s.snapshots[0]
	}
	if m.rules.has(commitWithFirstTableVersion) {
		tableVersion = s.tableVersions[0]
	}
	hasAbortRecord := s.abortTimestamp > s.watermark
	s.isCommitted = s.statementCount == 2 && !hasAbortRecord && snapshot >= s.watermark && tableVersion == s.tableVersion
	emit(s, "meta accepts the commit")
}

func (m commitRecordModel) findViolation(s commitRecordState) string {
	switch {
	case s.isCommitted && s.abortTimestamp != 0:
		return "an aborted transaction commits without its first statement"
	case s.isCommitted && s.tableVersions[0] != s.tableVersion:
		return "the first statement's row has no entry in the new index"
	}
	return ""
}

func TestCommitRecord(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[commitRecordState] { return commitRecordModel{rules} }, []namedRule{
		{commitWithFirstSnapshot, "the record has the first snapshot"},
		{commitWithFirstTableVersion, "the record has the first table version"},
	})
}
