package kv

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"ordex/internal/meta/metaclient"
	"ordex/internal/store/readwire"
	"ordex/internal/transport"
)

const (
	defaultHedgeDelay         = 8 * time.Millisecond
	defaultUnavailableTimeout = 15 * time.Second
)

// Config holds the tunable settings of a Client. The zero value has the defaults.
type Config struct {
	// HedgeDelay is the least time before a read is repeated at another replica.
	HedgeDelay time.Duration
	// UnavailableTimeout is how long a request retries before it fails with SQLSTATE 58000.
	UnavailableTimeout time.Duration
}

func (c *Config) setDefaults() {
	if c.HedgeDelay <= 0 {
		c.HedgeDelay = defaultHedgeDelay
	}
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
}

// Client is the process-wide connection to a cluster. It is safe for concurrent use.
type Client struct {
	config Config
	node   *transport.Node
	meta   *metaclient.Client
	mirror *metaclient.Mirror

	router       router
	pageRequests *dispatcher
	bulkRequests *dispatcher
	monitor      *monitor
	resolver     *resolver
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
	c := &Client{config: config, node: node, meta: metaclient.New(node)}
	var err error
	if c.mirror, err = c.meta.OpenMirror(ctx, nil); err != nil {
		c.meta.Close()
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.router.client = c
	c.monitor, c.resolver = newMonitor(c), newResolver(c)
	c.pageRequests, c.bulkRequests = newDispatcher(c), newDispatcher(c)
	node.HandleMessages(readwire.MethodReply, c.newReplyHandler)
	c.goroutines.Go(c.monitor.run)
	c.goroutines.Go(c.pageRequests.run)
	c.goroutines.Go(c.bulkRequests.run)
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
