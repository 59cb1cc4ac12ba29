package benchmark

import (
	"context"
	"errors"
)

// measureLoad times the load of the shop, with its indexes, into empty servers.
func (s *Suite) measureLoad(ctx context.Context) error {
	s.stopShopServers()
	newTrial := func(name string, start func() (*Server, error)) Trial {
		return Trial{Name: name, Run: func(ctx context.Context) (Sample, error) {
			server, err := start()
			if err != nil {
				return Sample{}, err
			}
			defer server.Stop()
			meter := cpuMeter{server: server}
			meter.start()
			result, err := s.loadShop(ctx, server, s.getShopParameters())
			meter.stop()
			return Sample{Rate: result.RowsPerSecond, BusyCores: meter.busyCores}, errors.Join(err, meter.err)
		}}
	}
	return s.Compare(ctx, "Loading the shop", []Metric{RowRate},
		newTrial("Ordex", func() (*Server, error) { return s.StartOrdex(ctx, s.StoreCount, nil) }),
		newTrial("PostgreSQL", func() (*Server, error) { return s.StartPostgres(ctx, s.getPostgresCacheBytes()) }))
}
