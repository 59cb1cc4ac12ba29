package state

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
)

// A commit becomes visible when the leader applies its entry, which is a replication later than the time in the entry.
// So from cluster version 5 on, the leader measures that moment, and a later entry carries the sample to all members.
// The next leader records the uncertainty about the entries whose samples were lost (leader_change.go).

const (
	// An entry of sampledFormatVersion has samples of sampleBytes and their 16-bit count between the request and the wall time.
	sampledFormatVersion, sampleBytes, sampleCountBytes = 3, 16, 2
	maxEntrySampleCount                                 = 1024
	// continuesRunFlag is a bit of an encoded sample's timestamp.
	continuesRunFlag = 1 << 63
	// A request above maxSampledRequestBytes carries no samples, so that they never make it too large.
	maxSampledRequestBytes = 1 << 20
)

// IdleEntryInterval is the longest time without a log entry while the history is in use. The next leader thus learns which
// times its predecessor's clock has passed.
const IdleEntryInterval = time.Second

// A larger step forward than maxUnsampledJump can make a gap with the idle time before it. The next run must then begin at the step.
const maxUnsampledJump = commitclock.MaxRegularGap / 4

// commitTimer is what a member has measured as the leader. It is not replicated.
type commitTimer struct {
	readWallClock func() time.Time

	mutex sync.Mutex
	// samples are not in the history's clock yet. Entries carry the first sentCount.
	samples   []commitclock.Sample
	sentCount int
	// lastWallTime was read before lastEndTime, which is on the monotonic clock.
	lastWallTime int64
	lastEndTime  time.Time
	// readingGapCount counts the readings of the wall clock that came over maxRegularReadingGap after the previous one.
	readingGapCount uint64
	// jumpTimes is empty, or has the earliest time at which the clock can have continued after a large step forward, for the next commit.
	jumpTimes []int64
	// stepTimes are the times of samples that reveal a step back, and follow jumpTimes.
	stepTimes []int64
	// reportedTimes follow stepTimes, for the period that other nodes have reported (clock_reports.go).
	reportedTimes []int64
	// The present term began at termStartWallTime, which was read after termStartTime.
	termStartWallTime int64
	termStartTime     time.Time
	// ambiguousEndTime is the end of the latest period that the election or a report has made ambiguous, or termStartWallTime.
	ambiguousEndTime int64
	// leaderClock is what the member has learned from the entries of any leader.
	leaderClock leaderClockEstimate
	// samplesAdded has room for one signal.
	samplesAdded chan struct{}
}

// readLocked returns the wall time, and notes whether the clock has been set back or has jumped since the previous call.
func (t *commitTimer) readLocked() int64 {
	startTime := time.Now()
	wallTime := t.readWallClock().UnixMicro()
	// The monotonic clock was read around both wall times, so a delay of this goroutine is not taken for a step.
	expectedTime := t.lastWallTime + startTime.Sub(t.lastEndTime).Microseconds()
	if step := expectedTime - wallTime; !t.lastEndTime.IsZero() && step > commitclock.MaxIgnoredStep.Microseconds() {
		// The step happened at some moment since the previous call.
		stepTimes := slices.Concat(t.stepTimes, []int64{expectedTime, t.lastWallTime - step})
		// Several steps count as one, since an interval of the change log must hold all samples of a timestamp.
		t.stepTimes = []int64{slices.Max(stepTimes), slices.Min(stepTimes)}
	} else if !t.lastEndTime.IsZero() && -step > maxUnsampledJump && len(t.jumpTimes)+len(t.stepTimes) == 0 {
		t.jumpTimes = []int64{t.lastWallTime - step}
	}
	endTime := time.Now()
	if endTime.Sub(t.lastEndTime) > maxRegularReadingGap {
		t.readingGapCount++
	}
	t.lastWallTime, t.lastEndTime = wallTime, endTime
	return wallTime
}

// measure notes that the commits after each of timestamps become visible now. It forgets the samples that precede proposed.
func (t *commitTimer) measure(timestamps []uint64, proposed []commitclock.Sample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := 0
	for count < len(t.samples) && (len(proposed) == 0 || t.samples[count].Timestamp < proposed[0].Timestamp) {
		count++
	}
	t.samples, t.sentCount = slices.Delete(t.samples, 0, count), max(t.sentCount-count, 0)
	if len(timestamps) == 0 {
		return
	}
	wallTime := t.readLocked()
	for _, timestamp := range timestamps {
		for index, sampleTime := range slices.Concat(t.jumpTimes, t.stepTimes, t.reportedTimes) {
			isReportedEnd := index == len(t.jumpTimes)+len(t.stepTimes)+1
			t.samples = append(t.samples, commitclock.Sample{Time: sampleTime, Timestamp: timestamp, ContinuesRun: isReportedEnd})
		}
		t.samples = append(t.samples, commitclock.Sample{Time: wallTime, Timestamp: timestamp})
		t.jumpTimes, t.stepTimes, t.reportedTimes = nil, nil, nil
	}
	select {
	case t.samplesAdded <- struct{}{}:
	default:
	}
}

// SamplesAdded signals, to one receiver, that the leader has measured a commit.
func (m *Machine) SamplesAdded() <-chan struct{} { return m.timer.samplesAdded }

// HasUnsentSamples reports whether the next entry would carry a sample.
func (m *Machine) HasUnsentSamples() bool {
	m.timer.mutex.Lock()
	defer m.timer.mutex.Unlock()
	return m.timer.sentCount < len(m.timer.samples)
}

// SetWallClock must precede the first call of Apply. The default is time.Now.
func (m *Machine) SetWallClock(readWallClock func() time.Time) { m.timer.readWallClock = readWallClock }

// WrapSampledCommand is WrapTimedCommand from cluster version 5 on. The entries must be proposed in the order of the calls.
func (m *Machine) WrapSampledCommand(method transport.Method, request []byte) []byte {
	t := &m.timer
	t.mutex.Lock()
	wallTime, unsent := t.readLocked(), t.samples[t.sentCount:]
	t.leaderClock.observe(wallTime, t.lastEndTime)
	if len(request) > maxSampledRequestBytes {
		unsent = nil
	}
	unsent = unsent[:min(len(unsent), maxEntrySampleCount)]
	trailer := make([]byte, 0, len(unsent)*sampleBytes+sampleCountBytes+wallTimeBytes)
	for _, sample := range unsent {
		if sample.ContinuesRun {
			sample.Timestamp |= continuesRunFlag
		}
		trailer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(trailer, uint64(sample.Time)), sample.Timestamp)
	}
	t.sentCount += len(unsent)
	t.mutex.Unlock()
	trailer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(trailer, uint16(len(unsent))), uint64(wallTime))
	return slices.Concat([]byte{sampledFormatVersion, byte(method)}, request, trailer)
}

// cutSamples splits an entry of sampledFormatVersion without its wall time. rest is nil if data is too short.
func cutSamples(data []byte) (rest []byte, samples []commitclock.Sample) {
	end := len(data) - sampleCountBytes
	if end < 0 {
		return nil, nil
	}
	start := end - sampleBytes*int(binary.LittleEndian.Uint16(data[end:]))
	if start < 0 {
		return nil, nil
	}
	for encoded := range slices.Chunk(data[start:end], sampleBytes) {
		timestamp := binary.LittleEndian.Uint64(encoded[8:])
		samples = append(samples, commitclock.Sample{
			Time: int64(binary.LittleEndian.Uint64(encoded)), Timestamp: timestamp &^ continuesRunFlag, ContinuesRun: timestamp&continuesRunFlag != 0,
		})
	}
	return data[:start], samples
}

// addMeasuredSamples adds to clock the measured samples in place of the proposed ones, and returns the proposed ones after the last of them.
func addMeasuredSamples(clock *commitclock.Clock, proposed, measured []commitclock.Sample) []commitclock.Sample {
	for index, sample := range measured {
		for ; len(proposed) > 0 && proposed[0].Timestamp < sample.Timestamp; proposed = proposed[1:] {
			addProposedSample(clock, proposed[0])
		}
		if len(proposed) == 0 || proposed[0].Timestamp != sample.Timestamp {
			continue
		}
		clock.Add(sample)
		// A step back has several samples with one timestamp.
		if index+1 == len(measured) || measured[index+1].Timestamp != sample.Timestamp {
			proposed = proposed[1:]
		}
	}
	return proposed
}

// addProposedSample dates an entry no earlier than the previous one, which may have been applied after its proposal.
func addProposedSample(clock *commitclock.Clock, sample commitclock.Sample) {
	sample.Time = max(sample.Time, clock.GetLastTime())
	clock.Add(sample)
}

// getClockLocked returns a clock with all commits from timestamp on.
func (m *Machine) getClockLocked(timestamp uint64) *commitclock.Clock {
	clock := m.state.history.clock.CloneFrom(timestamp)
	m.timer.mutex.Lock()
	defer m.timer.mutex.Unlock()
	for _, sample := range addMeasuredSamples(&clock, m.state.history.proposedSamples, m.timer.samples) {
		addProposedSample(&clock, sample)
	}
	return &clock
}

// ObservePresent returns the applied timestamp with the wall time, and the term of the last applied entry. If hasStep, the clock
// has been set back or has jumped, and only a commit can record that.
func (m *Machine) ObservePresent() (present commitclock.Sample, term uint64, hasStep bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	m.timer.mutex.Lock()
	defer m.timer.mutex.Unlock()
	present = commitclock.Sample{Time: m.timer.readLocked(), Timestamp: m.state.view.Timestamp}
	if version.Cluster(m.state.clusterVersion) < version.Correctness {
		m.timer.jumpTimes, m.timer.stepTimes = nil, nil
	}
	return present, m.state.applied.Term, len(m.timer.jumpTimes)+len(m.timer.stepTimes)+len(m.timer.reportedTimes) > 0
}

// ListClockChunks returns the samples of the commit clock.
func (m *Machine) ListClockChunks() []*metapb.ClockChunk {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.getClockLocked(0).ListChunks()
}

// GetLastSampleTime returns the time of the latest commit, or 0.
func (m *Machine) GetLastSampleTime() int64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.getClockLocked(m.state.view.Timestamp).GetLastTime()
}

// IsClockSampleDue reports whether the commit clock needs a sample.
func (m *Machine) IsClockSampleDue() bool {
	present, _, hasStep := m.ObservePresent()
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return hasStep || m.getClockLocked(present.Timestamp).IsSampleDue(present.Time)
}

// GetLastEntryTime returns the wall time of the last entry, or 0 below cluster version 5.
func (m *Machine) GetLastEntryTime() int64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.history.lastEntryTime
}
