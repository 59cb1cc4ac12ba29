package protocolmodel

import "testing"

// Two coordinators seal an import with one part, whose only store may lose its runs at any time.
const (
	expectSealedParts ruleSet = 1 << iota
	compareSealedParts
	compareEntryCounts
)

const maxModeledUpload = 3

// sealCoordinator has counted the runs of upload, unless that is 0.
type sealCoordinator struct {
	upload uint8
	isLost bool
}

type sealState struct {
	// These are upload IDs, or 0: of the item in meta, of the runs, of the seal, and the last one.
	part, runs, sealed, lastUpload     uint8
	coordinators                       [2]sealCoordinator
	isAttached, isPublished, hasFailed bool
}

type sealModel struct{ rules ruleSet }

func (sealModel) getInitialState() sealState { return sealState{} }

func (m sealModel) listSteps(s sealState, emit emitFunc[sealState]) {
	if s.isPublished || s.hasFailed {
		return
	}
	if next := s; s.runs != 0 {
		next.runs = 0
		emit(next, "the store loses its runs")
	}
	if s.sealed != 0 {
		emit(m.buildAndPublish(s), "a coordinator builds, and publishes unless it finds a part to ask for again")
		return
	}
	if next := s; s.part == 0 && s.lastUpload < maxModeledUpload {
		next.lastUpload++
		next.part, next.runs = next.lastUpload, next.lastUpload
		emit(next, "the client sends the part")
	}
	for index, coordinator := range s.coordinators {
		next := s
		next.coordinators[index] = sealCoordinator{}
		switch {
		case coordinator.upload == 0:
			next.coordinators[index] = sealCoordinator{s.part, s.runs != s.part}
			emit(next, "coordinator %d counts the runs", index)
		case coordinator.isLost:
			if s.part == coordinator.upload {
				next.part = 0
			}
			emit(next, "coordinator %d removes the part", index)
		default:
			if s.part == coordinator.upload || !m.rules.has(expectSealedParts) {
				next.sealed = coordinator.upload
			}
			emit(next, "coordinator %d seals", index)
		}
	}
}

func (m sealModel) buildAndPublish(s sealState) sealState {
	s.isAttached = s.runs == s.sealed
	switch {
	case s.isAttached:
		s.isPublished = true
	case s.part != s.sealed && m.rules.has(compareSealedParts):
		s.hasFailed = true
	case s.part != 0:
		return sealState{lastUpload: s.lastUpload}
	default:
		s.hasFailed = m.rules.has(compareEntryCounts)
		s.isPublished = !s.hasFailed
	}
	return s
}

func (sealModel) findViolation(s sealState) string {
	if s.isPublished && !s.isAttached {
		return "the import is published without its rows"
	}
	return ""
}

func TestImportSeal(t *testing.T) {
	checkModel(t, "no rule", sealModel{}, true)
	for _, only := range []namedRule{
		{expectSealedParts, "a seal expects its parts"},
		{compareSealedParts, "a round ends only with the sealed parts"},
		{compareEntryCounts, "the attached entries are compared with the sent ones"},
	} {
		checkModel(t, "only: "+only.name, sealModel{only.rule}, false)
	}
}
