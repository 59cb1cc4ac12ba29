package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

const (
	overloadFactor = 4
	// overloadConnectionCount is the number of a closed loop, and that of an open loop with its connections for writes.
	overloadConnectionCount = 5000
	// recoveryDuration at recoveryShare of the peak rate follows an overload.
	recoveryShare     = 0.75
	recoveryDuration  = 4 * time.Second
	hotRowWriterCount = 2000
	// hotRowWarmup covers the logins of the writers.
	hotRowWarmup = 5 * time.Second
)

func (s *Suite) withDurations(warmup, duration time.Duration) *Suite {
	changed := &Suite{Options: s.Options}
	changed.Warmup, changed.Duration = warmup, duration
	return changed
}

// startAndGetPeakRate returns the peak rate of the shared cluster.
func (s *Suite) startAndGetPeakRate(ctx context.Context) (float64, error) {
	if s.OverloadDuration < time.Second {
		return 0, fmt.Errorf("the overload duration is %s, and must be at least 1s", s.OverloadDuration)
	}
	if err := s.startShopServers(ctx, false); err != nil {
		return 0, err
	}
	return s.getPeakRate(ctx, "`peak`", s.ordex)
}

// measureOverload compares the goodput of `peak` under each kind of overload with that at its peak rate.
func (s *Suite) measureOverload(ctx context.Context) error {
	filter, err := regexp.Compile(s.QueryFilter)
	if err != nil {
		return fmt.Errorf("query filter: %w", err)
	}
	rate, err := s.startAndGetPeakRate(ctx)
	if err != nil {
		return err
	}
	// A request that queued in the driver would be late whatever the server did.
	surge := workload.RunOptions{
		Rate: recoveryShare * rate, Surge: workload.Surge{Factor: overloadFactor / recoveryShare, Duration: s.OverloadDuration},
		ConnectionCount: overloadConnectionCount * 4 / 5, MaxQueueDelay: 5 * time.Millisecond,
	}
	retrying := surge
	retrying.RetriesRefusals = true
	trials := slices.DeleteFunc([]Trial{
		s.newOverloadTrial("four times the peak rate", surge, recoveryDuration),
		s.newOverloadTrial("the same with retries", retrying, recoveryDuration),
		s.newOverloadTrial("5,000 busy connections", workload.RunOptions{ConnectionCount: overloadConnectionCount}, 0),
	}, func(trial Trial) bool { return !filter.MatchString(trial.Name) })
	series, err := s.Alternate(ctx, "`peak`", slices.Insert(trials, 0, s.newMixTrial("peak rate", s.ordex, s.ordex.getOpenLoopOptions("peak", rate)))...)
	if err != nil {
		return err
	}
	for _, overloaded := range series[1:] {
		s.Report.Add("Overload", goodput, overloaded, series[0])
		s.Report.Add("Overload", Metric{"p99 ms of refusals", func(s Sample) float64 { return s.RefusalP99 }}, overloaded)
		s.Report.Add("Overload", Metric{"seconds of refusals afterwards", s.getRecoverySeconds}, overloaded)
	}
	return nil
}

// newOverloadTrial measures the goodput of OverloadDuration, and then runs for extraDuration.
func (s *Suite) newOverloadTrial(name string, options workload.RunOptions, extraDuration time.Duration) Trial {
	return Trial{Name: name, Run: func(ctx context.Context) (Sample, error) {
		sample, err := s.withDurations(s.Warmup, s.OverloadDuration+extraDuration).runMix(ctx, s.ordex, options)
		overloaded, _ := s.splitTimeline(sample)
		sample.Goodput = sumSeconds(overloaded, func(second workload.Second) int64 { return second.Reads.Count - second.Reads.GetMissCount() }) / float64(len(overloaded))
		return sample, err
	}}
}

func (s *Suite) splitTimeline(sample Sample) (overloaded, afterwards []workload.Second) {
	count := min(int(s.OverloadDuration/time.Second), len(sample.Timeline))
	return sample.Timeline[:count], sample.Timeline[count:]
}

func sumSeconds(timeline []workload.Second, getCount func(workload.Second) int64) (sum float64) {
	for _, second := range timeline {
		sum += float64(getCount(second))
	}
	return sum
}

// getRecoverySeconds returns the time from the end of the overload to the last refusal, rounded up.
func (s *Suite) getRecoverySeconds(sample Sample) (seconds float64) {
	_, afterwards := s.splitTimeline(sample)
	for index, second := range afterwards {
		if second.RefusalCount > 0 {
			seconds = float64(index + 1)
		}
	}
	return seconds
}

var (
	refusalCount = Metric{"refusals", func(s Sample) float64 {
		return sumSeconds(s.Timeline, func(second workload.Second) int64 { return second.RefusalCount })
	}}
	degradedSeconds = Metric{"degraded seconds", func(s Sample) float64 {
		return float64(len(slices.DeleteFunc(slices.Clone(s.Timeline), func(second workload.Second) bool { return !second.IsDegraded })))
	}}
)

// measureHotRow compares `peak`, at a third of its peak rate, beside writers that queue for one row of another table and alone.
func (s *Suite) measureHotRow(ctx context.Context) error {
	rate, err := s.startAndGetPeakRate(ctx)
	if err == nil {
		err = runScript(ctx, s.ordex, "DROP TABLE IF EXISTS hot;\nCREATE TABLE hot (id bigint PRIMARY KEY, quantity bigint);\nINSERT INTO hot VALUES (0, 0)")
	}
	if err != nil {
		return err
	}
	update := Query{
		SQL: "UPDATE hot SET quantity = quantity - 1 WHERE id = 0",
		Draw: func(*rand.Rand) ([][]byte, func(*pgconn.ResultReader) error) {
			return nil, func(*pgconn.ResultReader) error { return nil }
		},
	}
	timed := s.withDurations(hotRowWarmup, s.OverloadDuration)
	writers := timed.newLoopTrial("writers", s.ordex, hotRowWriterCount, update.prepare)
	alone := timed.newMixTrial("alone", s.ordex, s.ordex.getOpenLoopOptions("peak", rate/3))
	beside := Trial{Name: "beside 2,000 writers", Run: func(ctx context.Context) (Sample, error) {
		var group errgroup.Group
		group.Go(func() error {
			sample, err := writers.Run(ctx)
			fmt.Fprintf(s.Progress, "Hot row, %s: %s\n", writers.Name, sample)
			return err
		})
		sample, err := alone.Run(ctx)
		return sample, errors.Join(err, group.Wait())
	}}
	err = s.Compare(ctx, "Hot row", []Metric{refusalCount, degradedSeconds, TailLatency, checkoutLatency}, beside, alone)
	return errors.Join(err, runScript(ctx, s.ordex, "DROP TABLE hot"))
}
