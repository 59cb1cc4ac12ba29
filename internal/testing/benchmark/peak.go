package benchmark

import (
	"context"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

// getOpenLoopOptions gives the driver twice the connections that saturate s, to absorb bursts.
func (s *Server) getOpenLoopOptions(mix string, rate float64) workload.RunOptions {
	return workload.RunOptions{Mix: mix, Rate: rate, ConnectionCount: 2 * s.saturatingConnectionCount}
}

// offeredPercents are the open-loop rates to try, relative to the closed-loop rate.
var offeredPercents = []float64{10, 30, 50, 60, 70, 80, 90, 100, 115, 130}

// findPeakRate raises the open-loop rate of the peak mix, and returns the highest rate at which every
// p99 met its limit. It ends after two misses in a row.
func (s *Suite) findPeakRate(ctx context.Context, title string, server *Server) (float64, error) {
	saturated, err := s.runMix(ctx, server, server.getSaturatingOptions("peak"))
	if err != nil {
		return 0, err
	}
	peakRate := 0.0
	for step, missCount := 0, 0; missCount < 2 && step < len(offeredPercents); step++ {
		rate := saturated.Rate * offeredPercents[step] / 100
		sample, err := s.runMix(ctx, server, server.getOpenLoopOptions("peak", rate))
		if err != nil {
			return 0, err
		}
		fmt.Fprintf(s.Progress, "%s, %s, %.0f/s offered: %s\n", title, server.Name, rate, sample)
		s.Report.addCurvePoint(title, server.Name, rate, sample)
		missCount++
		if sample.IsWithinLimits {
			peakRate, missCount = rate, 0
		}
	}
	if peakRate == 0 {
		return 0, fmt.Errorf("%s missed the latency limits at a tenth of its closed-loop rate of %.0f/s", server.Name, saturated.Rate)
	}
	return peakRate, nil
}

// getPeakRate is findPeakRate, run once per server.
func (s *Suite) getPeakRate(ctx context.Context, title string, server *Server) (_ float64, err error) {
	if server.peakRate == 0 {
		server.peakRate, err = s.findPeakRate(ctx, title, server)
	}
	return server.peakRate, err
}

var goodput = Metric{"goodput", func(s Sample) float64 { return s.Goodput }}

func (s *Suite) comparePeak(ctx context.Context, title string, servers ...*Server) error {
	var trials []Trial
	for _, server := range servers {
		rate, err := s.getPeakRate(ctx, title, server)
		if err != nil {
			return err
		}
		trials = append(trials, s.newMixTrial(server.Name, server, server.getOpenLoopOptions("peak", rate)))
	}
	return s.Compare(ctx, title, []Metric{GoodputPerCore, goodput, TailLatency}, trials...)
}

func (s *Suite) measurePeak(ctx context.Context) error {
	if err := s.startShopServers(ctx, true); err != nil {
		return err
	}
	return s.comparePeak(ctx, "`peak`", s.ordex, s.postgres)
}

func (s *Suite) measureOverload(ctx context.Context) error {
	if err := s.startShopServers(ctx, false); err != nil {
		return err
	}
	rate, err := s.getPeakRate(ctx, "`peak`", s.ordex)
	if err != nil {
		return err
	}
	// The excess must reach the server, and not queue for a connection in the driver.
	overload := s.ordex.getOpenLoopOptions("peak", 2*rate)
	overload.ConnectionCount, overload.MaxQueueDelay = 4*overload.ConnectionCount, 5*time.Millisecond
	series, err := s.Alternate(ctx, "`peak`", s.newMixTrial("twice the peak rate", s.ordex, overload),
		s.newMixTrial("peak rate", s.ordex, s.ordex.getOpenLoopOptions("peak", rate)))
	if err != nil {
		return err
	}
	s.Report.Add("Overload", goodput, series...)
	s.Report.Add("Overload", Metric{"p99 ms of refusals", func(s Sample) float64 { return s.RefusalP99 }}, series[0])
	return nil
}
