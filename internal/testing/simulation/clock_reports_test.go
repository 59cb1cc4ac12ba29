package simulation

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
)

// runClockReportTest starts run on an idle cluster.
func runClockReportTest(t *testing.T, run func(*shop)) {
	runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
		time.Sleep(5 * time.Second)
		run(s)
	})
}

// startClockReporter stands for a gateway whose clock has offset, since those of the simulated gateways never step.
func (s *shop) startClockReporter(offset *atomic.Int64) (reporter *metaclient.ClockReporter, stop func()) {
	node, err := transport.NewNode(transport.Config{Network: s.network.Attach("reporter"), MetaAddresses: s.metaAddresses})
	require.NoError(s.t, err)
	node.RaiseClusterVersion(version.Correctness)
	client := metaclient.New(node)
	reporter = client.NewClockReporter(func() time.Time { return time.Now().Add(time.Duration(offset.Load())) })
	ctx, cancel := context.WithCancel(s.t.Context())
	go reporter.Run(ctx)
	time.Sleep(2200 * time.Millisecond)
	return reporter, func() {
		cancel()
		node.Close()
		client.Close()
	}
}

func restartNodesAfter(nodes []*node, runDuringDowntime func()) {
	for _, stopped := range nodes {
		stopped.crash(100)
	}
	runDuringDowntime()
	for _, stopped := range nodes {
		stopped.restart()
	}
}

// readAfterCommit commits, lets the clock pass readTime, and reads at that.
func (s *shop) readAfterCommit(readTime time.Time) ([]row, error) {
	s.waitUntil(progress, s.checkHealth)
	s.connect(0).execute("UPDATE accounts SET balance = 1")
	time.Sleep(25 * time.Second)
	reply, err := s.connect(1).session.send(simpleQuery, formatReadTime(readTime)+readBalances)
	return reply.rows, err
}

func (s *shop) requireAmbiguousAfterCommit(readTime time.Time) {
	rows, err := s.readAfterCommit(readTime)
	require.ErrorContains(s.t, err, "is ambiguous", "the read gave %v", rows)
}

func TestForwardStepBeforeCrashOfMetaAndGatewayIsRefused(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		reporter, stop := s.startClockReporter(&s.clockOffset)
		s.clockOffset.Store(int64(20 * time.Second))
		readTime := reporter.ReadTime()
		stop()
		restartNodesAfter(s.metas, func() { s.clockOffset.Store(0) })
		s.requireAmbiguousAfterCommit(readTime)
	})
}

func TestForwardStepThatIsUndoneAtOnceIsRefused(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		reporter, stop := s.startClockReporter(&s.clockOffset)
		defer stop()
		s.clockOffset.Store(int64(20 * time.Second))
		readTime := reporter.ReadTime()
		s.clockOffset.Store(0)
		s.requireAmbiguousAfterCommit(readTime)
	})
}

func TestForwardStepThatIsUndoneDuringItsReportIsRefused(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		reporter, stop := s.startClockReporter(&s.clockOffset)
		defer stop()
		s.clockOffset.Store(int64(20 * time.Second))
		time.AfterFunc(time.Microsecond, func() { s.clockOffset.Store(0) })
		s.requireAmbiguousAfterCommit(reporter.ReadTime())
	})
}

func TestForwardStepDuringDowntimeOfMetaIsRefused(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		reporter, stop := s.startClockReporter(&s.clockOffset)
		defer stop()
		var readTime time.Time
		restartNodesAfter(s.metas, func() {
			s.clockOffset.Store(int64(20 * time.Second))
			readTime = reporter.ReadTime()
			s.clockOffset.Store(0)
		})
		s.requireAmbiguousAfterCommit(readTime)
	})
}

func TestStepBackDuringDowntimeOfMetaIsRefused(t *testing.T) {
	for _, survivors := range []string{"gateways", "stores"} {
		t.Run(survivors, func(t *testing.T) {
			runClockReportTest(t, func(s *shop) {
				var readTime time.Time
				restartNodesAfter(slices.Concat(s.metas, map[string][]*node{"gateways": s.stores, "stores": s.gateways}[survivors]), func() {
					time.Sleep(30 * time.Second)
					readTime = time.Now()
					s.clockOffset.Store(int64(-20 * time.Second))
				})
				s.requireAmbiguousAfterCommit(readTime)
			})
		})
	}
}

func TestStepBackDuringLongDowntimeOfMetaIsRefused(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		var readTimes []time.Time
		restartNodesAfter(s.metas, func() {
			for _, delay := range []time.Duration{5 * time.Second, 70 * time.Second, 70 * time.Second} {
				time.Sleep(delay)
				readTimes = append(readTimes, time.Now())
			}
			s.clockOffset.Store(int64(-160 * time.Second))
		})
		s.waitUntil(progress, s.checkHealth)
		time.Sleep(160 * time.Second)
		for _, readTime := range readTimes {
			s.requireAmbiguousAfterCommit(readTime)
		}
		_, err := s.readAfterCommit(readTimes[2].Add(30 * time.Second))
		require.NoError(s.t, err)
	})
}

func TestLongForwardStepDuringDowntimeOfMetaRefusesOnlyThePassedTimes(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		reporter, stop := s.startClockReporter(&s.clockOffset)
		defer stop()
		var readTime time.Time
		restartNodesAfter(s.metas, func() {
			s.clockOffset.Store(int64(200 * time.Second))
			readTime = reporter.ReadTime()
			time.Sleep(90 * time.Second)
			s.clockOffset.Store(0)
		})
		time.Sleep(time.Until(readTime))
		s.requireAmbiguousAfterCommit(readTime)
		_, err := s.readAfterCommit(readTime.Add(-time.Minute))
		require.NoError(s.t, err)
	})
}

func TestFirstTimeAfterAnUndoneJumpIsRefused(t *testing.T) {
	for _, duration := range []time.Duration{0, 5 * time.Second} {
		runClockReportTest(t, func(s *shop) {
			reporter, stop := s.startClockReporter(&s.clockOffset)
			defer stop()
			s.clockOffset.Store(int64(100 * time.Second))
			readTime := reporter.ReadTime()
			time.Sleep(duration)
			s.clockOffset.Store(0)
			time.Sleep(80 * time.Second)
			s.requireAmbiguousAfterCommit(readTime)
		})
	}
}

func TestLongDowntimeOfMetaWithoutAStepRefusesNoLaterTime(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		restartNodesAfter(s.metas, func() { time.Sleep(145 * time.Second) })
		s.waitUntil(progress, s.checkHealth)
		s.connect(0).execute("UPDATE accounts SET balance = 2")
		time.Sleep(time.Millisecond)
		readTime := time.Now()
		time.Sleep(time.Millisecond)
		rows, err := s.readAfterCommit(readTime)
		require.NoError(s.t, err)
		require.Equal(s.t, []row{{2}, {2}, {2}}, rows)
	})
}

func TestUndoneStepOfOnlyAnIsolatedGatewayRefusesNoTime(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		var offset atomic.Int64
		_, stop := s.startClockReporter(&offset)
		defer stop()
		s.network.Isolate("reporter", 12*time.Second)
		offset.Store(int64(20 * time.Second))
		time.Sleep(8 * time.Second)
		offset.Store(0)
		time.Sleep(8 * time.Second)
		rows, err := s.readAfterCommit(time.Now().Add(5 * time.Second))
		require.NoError(s.t, err)
		require.Equal(s.t, []row{{1}, {1}, {1}}, rows)
	})
}

func TestUndoneStepOfAllClocksDuringIsolationIsRefused(t *testing.T) {
	// Only the gateway reads its clock during the first step.
	for _, duration := range []time.Duration{0, 8 * time.Second} {
		runClockReportTest(t, func(s *shop) {
			reporter, stop := s.startClockReporter(&s.clockOffset)
			defer stop()
			s.network.Isolate("reporter", 12*time.Second)
			s.clockOffset.Store(int64(20 * time.Second))
			time.AfterFunc(duration+time.Microsecond, func() { s.clockOffset.Store(0) })
			readTime := reporter.ReadTime()
			time.Sleep(14 * time.Second)
			s.requireAmbiguousAfterCommit(readTime)
		})
	}
}

func TestStepsOfOnlyAGatewayRefuseNoTime(t *testing.T) {
	runClockReportTest(t, func(s *shop) {
		var offset atomic.Int64
		reporter, stop := s.startClockReporter(&offset)
		defer stop()
		offset.Store(int64(20 * time.Second))
		reporter.ReadTime()
		restartNodesAfter(s.metas, func() {
			offset.Store(int64(-20 * time.Second))
			time.Sleep(5 * time.Second)
		})
		rows, err := s.readAfterCommit(time.Now().Add(15 * time.Second))
		require.NoError(s.t, err)
		require.Equal(s.t, []row{{1}, {1}, {1}}, rows)
	})
}
