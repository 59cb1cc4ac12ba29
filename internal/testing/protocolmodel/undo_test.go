package protocolmodel

import "testing"

// A transaction sends a prepare, stops waiting for it, undoes it and commits. A copy of the prepare can
// reach the group at any time. A follower applies the log late, and serves a read once it has the
// position that the commit requires.
const (
	fenceUnansweredPrepare ruleSet = 1 << iota
	keepFenceAfterResolution
	refusePrepareBelowWatermark
	commitWithUndoPosition
)

type undoState struct {
	isUndone, isCommitted, isBelowWatermark bool
	hasIntent, hasFence, hasVersion         bool
	followerHasIntent, followerHasUndo      bool
}

type undoModel struct{ rules ruleSet }

func (m undoModel) getInitialState() undoState { return undoState{} }

func (m undoModel) listSteps(s undoState, emit emitFunc[undoState]) {
	if next := s; !s.hasFence && (!s.isBelowWatermark || !m.rules.has(refusePrepareBelowWatermark)) {
		next.hasIntent = true
		emit(next, "a copy of the prepare is applied")
	}
	if next := s; !s.isUndone {
		next.isUndone, next.hasIntent = true, false
		next.hasFence = m.rules.has(fenceUnansweredPrepare)
		emit(next, "the undo is applied")
	} else {
		next.isCommitted = true
		emit(next, "the transaction commits")
	}
	if next := s; s.isCommitted {
		next.hasVersion, next.hasIntent = s.hasVersion || s.hasIntent, false
		next.hasFence = s.hasFence && m.rules.has(keepFenceAfterResolution)
		emit(next, "the group resolves the transaction")
	}
	if next := s; s.isCommitted {
		next.isBelowWatermark, next.hasFence = true, false
		emit(next, "the group's watermark passes the snapshot, and the fence is dropped")
	}
	s.followerHasIntent, s.followerHasUndo = s.hasIntent, s.isUndone
	emit(s, "the follower catches up")
}

func (m undoModel) findViolation(s undoState) string {
	switch {
	case s.hasVersion:
		return "the undone write has become a version"
	case s.isCommitted && s.followerHasIntent && (s.followerHasUndo || !m.rules.has(commitWithUndoPosition)):
		return "a read sees the undone write"
	}
	return ""
}

func TestUndo(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[undoState] { return undoModel{rules} }, []namedRule{
		{fenceUnansweredPrepare, "an undo fences the unanswered prepares"},
		{keepFenceAfterResolution, "the fence outlives the resolution"},
		{refusePrepareBelowWatermark, "a prepare below the watermark is refused"},
		{commitWithUndoPosition, "the commit requires the position of the undo"},
	})
}
