package benchmark

import (
	"cmp"
	"context"
	"fmt"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

// getOpenLoopOptions gives the driver twice the connections that saturate s, to absorb bursts.
func (s *Server) getOpenLoopOptions(mix string, rate float64) workload.RunOptions {
	return workload.RunOptions{Mix: mix, Rate: rate, ConnectionCount: 2 * s.saturatingConnectionCount}
}

func (s *Server) getPeakMix() string { return cmp.Or(s.peakMix, "peak") }

// offeredPercents are the open-loop rates to try, relative to the closed-loop rate.
var offeredPercents = []float64{10, 30, 50, 60, 70, 80, 90, 100, 115, 130}

// findPeakRate raises the open-loop rate of the peak mix, and returns the highest rate at which every
// p99 met its limit. It ends after two misses in a row.
func (s *Suite) findPeakRate(ctx context.Context, title string, server *Server) (float64, error) {
	saturated, err := s.runMix(ctx, server, server.getSaturatingOptions(server.getPeakMix()))
	if err != nil {
		return 0, err
	}
	peakRate := 0.0
	for step, missCount := 0, 0; missCount < 2 && step < len(offeredPercents); step++ {
		rate := saturated.Rate * offeredPercents[step] / 100
		sample, err := s.runMix(ctx, server, server.getOpenLoopOptions(server.getPeakMix(), rate))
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
		trials = append(trials, s.newMixTrial(server.Name, server, server.getOpenLoopOptions(server.getPeakMix(), rate)))
	}
	return s.Compare(ctx, title, []Metric{GoodputPerCore, goodput, TailLatency}, trials...)
}

const (
	defaultFixedRate = 5000
	// The shop of the fixed-rate scenario has so many ranges per store and hash buckets, so that all stores share its pages and checkouts.
	scatteredRangesPerStore, scatteredBucketCount = 8, 16
)

// measureFixedRate offers one open-loop rate of the peak mix to a cluster of any width.
func (s *Suite) measureFixedRate(ctx context.Context) error {
	load := workload.LoadOptions{RangeCount: int64(scatteredRangesPerStore * s.StoreCount), BucketCount: scatteredBucketCount}
	return s.runWithShop(ctx, load, nil, func(shop administeredShop) error {
		if err := s.fillCaches(ctx, shop.Server); err != nil {
			return err
		}
		rate := cmp.Or(s.Rate, defaultFixedRate)
		return s.Compare(ctx, fmt.Sprintf("`peak` at %.0f reads/s on %d stores", rate, s.StoreCount), []Metric{CPUPerQuery, MedianLatency, TailLatency, joinLatency, sellerPageLatency},
			s.newMixTrial(shop.Name, shop.Server, shop.getOpenLoopOptions("peak", rate)))
	})
}

var sellerPageLatency = Metric{"p99 ms of `seller_page`", func(s Sample) float64 { return s.SellerPageP99 }}

func (s *Suite) measurePeak(ctx context.Context) error {
	if err := s.startShopServers(ctx, true); err != nil {
		return err
	}
	return s.comparePeak(ctx, "`peak`", s.ordex, s.postgres)
}
