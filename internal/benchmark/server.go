package benchmark

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"ordex/internal/cluster"
	"ordex/internal/cluster/postgres"
	"ordex/internal/workload"
	"ordex/internal/workload/shop"
)

// Server is a running Ordex cluster or PostgreSQL.
type Server struct {
	Name string
	DSNs []string
	// Stop ends the server and deletes its data.
	Stop     func()
	getUsage func() (cluster.Usage, error)
	// cluster is nil for PostgreSQL.
	cluster *cluster.Cluster
	// peakRate is the highest open-loop rate within the latency limits, once it is known.
	peakRate float64
}

func (s *Suite) getCommandPrefix() []string {
	if s.ServerCoreCount == 0 {
		return nil
	}
	return []string{"taskset", "--cpu-list", fmt.Sprintf("0-%d", s.ServerCoreCount-1)}
}

// StartOrdex starts an empty cluster.
func (s *Suite) StartOrdex(ctx context.Context, storeCount int, extraFlags map[cluster.Role][]string) (*Server, error) {
	return s.startBinary(ctx, s.Binary, storeCount, extraFlags)
}

func (s *Suite) startBinary(ctx context.Context, binary string, storeCount int, extraFlags map[cluster.Role][]string) (*Server, error) {
	directory, err := os.MkdirTemp("", "ordex-bench-")
	if err != nil {
		return nil, err
	}
	flags := map[cluster.Role][]string{}
	maps.Copy(flags, s.Flags)
	for role, extra := range extraFlags {
		flags[role] = slices.Concat(flags[role], extra)
	}
	c, err := cluster.Start(ctx, cluster.Options{
		Binary: binary, DataDirectory: directory, StoreCount: storeCount, GatewayCount: s.GatewayCount, TLS: s.TLS,
		CoreCount: s.ServerCoreCount, CommandPrefix: s.getCommandPrefix(), Flags: flags,
	})
	if err != nil {
		return nil, fmt.Errorf("start a cluster in %s: %w", directory, err)
	}
	stop := func() {
		c.Kill()
		_ = os.RemoveAll(directory)
	}
	return &Server{Name: "Ordex", DSNs: c.DSNs, Stop: stop, getUsage: c.GetUsage, cluster: c}, nil
}

// StartPostgres starts an empty PostgreSQL with the given shared_buffers.
func (s *Suite) StartPostgres(ctx context.Context, cacheBytes int64) (*Server, error) {
	server, err := postgres.Start(ctx, postgres.Options{
		Settings:      []string{fmt.Sprintf("shared_buffers=%dkB", cacheBytes>>10), "max_connections=1000"},
		CommandPrefix: s.getCommandPrefix(),
	})
	if err != nil {
		return nil, err
	}
	return &Server{Name: "PostgreSQL", DSNs: []string{server.DSN}, Stop: server.Stop, getUsage: server.GetUsage}, nil
}

// getPostgresCacheBytes returns a shared_buffers that holds the shop, which takes about 600 bytes per order.
func (s *Suite) getPostgresCacheBytes() int64 { return 256<<20 + 1500*s.OrderCount }

func (s *Suite) loadShop(ctx context.Context, server *Server, parameters shop.Parameters) (workload.LoadResult, error) {
	result, err := workload.Load(ctx, workload.LoadOptions{DSNs: server.DSNs, Parameters: parameters})
	if err != nil {
		return result, fmt.Errorf("load the shop into %s: %w", server.Name, err)
	}
	fmt.Fprintf(s.Progress, "loaded %d rows into %s in %.1f s\n", result.RowCount, server.Name, result.Seconds)
	return result, nil
}

// fillCaches runs the page queries for CacheWarmup in total, so that measurements see a steady state.
func (s *Suite) fillCaches(ctx context.Context, server *Server) error {
	warming := Suite{Options: s.Options}
	warming.Warmup, warming.Duration = 0, s.CacheWarmup/time.Duration(len(pageMixes))
	for _, mix := range pageMixes {
		if _, err := warming.runMix(ctx, server, workload.RunOptions{Mix: mix}); err != nil {
			return fmt.Errorf("fill the caches of %s: %w", server.Name, err)
		}
	}
	return nil
}

// startShop loads the shop into the server that start returns, and fills its caches.
func (s *Suite) startShop(ctx context.Context, parameters shop.Parameters, start func() (*Server, error)) (*Server, error) {
	server, err := start()
	if err != nil {
		return nil, err
	}
	if _, err = s.loadShop(ctx, server, parameters); err == nil && s.CacheWarmup > 0 {
		err = s.fillCaches(ctx, server)
	}
	if err != nil {
		server.Stop()
		return nil, err
	}
	return server, nil
}

func (s *Suite) getShopParameters() shop.Parameters { return shop.Parameters{OrderCount: s.OrderCount} }

func (s *Suite) startOrdexShop(ctx context.Context, storeCount int, extraFlags map[cluster.Role][]string) (*Server, error) {
	return s.startShop(ctx, s.getShopParameters(), func() (*Server, error) { return s.StartOrdex(ctx, storeCount, extraFlags) })
}

func (s *Suite) startPostgresShop(ctx context.Context, cacheBytes int64) (*Server, error) {
	return s.startShop(ctx, s.getShopParameters(), func() (*Server, error) { return s.StartPostgres(ctx, cacheBytes) })
}

// startShopServers starts the shared cluster and, if asked, the shared PostgreSQL, unless they run.
func (s *Suite) startShopServers(ctx context.Context, needsPostgres bool) (err error) {
	if s.ordex == nil {
		s.ordex, err = s.startOrdexShop(ctx, s.StoreCount, nil)
	}
	if s.postgres == nil && needsPostgres && err == nil {
		s.postgres, err = s.startPostgresShop(ctx, s.getPostgresCacheBytes())
	}
	return err
}

func (s *Suite) stopShopServers() {
	for _, server := range []*Server{s.ordex, s.postgres} {
		if server != nil {
			server.Stop()
		}
	}
	s.ordex, s.postgres = nil, nil
}
