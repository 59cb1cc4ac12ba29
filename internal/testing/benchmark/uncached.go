package benchmark

import (
	"context"
	"fmt"

	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// The measured size of the shop per order, with its line items and indexes: PostgreSQL's
// pg_total_relation_size, and the keys and values of one Ordex replica, without timestamps or compression.
const (
	postgresBytesPerOrder = 589
	ordexBytesPerOrder    = 186
	dataToCacheRatio      = 5
	zoneCount             = 3
)

// measureUncachedPeak gives each server caches of a fifth of its data. The kernel's page cache is not limited.
func (s *Suite) measureUncachedPeak(ctx context.Context) error {
	s.stopShopServers()
	// A zone holds one replica of everything. The gateways take a quarter of its caches, and its stores the rest.
	zoneCacheBytes := s.OrderCount * ordexBytesPerOrder / dataToCacheRatio
	ordex, err := s.startOrdexShop(ctx, s.StoreCount, map[cluster.Role][]string{
		cluster.RoleGateway: {fmt.Sprint("--hot-cache-mib=", max(zoneCacheBytes/4/int64(s.GatewayCount)>>20, 1))},
		cluster.RoleStore:   {fmt.Sprint("--cache-size=", zoneCacheBytes*3/4*zoneCount/int64(s.StoreCount))},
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
