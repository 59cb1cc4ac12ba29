package commitclock

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const second, year = 1_000_000, 365 * 86400 * second

func findTimestamp(clock *Clock, targetTime int64) uint64 {
	search := NewSearch(targetTime)
	search.AddChunks(clock.ListChunks(), 0)
	return search.GetTimestamp()
}

func TestJumpAffectsOnlyItsOwnSamples(t *testing.T) {
	for _, jump := range []int64{0, year, -year, 3600 * second, -3600 * second} {
		var clock Clock
		for timestamp := int64(1); timestamp <= 30; timestamp++ {
			sample := Sample{Time: 2*year + timestamp*second/2, Timestamp: uint64(timestamp)}
			if timestamp > 10 && timestamp < 20 {
				sample.Time += jump
			}
			clock.Add(sample)
		}
		for _, timestamp := range []int64{2, 10, 21, 30} {
			assert.EqualValues(t, timestamp, findTimestamp(&clock, 2*year+timestamp*second/2-1), "jump %d", jump)
		}
	}
}

func TestNoCommitAppearsEarlyAndMemoryIsBounded(t *testing.T) {
	const step, count = 100, 4 * maxSampleCount
	var clock Clock
	for timestamp := int64(1); timestamp <= count; timestamp++ {
		clock.Add(Sample{Time: timestamp * step, Timestamp: uint64(timestamp)})
	}
	assert.Less(t, clock.GetSizeBytes(), 9<<20)
	for timestamp, maxDelay := range map[int64]int64{54_321: second, count - 123: resolutionMicroseconds} {
		delay := (timestamp - int64(findTimestamp(&clock, timestamp*step))) * step
		assert.True(t, delay >= 0 && delay <= maxDelay, "timestamp %d has the delay %d", timestamp, delay)
	}
}

func TestCutsCoverEachSampleOnce(t *testing.T) {
	var clock Clock
	for timestamp := int64(1); timestamp <= 100; timestamp++ {
		clock.Add(Sample{Time: timestamp * second / 7, Timestamp: uint64(timestamp)})
	}
	for after := uint64(1); after <= 100; {
		clock.DropBelow(after)
		chunks, end := clock.Cut(after, after+1+after%20, 2)
		for _, chunk := range chunks {
			for index := range chunk.TimeOffsets {
				require.Equal(t, after, GetSample(chunk, index).Timestamp)
				after++
			}
		}
		require.Equal(t, after%101, end.Timestamp)
	}
}

func TestRoundedCommitTimeIsNotLater(t *testing.T) {
	const timestamp, readTime = 2, second + resolutionMicroseconds + 10
	var clock Clock
	clock.Add(Sample{Time: second, Timestamp: timestamp - 2})
	clock.Add(Sample{Time: readTime - 1, Timestamp: timestamp - 1})
	clock.Add(Sample{Time: readTime + 1, Timestamp: timestamp})
	require.False(t, IsCommittedAfter(clock.ListChunks(), timestamp+1, timestamp, readTime), "a merged sample")
	require.True(t, IsCommittedAfter(clock.ListChunks(), timestamp+1, timestamp, second), "an earlier time of the same chunk")
	for index := range int64(2 * maxSampleCount) {
		clock.Add(Sample{Time: readTime + (index+1)*resolutionMicroseconds, Timestamp: timestamp + 1 + uint64(index)})
	}
	const latestTimestamp = timestamp + 1 + 2*maxSampleCount
	require.False(t, IsCommittedAfter(clock.ListChunks(), latestTimestamp, timestamp, readTime), "a reduced chunk")
	require.True(t, IsCommittedAfter(clock.ListChunks(), latestTimestamp, timestamp, second-1))
}

func TestCutKeepsARunWithALongGap(t *testing.T) {
	for _, continuesRun := range []bool{false, true} {
		var clock Clock
		clock.Add(Sample{Time: second, Timestamp: 1})
		clock.Add(Sample{Time: 3 * MaxRegularGap, Timestamp: 1, ContinuesRun: continuesRun})
		clock.Add(Sample{Time: second, Timestamp: 1})
		clock.Add(Sample{Time: MaxRegularGap, Timestamp: 2})
		chunks, _ := clock.Cut(1, 3, 10)
		var runs Runs
		runs.AddChunks(chunks, 0)
		require.Equal(t, continuesRun, runs.FindOverlap(2*second) != nil)
	}
}
