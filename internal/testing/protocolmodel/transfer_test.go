package protocolmodel

import "testing"

// One move copies two old keys, each in a request of its own, while clients commit more. Up to two transfers run, also
// concurrently, and each request may arrive twice. A re-formation discards what a group has logged since any point at
// or after its required position. Meta records the new epoch first, while the old one still accepts entries.
const (
	refuseOtherViews ruleSet = 1 << iota
	compareSourceEpochs
	compareDestinationEpochs
	switchInCurrentEpochs
	checkRequestSequence
)

const (
	sourceSide = iota
	destinationSide
)

// A keyBitmap has one bit per key.
type keyBitmap = uint8

// transferReplica is the state of the move in one group.
type transferReplica struct {
	hasBegun, isFrozen, hasWholeView bool
	// keys is the remainder in the source, and all that has arrived in the destination.
	keys             keyBitmap
	viewID, sequence uint8
}

type transferGroup struct {
	// survivor is the state from which the group would be re-formed.
	leader, survivor     transferReplica
	epoch, recordedEpoch uint8
}

// A transferStep is the next step of a transfer.
type transferStep uint8

const (
	stepBeginExport transferStep = iota
	stepReadView
	stepSendFirstChunk
	stepSendLastChunk
	stepFreeze
	stepReadRemainder
	stepSendRemainder
	stepConfirmFreeze
	stepSwitch
	stepFailed
)

type transferAttempt struct {
	step   transferStep
	unsent keyBitmap
	// epochs are those of the groups' last outcomes, or 0.
	epochs [2]uint8
}

type transferState struct {
	groups     [2]transferGroup
	attempts   [2]transferAttempt
	committed  keyBitmap
	isSwitched bool
}

type transferModel struct {
	rules ruleSet
	// maxEpochs bounds the epoch of each group. The first is 1.
	maxEpochs [2]uint8
}

func (transferModel) getInitialState() transferState {
	group := transferGroup{epoch: 1, recordedEpoch: 1}
	return transferState{groups: [2]transferGroup{group, group}, committed: 0b11}
}

func (m transferModel) listSteps(s transferState, emit emitFunc[transferState]) {
	for side, name := range []string{"source", "destination"} {
		next := s
		switch group := &next.groups[side]; {
		case group.epoch < group.recordedEpoch:
			group.leader, group.epoch = group.survivor, group.recordedEpoch
			emit(next, "the %s is re-formed", name)
		case group.epoch < m.maxEpochs[side]:
			group.recordedEpoch++
			emit(next, "meta records a new epoch of the %s", name)
		}
		next = s
		next.groups[side].survivor = s.groups[side].leader
		emit(next, "the %s replicates its log", name)
	}
	const maxCommitted = 0b1111
	if next, source := s, s.groups[sourceSide]; !s.isSwitched && !source.leader.isFrozen && source.epoch == source.recordedEpoch && s.committed < maxCommitted {
		key := s.committed + 1
		if source.leader.hasBegun {
			source.leader.keys |= key
		}
		source.survivor = source.leader
		next.groups[sourceSide], next.committed = source, s.committed|key
		emit(next, "a client commits")
	}
	for index, attempt := range s.attempts {
		if attempt.step != stepFailed && (index == 0 || s.attempts[0].step != stepBeginExport) {
			m.listAttemptSteps(s, uint8(index), emit)
		}
	}
}

func (m transferModel) listAttemptSteps(s transferState, index uint8, emit emitFunc[transferState]) {
	next := s
	attempt, source := &next.attempts[index], &next.groups[sourceSide].leader
	step, isAccepted, description := attempt.step, true, ""
	attempt.step++
	compareEpoch := func(side int, rule ruleSet) {
		previous := attempt.epochs[side]
		attempt.epochs[side] = s.groups[side].epoch
		isAccepted = isAccepted && (previous == 0 || previous == attempt.epochs[side] || !m.rules.has(rule))
	}
	switch step {
	case stepBeginExport:
		isAccepted, description = !source.hasBegun || !m.rules.has(refuseOtherViews), "begins the export"
		source.hasBegun = true
		compareEpoch(sourceSide, compareSourceEpochs)
	case stepReadView:
		attempt.unsent, isAccepted, description = s.committed, source.hasBegun, "reads the view"
	case stepReadRemainder:
		attempt.unsent, isAccepted, description = source.keys, source.hasBegun, "reads the remainder"
	case stepFreeze, stepConfirmFreeze:
		source.isFrozen, isAccepted, description = source.hasBegun, source.hasBegun, "freezes"
		compareEpoch(sourceSide, compareSourceEpochs)
	case stepSendFirstChunk, stepSendLastChunk, stepSendRemainder:
		var reusesView bool
		isAccepted, reusesView = m.applyImport(&next.groups[destinationSide].leader, index+1, step, attempt.unsent)
		unanswered := next
		unanswered.attempts = s.attempts
		emit(unanswered, "a request of transfer %d gets no reply", index)
		if reusesView {
			attempt.step = stepFreeze
		}
		description = "sends a request"
		compareEpoch(destinationSide, compareDestinationEpochs)
	case stepSwitch:
		isCurrent := attempt.epochs == [2]uint8{s.groups[sourceSide].recordedEpoch, s.groups[destinationSide].recordedEpoch}
		if isCurrent || !m.rules.has(switchInCurrentEpochs) {
			next.isSwitched, next.groups[destinationSide].survivor = true, s.groups[destinationSide].leader
		}
		isAccepted, description = false, "asks meta to switch the owner"
	}
	if !isAccepted {
		*attempt = transferAttempt{step: stepFailed}
	}
	emit(next, "transfer %d %s", index, description)
}

// applyImport reports whether the destination accepts a request, and whether it tells the source to skip its view.
func (m transferModel) applyImport(destination *transferReplica, viewID uint8, step transferStep, keys keyBitmap) (isAccepted, reusesView bool) {
	sequence := map[transferStep]uint8{stepSendFirstChunk: 1, stepSendLastChunk: 2, stepSendRemainder: 3}[step]
	checksSequence := m.rules.has(checkRequestSequence)
	switch {
	case step == stepSendRemainder && !checksSequence:
	case destination.hasWholeView && !m.rules.has(refuseOtherViews):
		return true, true
	case destination.hasBegun && destination.viewID != viewID:
		return false, false
	case checksSequence && sequence != destination.sequence+1:
		return sequence <= destination.sequence, false
	}
	if !destination.hasBegun {
		destination.hasBegun, destination.viewID = true, viewID
	}
	if checksSequence {
		destination.sequence = sequence
	}
	switch step {
	case stepSendFirstChunk:
		keys &= 1
	case stepSendLastChunk:
		keys &^= 1
		destination.hasWholeView = true
	}
	destination.keys |= keys
	return true, false
}

func (transferModel) findViolation(s transferState) string {
	if s.isSwitched && s.committed&^s.groups[destinationSide].leader.keys != 0 {
		return "the new owner lacks a committed key"
	}
	return ""
}

var transferRules = []namedRule{
	{refuseOtherViews, "a transfer does not continue from the view of another"},
	{compareSourceEpochs, "a transfer fails if its source changes its epoch"},
	{compareDestinationEpochs, "a transfer fails if its destination changes its epoch"},
	{switchInCurrentEpochs, "meta switches only with positions of the current epochs"},
}

func TestTransferAcrossReformations(t *testing.T) {
	t.Parallel()
	maxEpoch := chooseBound(2, 3)
	newModel := func(rules ruleSet) model[transferState] { return transferModel{rules, [2]uint8{maxEpoch, maxEpoch}} }
	checkRules(t, newModel, transferRules)
	withSequence := combineRules(transferRules) | checkRequestSequence
	checkModel(t, "with the sequence of cluster version 3", newModel(withSequence), false)
	checkModel(t, "the sequence alone notices a re-formed destination", newModel(withSequence&^compareDestinationEpochs), false)
}

func TestReuseOfAViewLosesKeysAfterEitherReformation(t *testing.T) {
	t.Parallel()
	rules := combineRules(transferRules) &^ refuseOtherViews
	checkModel(t, "no re-formation", transferModel{rules, [2]uint8{1, 1}}, false)
	checkModel(t, "source", transferModel{rules, [2]uint8{2, 1}}, true)
	checkModel(t, "destination", transferModel{rules, [2]uint8{1, 2}}, true)
}
