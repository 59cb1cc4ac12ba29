package benchmark

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const (
	idleCores = 0.3
	// mergeFreePeriod exceeds the stores' --settle-delay, after which the last merges of a load start.
	mergeFreePeriod = 25 * time.Second
	// settleTimeout counts from the last merge.
	settleTimeout  = 3 * time.Minute
	loadCacheBytes = 1 << 30
)

// serverPair is an Ordex cluster and a PostgreSQL that get the same data.
type serverPair struct {
	ordex, postgres *Server
	// diskCacheBytes, unless 0, is all that a store or PostgreSQL may cache once the data is loaded.
	diskCacheBytes int64
}

// runOnEmptyServers calls run with the query filter and new servers. PostgreSQL has cacheBytes of shared_buffers.
// If isFromDisk, each of three stores has that cache size too, and nothing else caches data.
func (s *Suite) runOnEmptyServers(
	ctx context.Context, cacheBytes int64, isFromDisk bool, run func(context.Context, *regexp.Regexp, serverPair) error,
) error {
	filter, err := regexp.Compile(s.QueryFilter)
	if err != nil {
		return fmt.Errorf("query filter: %w", err)
	}
	s.stopShopServers()
	var servers serverPair
	if isFromDisk {
		servers.diskCacheBytes = cacheBytes
		servers.ordex, err = s.StartOrdex(ctx, diskStoreCount, map[cluster.Role][]string{
			cluster.RoleGateway: {"--disable-hot-cache"}, cluster.RoleStore: {fmt.Sprint("--cache-size=", cacheBytes)},
		})
	} else {
		servers.ordex, err = s.StartOrdex(ctx, s.StoreCount, nil)
	}
	if err != nil {
		return err
	}
	defer servers.ordex.Stop()
	servers.postgres, err = s.StartPostgres(ctx, max(cacheBytes, loadCacheBytes))
	if err != nil {
		return err
	}
	defer servers.postgres.Stop()
	return run(ctx, filter, servers)
}

// load calls loadServer for both servers, and lets each finish its background work.
func (p serverPair) load(ctx context.Context, loadServer func(*Server) error) error {
	err := p.postgres.postgres.Restart(ctx)
	if err == nil {
		err = errors.Join(loadServer(p.ordex), loadServer(p.postgres))
	}
	if err == nil {
		err = errors.Join(runScript(ctx, p.postgres, "VACUUM (FREEZE, ANALYZE)"), waitUntilSettled(ctx, p.ordex))
	}
	if err == nil && p.diskCacheBytes > 0 {
		err = p.postgres.postgres.Restart(ctx, getDirectReadSettings(p.diskCacheBytes)...)
	}
	return err
}

// waitUntilSettled lets the merges, splits and samples after a load finish, as VACUUM does for PostgreSQL.
// The delta does not empty, since a store merges no extent of which under 5% has changed.
func waitUntilSettled(ctx context.Context, server *Server) error {
	lastMergeCount, lastMergeTime := 0.0, time.Now()
	for {
		meter := cpuMeter{server: server}
		meter.start()
		if err := wait.Sleep(ctx, 2*time.Second); err != nil {
			return err
		}
		meter.stop()
		mergeCount, deltaBytes := 0.0, 0.0
		for _, store := range server.cluster.Stores {
			metrics, err := server.cluster.FetchMetrics(ctx, store)
			if err != nil {
				return err
			}
			mergeCount += metrics["ordex_store_merges_total"]
			deltaBytes += metrics["ordex_store_delta_bytes"]
		}
		if mergeCount != lastMergeCount {
			lastMergeCount, lastMergeTime = mergeCount, time.Now()
		}
		switch elapsed := time.Since(lastMergeTime); {
		case meter.busyCores < idleCores && elapsed >= mergeFreePeriod:
			return meter.err
		case elapsed >= settleTimeout:
			return fmt.Errorf("the servers use %.2f cores %s after the last merge, with a delta of %.0f bytes; expected under %g cores",
				meter.busyCores, settleTimeout, deltaBytes, idleCores)
		}
	}
}
