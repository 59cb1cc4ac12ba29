package state

import (
	"time"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

// maxReportAge bounds how far back a report makes times ambiguous, since all times from there to the present are refused.
// The samples of its period thus have no gap.
const maxReportAge = commitclock.MaxRegularGap / 2

// A running leader reads its clock more often than once in maxRegularReadingGap, so it sees any step that lasts longer.
const maxRegularReadingGap = IdleEntryInterval * 3 / 2

// RecordClockReport makes the next commit record the times that the clock has passed twice according to report.
func (m *Machine) RecordClockReport(report *metapb.ReportClockRequest) (readingGapCount uint64) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	t := &m.timer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if report.LeaderTerm != 0 && report.LeaderTerm != m.state.applied.Term {
		t.addReportedPeriodLocked(t.termStartWallTime, report.LeaderTime-time.Since(t.termStartTime).Microseconds(), report.LeaderTimeAge)
	}
	t.readLocked()
	// The leader has either seen an observable step itself, or only the sender's clock has stepped.
	isObservable := report.LeaderTerm == m.state.applied.Term && report.ReadingGapCount == t.readingGapCount &&
		report.StepDuration > maxRegularReadingGap.Microseconds()
	if period := report.RepeatedPeriod; period != nil && !isObservable {
		t.addReportedPeriodLocked(period.StartTime, period.EndTime, report.StepDuration)
	}
	return t.readingGapCount
}

// addReportedPeriodLocked takes a clock that ran for passedDuration up to endTime, and is back at startTime. It may have skipped the earlier times.
func (t *commitTimer) addReportedPeriodLocked(startTime, endTime, passedDuration int64) {
	wallTime := t.readLocked()
	minStartTime := wallTime - maxReportAge
	if endTime <= max(t.ambiguousEndTime, minStartTime)+commitclock.MaxIgnoredStep.Microseconds() {
		return
	}
	startTime = min(max(startTime, minStartTime), wallTime)
	if len(t.reportedTimes) > 0 {
		startTime = min(startTime, t.reportedTimes[2])
	}
	// The run reaches back to the last sample of an idle leader. The lower bound endTime has proved a step, and the upper one limits it.
	runStartTime := max(startTime, endTime-max(commitclock.MaxRegularGap, passedDuration+commitclock.MaxRegularGap/2))
	endTime += 2 * passedDuration / commitclock.DriftDivisor
	// The first two samples are a run. The commit's own sample continues the third as another.
	t.reportedTimes, t.ambiguousEndTime = []int64{runStartTime, endTime, startTime}, endTime
}

// GetTermStartTime returns the wall time at which the member applied the first entry of the present term.
func (m *Machine) GetTermStartTime() int64 {
	m.timer.mutex.Lock()
	defer m.timer.mutex.Unlock()
	return m.timer.termStartWallTime
}
