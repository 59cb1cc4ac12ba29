package benchmark

import (
	"context"
	"fmt"

	"ordex/internal/cluster"
)

// The size of the shop per order, with its line items and indexes: PostgreSQL's pg_database_size, and
// the keys and values of one Ordex replica before compression.
const (
	postgresBytesPerOrder = 600
	ordexBytesPerOrder    = 280
	dataToCacheRatio      = 5
	zoneCount             = 3
)

// measureUncachedPeak gives each server caches of a fifth of its data. The kernel's page cache is not limited.
func (s *Suite) measureUncachedPeak(ctx context.Context) error {
	s.stopShopServers()
	// A zone holds one replica of everything, and serves the reads of its gateways.
	storeCacheBytes := s.OrderCount * ordexBytesPerOrder / dataToCacheRatio * zoneCount / int64(s.StoreCount)
	ordex, err := s.startOrdexShop(ctx, s.StoreCount, map[cluster.Role][]string{
		cluster.RoleStore: {fmt.Sprint("--cache-size=", storeCacheBytes)},
	})
	if err != nil {
		return err
	}
	defer ordex.Stop()
	postgres, err := s.startPostgresShop(ctx, s.OrderCount*postgresBytesPerOrder/dataToCacheRatio)
	if err != nil {
		return err
	}
	defer postgres.Stop()
	return s.comparePeak(ctx, "`peak`, data 5 times the caches", ordex, postgres)
}
