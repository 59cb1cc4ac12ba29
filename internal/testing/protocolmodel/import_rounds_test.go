package protocolmodel

import "testing"

// An import has one part with one row, whose two entries are in two partitions. Stores lose runs, the row may
// differ each time it is sent, and a sender or a coordinator may continue after its round has ended.
const (
	compareDigests ruleSet = 1 << iota
	expectRound
	confirmLastRound
)

const maxModeledRound = 2

// A sentRow is absent if value is 0.
type sentRow struct{ value, round uint8 }

type roundsState struct {
	// part is the item in meta, and upload a sender that has yet to record it.
	part, upload   sentRow
	runs, attached [2]uint8
	round, digest  uint8
	// The coordinator has built coordinatorRound if isFinishing is set.
	coordinatorRound                     uint8
	isFinishing, hasReadParts, needsPart bool
	isBuilding, isPublished, hasFailed   bool
}

type roundsModel struct{ rules ruleSet }

func (roundsModel) getInitialState() roundsState { return roundsState{} }

func (m roundsModel) listSteps(s roundsState, emit emitFunc[roundsState]) {
	if m.isGoal(s) {
		return
	}
	m.listSenderSteps(s, emit)
	if next := s; !s.isBuilding && s.part.value != 0 {
		next.isBuilding = true
		for index, value := range s.attached {
			if value == 0 && s.part.round == s.round {
				next.runs[index] = s.part.value
			}
		}
		emit(next, "seal round %d", s.round)
	}
	for index, value := range s.runs {
		if next := s; value != 0 {
			next.runs[index] = 0
			if s.round < maxModeledRound {
				emit(next, faultPrefix+"partition %d loses its runs", index)
			}
			next.attached[index] = value
			emit(next, "attach partition %d", index)
		}
	}
	m.listCoordinatorSteps(s, emit)
}

func (m roundsModel) isRoundAccepted(s roundsState, round uint8) bool {
	return round == s.round || !m.rules.has(expectRound)
}

func (m roundsModel) listSenderSteps(s roundsState, emit emitFunc[roundsState]) {
	if s.isBuilding {
		return
	}
	record := func(next roundsState, row sentRow) {
		next.hasFailed = row.round > 0 && row.value != s.digest && m.rules.has(compareDigests)
		if s.part.value == 0 && m.isRoundAccepted(s, row.round) {
			next.part = row
		}
		emit(next, "a sender of round %d records value %d", row.round, row.value)
	}
	for _, value := range []uint8{1, 2} {
		next := s
		next.upload = sentRow{value, s.round}
		emit(next, "a slow sender sends value %d", value)
		record(s, next.upload)
	}
	if s.upload.value != 0 {
		record(s, s.upload)
	}
}

func (m roundsModel) listCoordinatorSteps(s roundsState, emit emitFunc[roundsState]) {
	isIncomplete, isBuilt := countNonzero(s.attached) < 2, s.isBuilding && countNonzero(s.runs) == 0
	if next := s; isBuilt && isIncomplete && s.part.round == s.round {
		next.round++
		next.digest, next.part = s.part.value, sentRow{}
		next.isBuilding = false
		emit(next, "a coordinator starts round %d", next.round)
	}
	switch {
	case !s.isFinishing && isBuilt:
		s.isFinishing, s.coordinatorRound = true, s.round
		emit(s, "the slow coordinator has built round %d", s.round)
	case s.isFinishing && !s.hasReadParts:
		s.hasReadParts = true
		s.needsPart = isIncomplete && s.part.value != 0 && s.part.round == s.coordinatorRound
		emit(s, "it reads the parts")
	case s.isFinishing:
		isConfirmed := s.isBuilding && m.isRoundAccepted(s, s.coordinatorRound) || !m.rules.has(confirmLastRound)
		s.isPublished = isConfirmed && !s.needsPart
		s.isFinishing, s.hasReadParts = false, false
		emit(s, "it publishes, unless a part is needed or its round has ended")
	}
}

func (roundsModel) findViolation(s roundsState) string {
	if s.isPublished && (s.attached[0] == 0 || s.attached[0] != s.attached[1]) {
		return "a published index lacks the row, or disagrees with the other"
	}
	return ""
}

func (roundsModel) isGoal(s roundsState) bool { return s.isPublished || s.hasFailed }

func TestImportRounds(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[roundsState] { return roundsModel{rules} }, []namedRule{
		{compareDigests, "a repeated part has the same digest"},
		{expectRound, "an update names its round"},
		{confirmLastRound, "an update confirms the round before the publication"},
	})
}
