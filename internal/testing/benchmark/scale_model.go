package benchmark

import (
	"context"
	"fmt"
	"regexp"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	scaleModelOrderCount = 6_000_000
	// scaleModelLowRate is in reads per second.
	scaleModelLowRate = 1000
)

// scaleModelFlags give the caches the same part of the data as on the target fleet, which is 16% for a store.
var scaleModelFlags = map[cluster.Role][]string{
	cluster.RoleGateway: {"--memory-limit=2GiB", "--hot-cache-mib=2"},
	cluster.RoleStore:   {"--memory-limit=1GiB", "--cache-size=73MiB"},
}

type scaleModelVariant struct {
	title, mix        string
	ordersPerCustomer int64
}

var scaleModelVariants = []scaleModelVariant{
	{"500 orders per customer", "peak", 500},
	{"100 orders per customer", "peak", 100},
	{"uniform customers", "uniform", 500},
}

// measureScaleModel measures Ordex alone, with about the keys and device reads per query of the target fleet.
func (s *Suite) measureScaleModel(ctx context.Context) error {
	filter, err := regexp.Compile(s.QueryFilter)
	if err != nil {
		return fmt.Errorf("query filter: %w", err)
	}
	s.stopShopServers()
	for _, variant := range scaleModelVariants {
		if err == nil && filter.MatchString(variant.title) {
			err = s.measureScaleModelVariant(ctx, variant)
		}
	}
	return err
}

func (s *Suite) measureScaleModelVariant(ctx context.Context, variant scaleModelVariant) error {
	parameters := shop.Parameters{OrderCount: scaleModelOrderCount, CustomerCount: scaleModelOrderCount / variant.ordersPerCustomer}
	server, err := s.StartOrdex(ctx, diskStoreCount, scaleModelFlags)
	if err != nil {
		return err
	}
	defer server.Stop()
	if _, err := s.loadShop(ctx, server, parameters); err != nil {
		return err
	}
	warming := Suite{Options: s.Options}
	warming.Warmup, warming.Duration = 0, s.MaxCacheWarmup
	// `newest` has uniformly random customers.
	for _, mix := range []string{"newest", variant.mix} {
		options := server.getSaturatingOptions(mix)
		if _, err := warming.runMix(ctx, server, options); err != nil {
			return err
		}
		err := s.Compare(ctx, fmt.Sprintf("`%s`, %s, at saturation", mix, variant.title), []Metric{CPUPerQuery, QueryRate, deviceKibibytes}, s.newMixTrial(server.Name, server, options))
		if err != nil {
			return err
		}
	}
	title := fmt.Sprintf("`%s`, %s", variant.mix, variant.title)
	server.peakMix = variant.mix
	lowRateTrial := s.newMixTrial(server.Name, server, server.getOpenLoopOptions(variant.mix, scaleModelLowRate))
	if err := s.Compare(ctx, fmt.Sprintf("%s, %d reads/s", title, scaleModelLowRate), []Metric{CPUPerQuery}, lowRateTrial); err != nil {
		return err
	}
	return s.comparePeak(ctx, title, server)
}
