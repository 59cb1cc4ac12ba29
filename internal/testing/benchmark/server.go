package benchmark

import (
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// ordexConnectionFactor is how many times more clients it takes to saturate Ordex than PostgreSQL: a
// query waits for other processes and for pacing, and uses no core meanwhile.
const ordexConnectionFactor = 8

// Server is a running Ordex cluster or PostgreSQL.
type Server struct {
	Name string
	DSNs []string
	// Stop ends the server and deletes its data.
	Stop     func()
	getUsage func() (cluster.Usage, error)
	// cluster is nil for PostgreSQL and for a reference binary.
	cluster *cluster.Cluster
	// postgres is nil for Ordex.
	postgres *postgres.Server
	// saturatingConnectionCount is the number of closed-loop clients that keeps its cores busy.
	saturatingConnectionCount int
	// peakMix, unless empty, replaces `peak` in the search for peakRate.
	peakMix string
	// peakRate is the highest open-loop rate within the latency limits, once it is known.
	peakRate float64
}

func (s *Server) getSaturatingOptions(mix string) workload.RunOptions {
	return workload.RunOptions{Mix: mix, ConnectionCount: s.saturatingConnectionCount}
}

func (s *Suite) getCommandPrefix() []string {
	if s.ServerCoreCount == 0 {
		return nil
	}
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // It cannot fail for the calling process.
	var cores []string
	for core := 0; len(cores) < min(s.ServerCoreCount, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return []string{"taskset", "--cpu-list", strings.Join(cores, ",")}
}

// StartOrdex starts an empty cluster.
func (s *Suite) StartOrdex(ctx context.Context, storeCount int, extraFlags map[cluster.Role][]string) (*Server, error) {
	directory, err := os.MkdirTemp("", "ordex-bench-")
	if err != nil {
		return nil, err
	}
	server, err := s.startOrdexInDirectory(ctx, directory, storeCount, extraFlags)
	if err != nil {
		return nil, err
	}
	server.Stop = func() {
		server.cluster.Kill()
		_ = os.RemoveAll(directory)
	}
	return server, nil
}

// startOrdexInDirectory reopens any data, and keeps it after Stop.
func (s *Suite) startOrdexInDirectory(ctx context.Context, directory string, storeCount int, extraFlags map[cluster.Role][]string) (*Server, error) {
	flags := map[cluster.Role][]string{}
	maps.Copy(flags, s.Flags)
	for role, extra := range extraFlags {
		flags[role] = slices.Concat(extra, flags[role])
	}
	c, err := cluster.Start(ctx, cluster.Options{
		Binary: s.Binary, DataDirectory: directory, StoreCount: storeCount, GatewayCount: s.GatewayCount, TLS: s.TLS,
		CoreCount: s.ServerCoreCount, CommandPrefix: s.getCommandPrefix(), Flags: flags, ZoneRoundTrip: s.ZoneRoundTrip,
	})
	if err != nil {
		return nil, fmt.Errorf("start a cluster in %s: %w", directory, err)
	}
	return &Server{Name: "Ordex", DSNs: c.DSNs, Stop: c.Kill, getUsage: c.GetUsage, cluster: c, saturatingConnectionCount: ordexConnectionFactor * s.ConnectionCount}, nil
}

// startReferenceBinary starts an empty cluster of another build, with that build's own default flags.
func (s *Suite) startReferenceBinary(ctx context.Context) (*Server, error) {
	directory, err := os.MkdirTemp("", "ordex-bench-")
	if err != nil {
		return nil, err
	}
	c, err := cluster.StartExternal(ctx, append(s.getCommandPrefix(), s.ReferenceBinary), directory,
		fmt.Sprint("--stores=", s.StoreCount), fmt.Sprint("--gateways=", s.GatewayCount))
	if err != nil {
		return nil, err
	}
	stop := func() {
		c.Kill()
		_ = os.RemoveAll(directory)
	}
	return &Server{Name: "Ordex", DSNs: c.Gateways, Stop: stop, getUsage: c.GetUsage, saturatingConnectionCount: ordexConnectionFactor * s.ConnectionCount}, nil
}

func formatSharedBuffers(cacheBytes int64) string {
	return fmt.Sprintf("shared_buffers=%dkB", cacheBytes>>10)
}

// getDirectReadSettings makes PostgreSQL bypass the page cache, so that cacheBytes is all that it caches.
func getDirectReadSettings(cacheBytes int64) []string {
	return []string{formatSharedBuffers(cacheBytes), "debug_io_direct=data"}
}

// StartPostgres starts an empty PostgreSQL with the given shared_buffers.
func (s *Suite) StartPostgres(ctx context.Context, cacheBytes int64, settings ...string) (*Server, error) {
	return s.startPostgresInDirectory(ctx, "", cacheBytes, settings...)
}

func (s *Suite) startPostgresInDirectory(ctx context.Context, directory string, cacheBytes int64, settings ...string) (*Server, error) {
	return s.wrapPostgres(postgres.Start(ctx, s.getPostgresOptions(directory, cacheBytes, settings)))
}

func (s *Suite) getPostgresOptions(directory string, cacheBytes int64, settings []string) postgres.Options {
	return postgres.Options{
		Directory:     directory,
		Settings:      slices.Concat([]string{formatSharedBuffers(cacheBytes), "max_connections=1000"}, settings, s.PostgresSettings),
		CommandPrefix: s.getCommandPrefix(),
	}
}

func (s *Suite) wrapPostgres(server *postgres.Server, err error) (*Server, error) {
	if err != nil {
		return nil, err
	}
	return &Server{Name: "PostgreSQL", DSNs: []string{server.DSN}, Stop: server.Stop, getUsage: server.GetUsage, postgres: server, saturatingConnectionCount: s.ConnectionCount}, nil
}

// getPostgresCacheBytes returns a shared_buffers that holds the shop, which takes about 600 bytes per order.
func (s *Suite) getPostgresCacheBytes() int64 { return 256<<20 + 1500*s.OrderCount }

func (s *Suite) loadShop(ctx context.Context, server *Server, parameters shop.Parameters) (workload.LoadResult, error) {
	// A reference binary may predate imports.
	options := workload.LoadOptions{DSNs: server.DSNs, Parameters: parameters, DeferIndexes: server.postgres != nil, UsesCopy: server.cluster == nil}
	result, err := workload.Load(ctx, options)
	if err != nil {
		return result, fmt.Errorf("load the shop into %s: %w", server.Name, err)
	}
	fmt.Fprintf(s.Progress, "loaded %d rows into %s in %.1f s\n", result.RowCount, server.Name, result.Seconds)
	return result, nil
}

// fillCaches runs each page query until its cost has stopped falling, or for MaxCacheWarmup.
func (s *Suite) fillCaches(ctx context.Context, server *Server) error {
	const roundDuration, steadyRoundCount, minGain = 1500 * time.Millisecond, 2, 1.04
	warming := Suite{Options: s.Options}
	warming.Warmup, warming.Duration = 0, roundDuration
	for _, mix := range pageMixes {
		startTime, leastCost := time.Now(), math.Inf(1)
		for count := 0; count < steadyRoundCount && time.Since(startTime) < s.MaxCacheWarmup; count++ {
			sample, err := warming.runMix(ctx, server, server.getSaturatingOptions(mix))
			if err != nil {
				return fmt.Errorf("fill the caches of %s: %w", server.Name, err)
			}
			if cost := CPUPerQuery.Get(sample); cost*minGain < leastCost {
				leastCost, count = cost, -1
			}
		}
		fmt.Fprintf(s.Progress, "warmed %s with `%s` for %.0f s\n", server.Name, mix, time.Since(startTime).Seconds())
	}
	return nil
}

// startShop loads the shop into the server that start returns, and fills its caches.
func (s *Suite) startShop(ctx context.Context, parameters shop.Parameters, start func() (*Server, error)) (*Server, error) {
	server, err := start()
	if err != nil {
		return nil, err
	}
	_, err = s.loadShop(ctx, server, parameters)
	if err == nil {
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
