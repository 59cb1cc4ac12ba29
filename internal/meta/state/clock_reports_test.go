package state

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestLongUndoneStepCountsOnlyAfterAPauseOfTheLeader(t *testing.T) {
	for _, readingGap := range []time.Duration{time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			m := &Machine{state: &state{}}
			m.SetWallClock(time.Now)
			// A pause before the last reply hides no later step.
			m.timer.readLocked()
			time.Sleep(time.Minute)
			report := &metapb.ReportClockRequest{ReadingGapCount: m.RecordClockReport(&metapb.ReportClockRequest{}), StepDuration: 3 * time.Second.Microseconds()}
			for range 4 {
				time.Sleep(readingGap)
				m.timer.readLocked()
			}
			report.RepeatedPeriod = &metapb.ClockRun{StartTime: time.Now().UnixMicro(), EndTime: time.Now().Add(time.Minute).UnixMicro()}
			m.RecordClockReport(report)
			require.Equal(t, readingGap > maxRegularReadingGap, len(m.timer.reportedTimes) > 0, "readings every %v", readingGap)
		})
	}
}
