package commitclock

import (
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// MaxRegularGap is the longest time between two samples that is not suspected to be a jump of the clock.
const MaxRegularGap = int64(time.Minute / time.Microsecond)

// A longer gap is either a downtime or a jump of the clock. If the jump corrects a clock that was set back, the commits
// before it are later than the times within it. So only its first readableGapDuration is readable, which gives the state before it.
const readableGapDuration = int64(time.Second / time.Microsecond)

// Search finds the timestamp that was the latest at a time, from samples in commit order.
//
// A clock that has jumped passes some times more than once. The search takes the first passage between two close samples,
// or else the jump or downtime that began closest before the time, so that it includes no later commit.
type Search struct {
	targetTime, previousTime int64
	// timestamp is the result so far, and startTime that of the sample before it.
	timestamp uint64
	startTime int64
	isFinal   bool
}

// NewSearch returns a search for targetTime, which it finds only after the first sample.
func NewSearch(targetTime int64) *Search {
	return &Search{targetTime: targetTime, previousTime: math.MaxInt64, startTime: math.MinInt64}
}

// Add takes the next sample.
func (s *Search) Add(sample Sample) {
	if s.previousTime == math.MaxInt64 && s.targetTime <= sample.Time {
		// The time precedes the samples, so a gap that has it is the correction of a clock that was set back.
		s.startTime = math.MaxInt64
	}
	isPassed, gap := s.targetTime <= sample.Time, sample.Time-s.previousTime
	if !s.isFinal && s.previousTime < s.targetTime && (isPassed || gap < -MaxRegularGap) {
		if s.isFinal = isPassed && gap <= MaxRegularGap; s.isFinal || s.previousTime > s.startTime {
			s.timestamp, s.startTime = sample.Timestamp, s.previousTime
		}
	}
	s.previousTime = sample.Time
}

// AddChunks takes the samples of chunks from minTimestamp on.
func (s *Search) AddChunks(chunks []*metapb.ClockChunk, minTimestamp uint64) {
	for _, chunk := range chunks {
		for index := 0; index < len(chunk.TimeOffsets) && !s.IsFinal(); index++ {
			if sample := GetSample(chunk, index); sample.Timestamp >= minTimestamp {
				s.Add(sample)
			}
		}
	}
}

// IsFinal reports that no later sample can change the result.
func (s *Search) IsFinal() bool { return s.isFinal }

// GetTimestamp returns the result, or 0 if the samples do not pass the time.
func (s *Search) GetTimestamp() uint64 { return s.timestamp }

// FindGap reports whether the result must be refused because targetTime is within a gap, and the last readable time before that.
func (s *Search) FindGap() (lastTime int64, isInGap bool) {
	if s.isFinal || s.timestamp == 0 {
		return 0, false
	}
	lastTime = s.startTime + readableGapDuration
	return lastTime, s.targetTime > lastTime
}
