package protocolmodel

import "testing"

// Two transactions each write the same two keys, which lie in different groups.
// A replica may have applied any prefix of its group's log.
const (
	transactionCount = 2
	groupCount       = 2
	// A log has a prepare and a resolution per transaction, and meta a commit
	// record and a record of the resolution.
	maxLogLength = 2 * transactionCount
	maxTimestamp = 2 * transactionCount
)

const (
	waitForRequiredIndex ruleSet = 1 << iota
	commitAfterAllPrepares
	hideLaterIntents
	refuseAbortedCommit
	checkNewerVersions
	forgetAfterRequiring
	forgetAfterWatermark
)

type outcome uint8

const (
	undecided outcome = iota
	committed
	aborted
)

// keyState is a key after some prefix of the log. Transactions are numbered from 1.
type keyState struct {
	intentOwner uint8
	// versions holds the timestamp of each transaction's version, or 0.
	versions [transactionCount + 1]uint8
}

type groupLog struct {
	length uint8
	// states is indexed by the length of the applied prefix.
	states [maxLogLength + 1]keyState
}

func (l *groupLog) appendEntry(next keyState) {
	l.length++
	l.states[l.length] = next
}

type transaction struct {
	hasBegun, isForgotten           bool
	outcome                         outcome
	snapshot, timestamp, resolvedAt uint8
	prepareIndexes                  [groupCount]uint8
}

type commitState struct {
	logs                 [groupCount]groupLog
	transactions         [transactionCount + 1]transaction
	timestamp, watermark uint8
	// required holds the required indexes as of each timestamp.
	required [maxTimestamp + 1][groupCount]uint8
}

func (s *commitState) addRecord(indexes [groupCount]uint8) {
	s.timestamp++
	for group, index := range indexes {
		s.required[s.timestamp][group] = max(s.required[s.timestamp-1][group], index)
	}
}

type commitModel struct{ rules ruleSet }

func (commitModel) getInitialState() commitState { return commitState{} }

func (m commitModel) listSteps(s commitState, emit emitFunc[commitState]) {
	if next := s; s.watermark < s.timestamp {
		next.watermark++
		emit(next, "raise the watermark")
	}
	for id := uint8(1); id <= transactionCount; id++ {
		if next := s; !s.transactions[id].hasBegun {
			next.transactions[id] = transaction{hasBegun: true, snapshot: s.timestamp}
			emit(next, "begin")
			continue
		}
		for group := range groupCount {
			m.listGroupSteps(s, id, group, emit)
		}
		m.listMetaSteps(s, id, emit)
	}
}

func (m commitModel) listGroupSteps(s commitState, id uint8, group int, emit emitFunc[commitState]) {
	owner, log := &s.transactions[id], &s.logs[group]
	key := log.states[log.length]
	hasNewerVersion := max(key.versions[1], key.versions[2]) > owner.snapshot && m.rules.has(checkNewerVersions)
	switch {
	case owner.prepareIndexes[group] == 0 && key.intentOwner == 0 && !hasNewerVersion:
		key.intentOwner = id
		log.appendEntry(key)
		owner.prepareIndexes[group] = log.length
		emit(s, "prepare")
	case key.intentOwner == id && owner.outcome != undecided:
		key.intentOwner, key.versions[id] = 0, owner.timestamp
		log.appendEntry(key)
		emit(s, "resolve")
	}
}

func (m commitModel) listMetaSteps(s commitState, id uint8, emit emitFunc[commitState]) {
	current := s.transactions[id]
	if next := s; current.outcome == undecided {
		next.transactions[id].outcome = aborted
		emit(next, "abort")
	}
	isPrepared := current.prepareIndexes[0] != 0 && (current.prepareIndexes[1] != 0 || !m.rules.has(commitAfterAllPrepares))
	mayCommit := current.outcome == undecided || current.outcome == aborted && !m.rules.has(refuseAbortedCommit)
	if next := s; isPrepared && mayCommit && current.snapshot >= s.watermark {
		next.addRecord(current.prepareIndexes)
		next.transactions[id].outcome, next.transactions[id].timestamp = committed, next.timestamp
		emit(next, "commit")
	}
	isResolved := current.outcome == committed
	for _, log := range s.logs {
		isResolved = isResolved && log.states[log.length].intentOwner != id
	}
	if next := s; isResolved && current.resolvedAt == 0 {
		next.addRecord([groupCount]uint8{s.logs[0].length, s.logs[1].length})
		next.transactions[id].resolvedAt = next.timestamp
		emit(next, "require the resolution")
	}
	mayForget := current.resolvedAt != 0 && (current.resolvedAt <= s.watermark || !m.rules.has(forgetAfterWatermark))
	if next := s; mayForget || isResolved && current.timestamp <= s.watermark && !m.rules.has(forgetAfterRequiring) {
		next.transactions[id].isForgotten = true
		emit(next, "drop the commit record")
	}
}

// isVisible reports whether a read of key at snapshot finds a transaction's write (I4).
func (m commitModel) isVisible(s *commitState, key keyState, id, snapshot uint8) bool {
	if owner := s.transactions[id]; key.intentOwner == id {
		return owner.outcome == committed && !owner.isForgotten && (owner.timestamp <= snapshot || !m.rules.has(hideLaterIntents))
	}
	return key.versions[id] != 0 && key.versions[id] <= snapshot
}

// findViolation tries every read that is possible now: any snapshot that is not
// below the watermark, on any replica that would answer it.
func (m commitModel) findViolation(s commitState) string {
	for snapshot := s.watermark; snapshot <= s.timestamp; snapshot++ {
		for group, log := range s.logs {
			for applied := range log.length + 1 {
				if applied < s.required[snapshot][group] && m.rules.has(waitForRequiredIndex) {
					continue
				}
				for id := uint8(1); id <= transactionCount; id++ {
					owner := s.transactions[id]
					if m.isVisible(&s, log.states[applied], id, snapshot) != (owner.outcome == committed && owner.timestamp <= snapshot) {
						return "a read does not see exactly the commits up to its snapshot"
					}
				}
			}
		}
	}
	if a, b := s.transactions[1], s.transactions[2]; a.timestamp > b.snapshot && b.timestamp > a.snapshot {
		return "two concurrent writers of a key have both committed"
	}
	return ""
}

func TestCommitProtocol(t *testing.T) {
	t.Parallel()
	checkRules(t, func(rules ruleSet) model[commitState] { return commitModel{rules} }, []namedRule{
		{waitForRequiredIndex, "replicas wait for the required index"},
		{commitAfterAllPrepares, "the commit is sent after every prepare is acknowledged"},
		{hideLaterIntents, "an intent that committed after the snapshot is invisible"},
		{refuseAbortedCommit, "meta refuses the commit of an aborted transaction"},
		{checkNewerVersions, "prepares refuse keys with newer versions"},
		{forgetAfterRequiring, "a commit record stays until its resolution is required"},
		{forgetAfterWatermark, "a commit record stays until the watermark passes its resolution"},
	})
}
