package protocolmodel

import (
	"fmt"
	"math/bits"
	"testing"
)

// One key is written, deleted, collected, merged, moved between groups A and B, and backed up.
// Each group has two replicas. Both apply a logged command in one step, but each merges on its own,
// and a merge has two steps. A version's value is its timestamp; value 0 means absent.
const (
	mergeBelowWatermark ruleSet = 1 << iota
	refuseOldPrepares
	moveFromOneView
	snapshotFromOneView
	updateDeltaFilter
	clipAtFinish
	clipAtCancel
	skipMergeInMove
	skipGCInMove
	keepListedTombstones
	adoptWatermark
	copyKeyBounds
	keepTombstonesDuringMerge
	cancelMergeAtMove
	cancelMergeAtSnapshot
	transferOncePerMove
	backUpFromOneView
	checkBackupWatermark
	backUpIntents
	backUpCompleteManifest
	filterBackupByTimestamp
)

type layoutGroupID uint8

func (g layoutGroupID) String() string { return string(rune('A' + g)) }

// A versionSet has bit t set for the version with timestamp t.
type versionSet uint8

func (v versionSet) filterThrough(timestamp uint8) versionSet { return v & (2<<timestamp - 1) }
func (v versionSet) getNewest() uint8                         { return uint8(max(bits.Len8(uint8(v)), 1) - 1) }

type layoutView struct {
	delta versionSet
	// segment is the key's value in the listed files. clipped is its value in a listed file whose bounds exclude it.
	segment, clipped uint8
}

type runningMerge struct {
	isRunning     bool
	input, output uint8
	taken         versionSet
}

type layoutReplica struct {
	layoutView
	merge runningMerge
	// isFilterStale means that the delta has the key but its filter does not.
	isFilterStale bool
}

type layoutGroup struct {
	replicas    [2]layoutReplica
	watermark   uint8
	hasOpenMove bool
}

type layoutMovePhase uint8

const (
	noMove layoutMovePhase = iota
	moveBegun
	moveCopying
	moveFrozen
	moveSwitched
	moveCancelled
)

type layoutMove struct {
	phase                      layoutMovePhase
	source                     layoutGroupID
	view                       layoutView
	watermark                  uint8
	remainder                  versionSet
	hasSentFiles, hasSentDelta bool
	isFinished                 [2]bool
}

type layoutBackup struct {
	isRunning, isWrong                          bool
	timestamp, previousTimestamp, previousValue uint8
}

type layoutState struct {
	groups [2]layoutGroup
	move   layoutMove
	backup layoutBackup
	owner  layoutGroupID
	// intent is a committed version that the owner has not resolved.
	intent, tombstones          versionSet
	now, moveCount, backupCount uint8
}

func (s *layoutState) getExpectedValue(timestamp uint8) uint8 {
	if s.tombstones>>timestamp&1 != 0 {
		return 0
	}
	return timestamp
}

func (s *layoutState) readValue(view layoutView, timestamp uint8) uint8 {
	if newest := view.delta.filterThrough(timestamp).getNewest(); newest != 0 {
		return s.getExpectedValue(newest)
	}
	return view.segment
}

type layoutModel struct {
	rules                                       ruleSet
	maxWriteCount, maxMoveCount, maxBackupCount uint8
}

func (m layoutModel) getInitialState() layoutState { return layoutState{} }

func (m layoutModel) listSteps(s layoutState, emit emitFunc[layoutState]) {
	m.listWriteSteps(s, emit)
	for id := range layoutGroupID(2) {
		m.listGCSteps(s, id, emit)
		for index := range 2 {
			m.listReplicaSteps(s, id, index, emit)
		}
	}
	m.listMoveSteps(s, emit)
	m.listBackupSteps(s, emit)
}

func (m layoutModel) listWriteSteps(s layoutState, emit emitFunc[layoutState]) {
	isFrozen := s.move.phase >= moveFrozen && !s.move.isFinished[s.owner]
	if next := s; s.intent == 0 && s.now < m.maxWriteCount && !isFrozen {
		next.now++
		next.intent = 1 << next.now
		emit(next, "commit a put at %d", next.now)
		next.tombstones |= next.intent
		if s.getExpectedValue(s.now) != 0 {
			emit(next, "commit a delete at %d", next.now)
		}
	}
	if next := s; s.intent != 0 {
		for index := range 2 {
			replica := &next.groups[s.owner].replicas[index]
			replica.delta, replica.isFilterStale = replica.delta|s.intent, false
		}
		next.intent = 0
		if s.move.phase == moveBegun || s.move.phase == moveCopying {
			next.move.remainder |= s.intent
		}
		emit(next, "resolve the intent")
	}
}

func (m layoutModel) listGCSteps(s layoutState, id layoutGroupID, emit emitFunc[layoutState]) {
	group := s.groups[id]
	for next := s; next.groups[id].watermark < s.now; {
		next.groups[id].watermark++
		emit(next, "%v logs watermark %d", id, next.groups[id].watermark)
	}
	if group.hasOpenMove && m.rules.has(skipGCInMove) {
		return
	}
	for index := range 2 {
		replica := &s.groups[id].replicas[index]
		collected := replica.delta.filterThrough(group.watermark)
		keepsTombstone := replica.segment != 0 && m.rules.has(keepListedTombstones) || replica.merge.isRunning && m.rules.has(keepTombstonesDuringMerge)
		if newest := collected.getNewest(); s.getExpectedValue(newest) != 0 || keepsTombstone {
			collected &^= 1 << newest
		}
		replica.delta &^= collected
	}
	emit(s, "%v collects garbage", id)
}

// copyFiles returns view as the receiver of its files lists it.
func (m layoutModel) copyFiles(view layoutView) layoutView {
	if view.segment == 0 && !m.rules.has(copyKeyBounds) {
		view.segment = view.clipped
	}
	return view
}

func (m layoutModel) listReplicaSteps(s layoutState, id layoutGroupID, index int, emit emitFunc[layoutState]) {
	group := s.groups[id]
	replica, mayMerge := group.replicas[index], !group.hasOpenMove || !m.rules.has(skipMergeInMove)
	taken := replica.delta
	if m.rules.has(mergeBelowWatermark) {
		taken = taken.filterThrough(group.watermark)
	}
	if next := s; mayMerge && !replica.merge.isRunning && taken != 0 {
		next.groups[id].replicas[index].merge = runningMerge{true, replica.segment, s.getExpectedValue(taken.getNewest()), taken}
		emit(next, "%v%d starts a merge of the versions through %d", id, index, taken.getNewest())
	}
	if next := s; replica.merge.isRunning {
		merged := &next.groups[id].replicas[index]
		merged.merge = runningMerge{}
		emit(next, "%v%d abandons its merge", id, index)
		// The design does not state these two checks at installation. They are assumed, in its favour.
		if mayMerge && replica.segment == replica.merge.input {
			merged.layoutView = layoutView{delta: replica.delta &^ replica.merge.taken, segment: replica.merge.output}
			emit(next, "%v%d installs its merge", id, index)
		}
	}
	receiver := &s.groups[id].replicas[index]
	receiver.layoutView = m.copyFiles(group.replicas[1-index].layoutView)
	receiver.isFilterStale = !m.rules.has(updateDeltaFilter) && replica.delta == 0 && receiver.delta != 0
	if m.rules.has(cancelMergeAtSnapshot) {
		receiver.merge = runningMerge{}
	}
	if !m.rules.has(snapshotFromOneView) {
		// The sender installs its merge between reading its list and reading its delta.
		receiver.delta &^= group.replicas[1-index].merge.taken
	}
	emit(s, "%v%d installs a replica snapshot", id, index)
}

func (m layoutModel) findViolation(s layoutState) string {
	if s.backup.isWrong {
		return "the restored value differs from the backup's snapshot"
	}
	group := s.groups[s.owner]
	for index, replica := range group.replicas {
		if replica.isFilterStale {
			replica.delta = 0
		}
		replica.delta |= s.intent
		for snapshot := range s.now + 1 {
			actual, expected := s.readValue(replica.layoutView, snapshot), s.getExpectedValue(snapshot)
			if snapshot >= group.watermark && actual != expected {
				return fmt.Sprintf("%v%d reads value %d at timestamp %d, expected %d", s.owner, index, actual, snapshot, expected)
			}
			acceptsPrepare := replica.delta.getNewest() <= snapshot && (snapshot >= group.watermark || !m.rules.has(refuseOldPrepares))
			if acceptsPrepare && snapshot < s.now {
				return fmt.Sprintf("%v%d misses a write conflict for snapshot %d", s.owner, index, snapshot)
			}
		}
	}
	return ""
}

func TestLayout(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[layoutState] {
		return layoutModel{rules: rules, maxWriteCount: chooseBound(2, 3), maxMoveCount: 2, maxBackupCount: 2}
	}, []namedRule{
		{mergeBelowWatermark, "I19 merge at or below the logged watermark"},
		{refuseOldPrepares, "I19 refuse a prepare below the watermark"},
		{moveFromOneView, "I20 one view for a move"},
		{snapshotFromOneView, "I20 one view for a replica snapshot"},
		{backUpFromOneView, "I20 one view for a backup"},
		{checkBackupWatermark, "I20 a backup makes the checks of I3"},
		{updateDeltaFilter, "I20 no false negative in the filter"},
		{clipAtFinish, "I21 clip at finish"},
		{clipAtCancel, "I21 clip at cancel"},
		{skipMergeInMove, "I21 no merge in an open move"},
		{keepListedTombstones, "I21 a tombstone stays for a listed segment"},
		{adoptWatermark, "I9 adopt the higher watermark"},
		{backUpIntents, "a backup has committed intents"},
		{backUpCompleteManifest, "a backup is a complete manifest"},
		{skipGCInMove, "no GC in an open move"},
		{copyKeyBounds, "copies and manifests keep key bounds"},
		{filterBackupByTimestamp, "a backup omits versions above its timestamp"},
		{keepTombstonesDuringMerge, "a tombstone stays during a merge"},
		{cancelMergeAtMove, "a move cancels running merges"},
		{cancelMergeAtSnapshot, "a replica snapshot cancels running merges"},
		{transferOncePerMove, "one view per move ID"},
	})
}
