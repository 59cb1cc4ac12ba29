package benchmark

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	isolationReadRate = 500
	// cleanupPeriod covers the stores' --settle-delay, and the merges that then start.
	cleanupPeriod     = 30 * time.Second
	loadCleanupPeriod = 5 * time.Second
)

var (
	checkoutLatency = Metric{"p99 ms of checkouts", func(s Sample) float64 { return s.CheckoutP99 }}
	storeMemory     = Metric{"peak MB of a store", func(s Sample) float64 { return s.StoreResidentBytes / 1e6 }}
)

// measureIsolation compares `peak` from disk beside each heavy input with `peak` alone.
func (s *Suite) measureIsolation(ctx context.Context) error {
	return s.runOnDiskServers(ctx, false, func(ctx context.Context, filter *regexp.Regexp) error {
		alone, err := s.samplePeakDuring(ctx, "alone", func() error { return wait.Sleep(ctx, s.getSeriesDuration()) })
		for _, input := range heavyInputs {
			if err == nil && filter.MatchString(input.title) {
				err = s.measureBesideInput(ctx, input, alone)
			}
		}
		return errors.Join(err, runScript(ctx, s.ordex, "DROP TABLE IF EXISTS heavy"))
	})
}

// getSeriesDuration ends within the last of RepeatCount runs.
func (s *Suite) getSeriesDuration() time.Duration {
	return time.Duration(s.RepeatCount)*(s.Warmup+s.Duration) - s.Warmup
}

func (s *Suite) measureBesideInput(ctx context.Context, input heavyInput, alone Series) error {
	err := runScript(ctx, s.ordex, "DROP TABLE IF EXISTS heavy;\nCREATE TABLE heavy (id bigint PRIMARY KEY, number bigint, body text);\n"+
		formatInsert(1, input.rowCount, input.textLength))
	if err == nil {
		// The resolution and the flushes of the load are not part of the input.
		err = wait.Sleep(ctx, loadCleanupPeriod)
	}
	if err != nil {
		return err
	}
	report := func(title string, work func() error) error {
		series, err := s.samplePeakDuring(ctx, title, work)
		if err == nil {
			series.Name = s.ordex.Name
			s.Report.Add(title, TailLatency, series, alone)
			s.Report.Add(title, checkoutLatency, series, alone)
			s.Report.Add(title, storeMemory, series)
		}
		return err
	}
	err = report(input.title, func() error {
		for startTime, count := time.Now(), 1.0; ; count++ {
			err := input.run(ctx, s.ordex)
			if elapsed := time.Since(startTime); err != nil || input.isWrite || elapsed >= s.getSeriesDuration() {
				fmt.Fprintf(s.Progress, "%s: %.2f s each\n", input.title, elapsed.Seconds()/count)
				return err
			}
		}
	})
	if err != nil || !input.isWrite {
		return err
	}
	return report(input.title+", afterwards", func() error { return wait.Sleep(ctx, cleanupPeriod) })
}

// samplePeakDuring repeats runs of `peak` until work returns.
func (s *Suite) samplePeakDuring(ctx context.Context, title string, work func() error) (Series, error) {
	var group errgroup.Group
	var isFinished atomic.Bool
	group.Go(func() error {
		defer isFinished.Store(true)
		// Short work must not fall into the warm-up of the first run.
		return errors.Join(wait.Sleep(ctx, s.Warmup), work())
	})
	series := Series{Name: title}
	for len(series.Samples) == 0 || !isFinished.Load() {
		sample, err := s.runMix(ctx, s.ordex, s.ordex.getOpenLoopOptions("peak", isolationReadRate))
		if err == nil {
			sample.StoreResidentBytes, err = s.ordex.getPeakStoreBytes()
		}
		if err != nil {
			return series, errors.Join(err, group.Wait())
		}
		fmt.Fprintf(s.Progress, "%s: %s, checkout p99 %.1f ms\n", title, sample, sample.CheckoutP99)
		series.Samples = append(series.Samples, sample)
	}
	return series, group.Wait()
}

func (s *Server) getPeakStoreBytes() (peakBytes float64, err error) {
	for _, store := range s.cluster.Stores {
		process, err := procfs.NewProc(store.GetPID())
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		peakBytes = max(peakBytes, float64(status.VmHWM))
	}
	return peakBytes, nil
}
