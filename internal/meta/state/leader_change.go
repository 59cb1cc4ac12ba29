package state

import (
	"encoding/binary"
	"time"

	"ordex.invalid/ordex.git/internal/api/commitclock"
)

// leaderClockEstimate is a lower bound of the wall clock of the last entries' leader, continued on this member's monotonic clock.
type leaderClockEstimate struct {
	// startTime is that of the first observation. An offset is an entry's wall time less the time from startTime to its arrival.
	startTime, windowStartTime time.Time
	// maxOffsets cover the previous window and the current one. A delayed entry thus does not lower the bound, and a clock that is set back soon does.
	maxOffsets [2]int64
}

func (e *leaderClockEstimate) observe(entryTime int64, now time.Time) {
	if e.startTime.IsZero() {
		*e = leaderClockEstimate{startTime: now, windowStartTime: now}
	}
	offset := entryTime - now.Sub(e.startTime).Microseconds()
	if now.Sub(e.windowStartTime) >= IdleEntryInterval {
		e.maxOffsets, e.windowStartTime = [2]int64{e.maxOffsets[1], offset}, now
	}
	e.maxOffsets[1] = max(e.maxOffsets[1], offset)
}

func (e *leaderClockEstimate) getWallTime(now time.Time) int64 {
	return max(e.maxOffsets[0], e.maxOffsets[1]) + now.Sub(e.startTime).Microseconds()
}

// ObserveAppend implements replication.AppendObserver.
func (m *Machine) ObserveAppend(data []byte) {
	if len(data) > wallTimeBytes && data[0] == sampledFormatVersion {
		m.timer.mutex.Lock()
		defer m.timer.mutex.Unlock()
		m.timer.leaderClock.observe(int64(binary.LittleEndian.Uint64(data[len(data)-wallTimeBytes:])), time.Now())
	}
}

// beginTerm forgets the measurements of earlier terms, and notes which times the change of the leader makes ambiguous.
func (t *commitTimer) beginTerm(past *history) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastEndTime, t.jumpTimes, t.stepTimes, t.samples, t.sentCount = time.Time{}, nil, nil, nil, 0
	now, maxIgnoredStep := time.Now(), commitclock.MaxIgnoredStep.Microseconds()
	wallTime := t.readLocked()
	t.termStartTime, t.termStartWallTime, t.ambiguousEndTime, t.reportedTimes = now, wallTime, wallTime, nil
	if past.lastEntryTime == 0 {
		return
	}
	previousClockTime := past.lastEntryTime
	if !t.leaderClock.startTime.IsZero() {
		previousClockTime = max(previousClockTime, t.leaderClock.getWallTime(now))
	}
	if len(past.proposedSamples) > 0 {
		t.samples = past.buildUncertainSamples(max(wallTime, previousClockTime))
	}
	if past.lastEntryTime-wallTime > maxIgnoredStep {
		// The estimate of a member that has just started lacks the idle time after the last entry.
		previousClockTime = max(previousClockTime, past.lastEntryTime+IdleEntryInterval.Microseconds())
	}
	if previousClockTime-wallTime > maxIgnoredStep {
		t.stepTimes, t.ambiguousEndTime = []int64{previousClockTime, wallTime}, previousClockTime
	}
}

// buildUncertainSamples replaces the lost measurements of proposedSamples, whose commits became visible at some time up to endTime.
// The result passes that period twice, so its times are refused. It has the last timestamp, since an archive may have the earlier ones.
func (h *history) buildUncertainSamples(endTime int64) []commitclock.Sample {
	startTime, last := h.proposedSamples[0].Time, h.proposedSamples[len(h.proposedSamples)-1]
	last.Time = max(last.Time, h.clock.GetLastTime())
	if endTime-startTime <= commitclock.MaxIgnoredStep.Microseconds() {
		return []commitclock.Sample{last}
	}
	end := commitclock.Sample{Time: endTime, Timestamp: last.Timestamp, ContinuesRun: true}
	start := commitclock.Sample{Time: startTime, Timestamp: last.Timestamp}
	if endTime-startTime <= 2*commitclock.MaxRegularGap {
		return []commitclock.Sample{last, end, start, end}
	}
	// The rest is refused as a gap. If the clock has only jumped over it, it can pass those times later.
	end.Time = startTime + commitclock.MaxRegularGap
	return []commitclock.Sample{last, end, start, end, {Time: endTime, Timestamp: last.Timestamp}}
}

// GetTakeoverDelay returns how long a new leader must wait until its clock is past every time that its predecessor's can have shown.
// It is 0 unless the member has just started, since beginTerm then has too low an estimate of that clock.
func (m *Machine) GetTakeoverDelay() time.Duration {
	lastEntryTime := m.GetLastEntryTime()
	t := &m.timer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if startTime := t.leaderClock.startTime; !startTime.IsZero() && time.Since(startTime) >= IdleEntryInterval {
		return 0
	}
	delay := time.UnixMicro(lastEntryTime).Add(IdleEntryInterval).Sub(t.readWallClock())
	if delay > IdleEntryInterval+commitclock.MaxIgnoredStep {
		// beginTerm has noted a step.
		return 0
	}
	return max(delay, 0)
}
