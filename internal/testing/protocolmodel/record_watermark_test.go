package protocolmodel

import "testing"

// A transaction has an intent at a leader and at a follower. A snapshot older than the transaction stays pinned, so only the
// record watermark lets meta forget the transaction's record.
const (
	forgetAfterResolutionIsRequired ruleSet = 1 << iota
	confirmAtRequiredPosition
	confirmAbortsToo
	refuseCommitBelowRecordWatermark
	keepForeignAborts
)

type recordWatermarkState struct {
	now, watermark, sentAt, commitTimestamp, abortTimestamp, requiredAt, readTimestamp uint8
	hasCommitRecord, hasAbortRecord, isLeaderResolved, isFollowerResolved              bool
	violation                                                                          string
}

type recordWatermarkModel struct{ rules ruleSet }

func (recordWatermarkModel) getInitialState() recordWatermarkState {
	return recordWatermarkState{now: 1}
}

func (recordWatermarkModel) findViolation(s recordWatermarkState) string { return s.violation }

func (m recordWatermarkModel) listSteps(s recordWatermarkState, emit emitFunc[recordWatermarkState]) {
	const maxTimestamp = 5
	if next := s; s.now < maxTimestamp {
		next.now++
		emit(next, "another transaction commits at %d", next.now)
		if s.isLeaderResolved && s.requiredAt == 0 {
			next.requiredAt = next.now
			emit(next, "meta requires the resolution at %d", next.now)
		}
	}
	if next := s; s.sentAt == 0 {
		next.sentAt = s.now
		emit(next, "the gateway sends the commit at %d", s.now)
	} else if !s.hasCommitRecord && !s.hasAbortRecord && s.now < maxTimestamp && (s.sentAt >= s.watermark || !m.rules.has(refuseCommitBelowRecordWatermark)) {
		if s.commitTimestamp != 0 || s.abortTimestamp != 0 {
			next.violation = "a decided transaction commits"
		}
		next.now, next.commitTimestamp, next.hasCommitRecord = s.now+1, s.now+1, true
		emit(next, "meta applies a copy of the commit at %d", next.now)
	}
	if next := s; !s.hasCommitRecord && !s.hasAbortRecord {
		next.abortTimestamp, next.hasAbortRecord = s.now, true
		emit(next, "another node aborts the transaction")
	} else {
		next.isLeaderResolved = true
		emit(next, "the leader resolves the intent")
	}
	next := s
	next.isFollowerResolved = s.isLeaderResolved
	emit(next, "the follower catches up")

	next = s
	next.watermark = s.now
	next.hasCommitRecord = s.hasCommitRecord && (s.commitTimestamp == s.now || s.requiredAt == 0 && m.rules.has(forgetAfterResolutionIsRequired))
	next.hasAbortRecord = s.hasAbortRecord && (s.abortTimestamp == s.now || m.rules.has(keepForeignAborts))
	emit(next, "the record watermark reaches %d", s.now)
	m.listReadSteps(s, emit)
}

func (m recordWatermarkModel) listReadSteps(s recordWatermarkState, emit emitFunc[recordWatermarkState]) {
	if s.readTimestamp == 0 {
		s.readTimestamp = s.now
		emit(s, "a reader takes the snapshot %d", s.now)
		return
	}
	isConfirmed := s.readTimestamp < s.watermark && m.rules.has(confirmAtRequiredPosition) && (!s.hasAbortRecord || m.rules.has(confirmAbortsToo))
	waitsForResolution := s.requiredAt != 0 && (s.requiredAt <= s.readTimestamp || isConfirmed)
	if !s.isFollowerResolved && !waitsForResolution && !s.hasCommitRecord && s.commitTimestamp != 0 && s.commitTimestamp <= s.readTimestamp {
		s.violation = "a read misses a commit"
		emit(s, "the follower skips the intent")
	}
}

func TestRecordWatermark(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[recordWatermarkState] { return recordWatermarkModel{rules} }, []namedRule{
		{forgetAfterResolutionIsRequired, "a commit is forgotten only after its resolution is required"},
		{confirmAtRequiredPosition, "a read below the record watermark waits for the current required position"},
		{confirmAbortsToo, "it does so for an abort record too"},
		{refuseCommitBelowRecordWatermark, "a commit that was sent below the record watermark is refused"},
		{keepForeignAborts, "an abort by another node stays until the GC watermark passes it"},
	})
}
