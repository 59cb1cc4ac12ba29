package kv

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv/hotcache"
)

const (
	defaultHedgeDelay         = 8 * time.Millisecond
	defaultHotCacheMebibytes  = 512
	defaultUnavailableTimeout = 15 * time.Second
)

// Config holds the tunable settings of a Client. The zero value has the defaults.
type Config struct {
	// HedgeDelay is the least time before a read is repeated at another replica.
	HedgeDelay time.Duration
	// UnavailableTimeout is how long a request retries before it fails with SQLSTATE 58000.
	UnavailableTimeout time.Duration
	// PacingInterval and WritePacingInterval, if positive, are a fixed time between two flushes of page
	// reads or of writes. A negative one disables pacing, which lowers the latency of a loaded gateway
	// and multiplies the CPU per query, so set it only with cores to spare (journal/pacing.md).
	PacingInterval, WritePacingInterval time.Duration
	// HotCacheMebibytes is the size of the cache of hot rows and short spans.
	HotCacheMebibytes int
	// DisableHotCache saves the cache's memory and its cost per miss. It is off because skewed traffic
	// gains more than that; set it for uniform traffic over much more data than it holds (journal/gateway-cache.md).
	DisableHotCache bool
	// DisableTentativeReads saves the restarts of queries that a commit overtakes. It is off because each
	// query would pay a round trip; set it if most reads are of rows written within the last few
	// milliseconds (journal/snapshot-overlap.md).
	DisableTentativeReads bool
}

func (c *Config) setDefaults() {
	if c.HedgeDelay <= 0 {
		c.HedgeDelay = defaultHedgeDelay
	}
	c.HotCacheMebibytes = cmp.Or(c.HotCacheMebibytes, defaultHotCacheMebibytes)
	if c.UnavailableTimeout <= 0 {
		c.UnavailableTimeout = defaultUnavailableTimeout
	}
}

// RegisterFlags registers the settings as flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	c.setDefaults()
	flags.DurationVar(&c.HedgeDelay, "hedge-delay", c.HedgeDelay,
		"least time before a read is repeated at another replica; it grows with the observed latency")
	flags.DurationVar(&c.UnavailableTimeout, "unavailable-timeout", c.UnavailableTimeout,
		"how long a read or write retries when no replica of its data answers")
	flags.DurationVar(&c.PacingInterval, "pacing-interval", c.PacingInterval,
		"fixed time between two writes of read requests to a store; 0 adapts to the load, and a negative value sends at once")
	flags.DurationVar(&c.WritePacingInterval, "write-pacing-interval", c.WritePacingInterval,
		"the same as --pacing-interval, for prepares and commits")
	flags.IntVar(&c.HotCacheMebibytes, "hot-cache-mib", c.HotCacheMebibytes, "size of the cache of hot rows and short spans, in MiB")
	flags.BoolVar(&c.DisableHotCache, "disable-hot-cache", c.DisableHotCache, "read every row from a store")
	flags.BoolVar(&c.DisableTentativeReads, "disable-tentative-reads", c.DisableTentativeReads,
		"wait for a query's snapshot before its first read")
}

// GetCacheSizeBytes returns the memory that the hot cache takes. A disabled cache keeps a small
// table of recent commits, for tentative reads.
func (c Config) GetCacheSizeBytes() int {
	if c.setDefaults(); c.DisableHotCache {
		return hotcache.MinSizeBytes
	}
	return c.HotCacheMebibytes << 20
}

// Client is the process-wide connection to a cluster. It is safe for concurrent use.
type Client struct {
	config Config
	node   *transport.Node
	meta   *metaclient.Client
	mirror *metaclient.Mirror

	cache         *hotcache.Cache
	recentCommits *recentCommits
	router        router
	pageRequests  *dispatcher
	bulkRequests  *dispatcher
	writeRequests *writeDispatcher
	monitor       *monitor
	resolver      *resolver
	// lanesByConn maps each open *transport.Conn that carries reads to its *lane.
	lanesByConn        sync.Map
	isRefreshingRoutes atomic.Bool

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Open connects to the meta members in the node's configuration and loads the routing state.
// A node can have only one client.
func Open(ctx context.Context, node *transport.Node, config Config) (*Client, error) {
	config.setDefaults()
	if config.HotCacheMebibytes < 1 || config.HotCacheMebibytes > 1<<20 {
		return nil, fmt.Errorf("--hot-cache-mib is %d, expected 1 to %d", config.HotCacheMebibytes, 1<<20)
	}
	c := &Client{config: config, node: node, meta: metaclient.New(node), cache: hotcache.New(config.GetCacheSizeBytes()), recentCommits: newRecentCommits()}
	var err error
	if c.mirror, err = c.meta.OpenMirror(ctx, commitObserver{c.cache, c.recentCommits}); err != nil {
		c.meta.Close()
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.router.client = c
	c.monitor, c.resolver = newMonitor(c), newResolver(c)
	c.pageRequests, c.bulkRequests = newDispatcher(c, config.PacingInterval), newDispatcher(c, -1)
	c.writeRequests = newWriteDispatcher(c)
	c.goroutines.Go(c.resolver.run)
	node.HandleMessages(readwire.MethodReply, c.newReplyHandler)
	c.goroutines.Go(c.monitor.run)
	return c, nil
}

// Close stops the background work of the client, after a short wait for pending resolutions.
// Every reader has ended.
func (c *Client) Close() {
	c.resolver.drain()
	c.cancel()
	c.goroutines.Wait()
	c.mirror.Close()
	c.meta.Close()
}

// ReserveCounter reserves count consecutive values of the named durable counter, which starts at 1,
// and returns the first.
func (c *Client) ReserveCounter(ctx context.Context, name string, count uint64) (uint64, error) {
	callContext, cancel := context.WithTimeout(ctx, c.config.UnavailableTimeout)
	defer cancel()
	first, err := c.meta.ReserveCounter(callContext, name, count, 1)
	return first, convertMetaError(ctx, err)
}

// ListRangeStarts returns the first key of each range of an index. The keys must not be modified.
func (c *Client) ListRangeStarts(indexID uint32) [][]byte {
	index := c.mirror.GetLatestView().Ranges.GetIndex(indexID)
	if index == nil {
		return nil
	}
	starts := make([][]byte, 0, index.Len())
	for current := range index.All() {
		starts = append(starts, current.Start)
	}
	return starts
}

// refreshView returns a view that is at least as new as meta's state at the time of the call.
func (c *Client) refreshView(ctx context.Context) (*metaclient.View, error) {
	snapshot := c.mirror.RequestSnapshot()
	defer snapshot.Release()
	return snapshot.Wait(ctx)
}

// startRouteRefresh updates the latest view in the background. Callers retry, so a failure is ignored.
func (c *Client) startRouteRefresh() {
	if c.isRefreshingRoutes.CompareAndSwap(false, true) {
		c.goroutines.Go(func() {
			defer c.isRefreshingRoutes.Store(false)
			_, _ = c.refreshView(c.ctx)
		})
	}
}
