package commitclock

import (
	"fmt"
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// MaxIgnoredStep is the largest step back that is taken for the imprecision of the clock.
const MaxIgnoredStep = 10 * time.Millisecond

// DriftDivisor bounds the drift: two monotonic clocks are assumed to differ by at most one part in it.
const DriftDivisor = 1000

// Runs are the periods that a clock has passed, in the order in which it did.
type Runs []*metapb.ClockRun

// Add takes the time of the next sample, which is in the log file with logNumber.
func (r *Runs) Add(sampleTime int64, logNumber uint64) {
	r.addSample(Sample{Time: sampleTime}, logNumber)
}

func (r *Runs) addSample(sample Sample, logNumber uint64) {
	if runs := *r; len(runs) > 0 {
		last := runs[len(runs)-1]
		if gap := sample.Time - last.EndTime; gap >= -MaxIgnoredStep.Microseconds() && (gap <= MaxRegularGap || sample.ContinuesRun) {
			last.EndTime = max(last.EndTime, sample.Time)
			return
		}
	}
	r.Begin(sample.Time, logNumber)
}

// Begin is Add for a sample that does not continue the earlier ones.
func (r *Runs) Begin(sampleTime int64, logNumber uint64) {
	*r = append(*r, &metapb.ClockRun{StartTime: sampleTime, EndTime: sampleTime, FirstLogNumber: logNumber})
}

// AddChunks is Add for all samples of chunks.
func (r *Runs) AddChunks(chunks []*metapb.ClockChunk, logNumber uint64) {
	for _, chunk := range chunks {
		for index := range chunk.TimeOffsets {
			r.addSample(GetSample(chunk, index), logNumber)
		}
	}
}

// FindOverlap returns the longest period around targetTime that the clock has passed more than once, with a gap that directly follows it, or nil.
// Such a time names no single state. The period excludes its StartTime.
func (r Runs) FindOverlap(targetTime int64) *metapb.ClockRun {
	period := r.findAmbiguousPeriod(targetTime)
	for earlier := period; earlier != nil; earlier = r.findAmbiguousPeriod(period.StartTime) {
		period.StartTime = earlier.StartTime
	}
	for later := period; later != nil; later = r.findAmbiguousPeriod(period.EndTime + 1) {
		period.EndTime = later.EndTime
	}
	return period
}

// findAmbiguousPeriod is findFirstOverlap, but also returns a gap after an overlap. A Search would give the state before that gap, which is ambiguous.
func (r Runs) findAmbiguousPeriod(targetTime int64) *metapb.ClockRun {
	gap := &metapb.ClockRun{StartTime: math.MinInt64, EndTime: math.MaxInt64}
	for _, run := range r {
		switch {
		case run.EndTime < targetTime:
			gap.StartTime = max(gap.StartTime, run.EndTime)
		case run.StartTime >= targetTime:
			gap.EndTime = min(gap.EndTime, run.StartTime)
		default:
			return r.findFirstOverlap(targetTime)
		}
	}
	if gap.EndTime == math.MaxInt64 || r.findFirstOverlap(gap.StartTime) == nil {
		return nil
	}
	return gap
}

// DescribeOverlap returns the reason for refusing a time within period, and the nearest other times.
func DescribeOverlap(period *metapb.ClockRun, formatTime func(microseconds int64) string) string {
	return fmt.Sprintf("meta's leader changed during a commit, or its clock has passed that time more than once; the nearest unambiguous times are %s and %s",
		formatTime(period.StartTime), formatTime(period.EndTime+1))
}

func (r Runs) findFirstOverlap(targetTime int64) *metapb.ClockRun {
	var first *metapb.ClockRun
	for _, run := range r {
		if targetTime <= run.StartTime || targetTime > run.EndTime {
			continue
		}
		if first != nil {
			return &metapb.ClockRun{StartTime: max(first.StartTime, run.StartTime), EndTime: min(first.EndTime, run.EndTime)}
		}
		first = run
	}
	return nil
}
