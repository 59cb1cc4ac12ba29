package simulation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

func formatReadTime(readTime time.Time) string {
	return fmt.Sprintf("SET ordex.read_time = '%s'; ", continuous.FormatTime(readTime.UnixMicro()))
}

func TestPastReadHasExactlyTheCommitsThatWereVisible(t *testing.T) {
	runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
		const clockResolution = 250 * time.Microsecond
		const countSQL = "SELECT count(*) FROM accounts"
		for _, member := range s.metas {
			s.network.SlowDown(member.address, 2*time.Millisecond)
		}
		load, stopLoad := context.WithCancel(s.t.Context())
		var writers sync.WaitGroup
		for index := range 4 {
			writer := s.connect(0)
			writers.Go(func() {
				for id := 10 + index; load.Err() == nil; id += 4 {
					_, err := writer.session.send(simpleQuery, fmt.Sprintf("INSERT INTO accounts VALUES (%d, 0)", id))
					assert.NoError(s.t, err)
				}
			})
		}
		pastReader, counts := s.connect(1), map[time.Time]int{}
		for range 40 {
			lowerBound := s.execute(countSQL)[0][0]
			time.Sleep(clockResolution)
			readTime := time.Now()
			counts[readTime] = pastReader.execute("%s", formatReadTime(readTime)+countSQL)[0][0]
			assert.GreaterOrEqual(s.t, counts[readTime], lowerBound)
		}
		stopLoad()
		writers.Wait()

		// With stalled followers, the entry of a commit is proposed long before it is applied.
		before := s.execute(countSQL)[0][0]
		for _, from := range s.metas {
			for _, to := range s.metas {
				s.network.HoldLink(Link{from.address, to.address}, 100*time.Millisecond)
			}
		}
		counts[time.Now().Add(80*time.Millisecond)] = before
		s.execute("INSERT INTO accounts VALUES (-1, 0)")
		time.Sleep(5 * time.Second)
		requireCounts := func() {
			for readTime, expected := range counts {
				require.Equal(s.t, expected, pastReader.execute("%s", formatReadTime(readTime)+countSQL)[0][0], "at %v", readTime)
			}
		}
		requireCounts()
		for _, member := range s.metas {
			member.crash(100)
			member.restart()
		}
		s.waitUntil(progress, s.checkHealth)
		requireCounts()
	})
}

func TestTimeThatTheClockPassedTwiceIsRefused(t *testing.T) {
	const step = 20 * time.Second
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, t.TempDir(), 1, "--history-retention=1h")
		a.startArchiving(day)
		before := a.insertRow()
		// The step is shorter than the idle time before it, so the times of the commits still ascend.
		time.Sleep(step + 5*time.Second)
		ambiguous := a.change("SELECT 1")
		time.Sleep(100 * time.Millisecond)
		a.clockOffset.Store(int64(-step))
		a.query("DELETE FROM t WHERE id > 50")
		a.clockOffset.Store(0)
		time.Sleep(time.Second)
		after := a.insertRow()

		a.requireRestorable(before, after)
		require.ErrorContains(t, a.restore(ambiguous), "more than once")
		_, err := a.send(formatReadTime(ambiguous.time) + "SELECT count(*) FROM t")
		require.True(t, sqlerror.HasCode(err, pgerrcode.SnapshotTooOld), "error: %v", err)
		for _, state := range []tableState{before, after} {
			require.Equal(t, state.rows[0][0], a.query(formatReadTime(state.time) + "SELECT count(*) FROM t")[0][0])
		}
		a.requireListedTimesRestorable(2)
	})
}

func TestListOmitsADowntime(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		time.Sleep(2 * time.Second)
		a.runWithoutGateways(func() {
			a.metas[0].crash(100)
			time.Sleep(90 * time.Second)
			a.metas[0].restart()
		})
		a.requireRestorable(a.insertRow())
		a.requireListedTimesRestorable(2)
	})
}

func (a *archiveTest) requireListedTimesRestorable(expectedRangeCount int) {
	ranges := a.listRanges()
	require.Len(a.t, ranges, expectedRangeCount)
	for _, period := range ranges {
		from, _ := time.Parse(time.RFC3339, period.From)
		to, _ := time.Parse(time.RFC3339, period.To)
		a.requireRestorable(tableState{time: from}, tableState{time: from.Add(to.Sub(from) / 2)}, tableState{time: to})
	}
}

func TestAnsweredTimeSurvivesAStepBetweenTwoLeaders(t *testing.T) {
	runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
		time.Sleep(20 * time.Second)
		readTime := time.Now()
		s.connectAtCurrentTime().requireBalances(0, 0, 0)
		for _, member := range s.metas {
			member.crash(100)
		}
		s.clockOffset.Store(int64(-8 * time.Second))
		for _, member := range s.metas {
			member.restart()
		}
		s.incrementEverySecond(12)
		s.execute("%s", formatReadTime(readTime))
		s.requireSnapshotTooOld()
	})
}

func TestIdleTimeThatTwoLeadersPassedIsRefused(t *testing.T) {
	for _, step := range []time.Duration{0, 8 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
				time.Sleep(20 * time.Second)
				readTime := time.Now()
				for _, member := range s.metas {
					member.crash(100)
				}
				s.clockOffset.Store(int64(-step))
				for _, member := range s.metas {
					member.restart()
				}
				s.incrementEverySecond(12)
				s.execute("%s", formatReadTime(readTime.Add(-step-2*time.Second)))
				s.requireBalances(0, 0, 0)
				s.execute("%s", formatReadTime(readTime))
				if step == 0 {
					s.requireBalances(0, 0, 0)
				} else {
					s.requireSnapshotTooOld()
				}
			})
		})
	}
}

func TestListedTimeBeforeThatOfItsBaseIsRestorable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, t.TempDir(), 1)
		a.clockOffset.Store(int64(30 * time.Second))
		a.startArchiving(day)
		a.clockOffset.Store(0)
		expected := a.insertRow()
		a.stopArchiving()
		a.requireRestorable(expected)
		a.requireListedTimesRestorable(1)
	})
}
