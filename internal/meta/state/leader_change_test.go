package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/commitclock"
)

func TestAllTimesBetweenAnInterruptedCommitAndTheElectionAreRefused(t *testing.T) {
	const second = int64(time.Second / time.Microsecond)
	const startTime = 1000 * second
	for _, downtimeSeconds := range []int64{30, 60, 61, 75, 120, 121, 200} {
		endTime := startTime + downtimeSeconds*second
		past := &history{proposedSamples: []commitclock.Sample{{Time: startTime, Timestamp: 1}}}
		for _, sample := range past.buildUncertainSamples(endTime) {
			past.clock.Add(sample)
		}
		past.clock.Add(commitclock.Sample{Time: endTime + 1, Timestamp: 2})
		var runs commitclock.Runs
		runs.AddChunks(past.clock.ListChunks(), 0)
		for targetTime := startTime + second; targetTime < endTime; targetTime += second {
			passCount := 0
			for _, run := range runs {
				if run.StartTime < targetTime && targetTime <= run.EndTime {
					passCount++
				}
			}
			require.NotEqual(t, 1, passCount, "second %d of %d names a state", (targetTime-startTime)/second, downtimeSeconds)
			period := runs.FindOverlap(targetTime)
			require.Equal(t, startTime, period.GetStartTime(), "second %d of %d", (targetTime-startTime)/second, downtimeSeconds)
			require.InDelta(t, endTime, period.GetEndTime(), 1)
		}
	}
}
