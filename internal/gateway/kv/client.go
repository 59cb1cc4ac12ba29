package kv

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/cache"
	"ordex.invalid/ordex.git/internal/gateway/kv/read"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/kv/transaction"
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
	// and multiplies the CPU per query, so set it only with cores to spare (journal/decisions/pacing.md).
	PacingInterval, WritePacingInterval time.Duration
	// HotCacheMebibytes is the size of the cache of hot rows and short spans.
	HotCacheMebibytes int
	// DisableHotCache saves the cache's memory and its cost per miss. It is off because skewed traffic
	// gains more than that; set it for uniform traffic over much more data than it holds (journal/decisions/gateway-cache.md).
	DisableHotCache bool
	// DisableTentativeReads saves the restarts of queries that a commit overtakes. It is off because each
	// query would pay a round trip; set it if most reads are of rows written within the last few
	// milliseconds (journal/decisions/snapshot-overlap.md).
	DisableTentativeReads bool
	// DisableCachePartition keeps page reads in the gateway's zone when they queue for the devices of a small cluster. It is
	// off because the partition raises the highest rate; set it if traffic between zones is expensive (journal/decisions/cache-partition.md).
	DisableCachePartition bool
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
	flags.BoolVar(&c.DisableCachePartition, "disable-cache-partition", c.DisableCachePartition,
		"keep reads in this zone even while they queue for the stores' devices")
}

// GetCacheSizeBytes returns the memory that the hot cache takes. A disabled cache keeps a small
// table of recent commits, for tentative reads.
func (c Config) GetCacheSizeBytes() int {
	c.setDefaults()
	if c.DisableHotCache {
		return cache.MinSizeBytes
	}
	return c.HotCacheMebibytes << 20
}

// Client is the process-wide connection to a cluster. It is safe for concurrent use.
type Client struct {
	*route.Cluster
	reads        *read.Client
	transactions *transaction.Client
}

// Open connects to the meta members in the node's configuration and loads the routing state.
// A node can have only one client.
func Open(ctx context.Context, node *transport.Node, config Config) (*Client, error) {
	config.setDefaults()
	if config.HotCacheMebibytes < 1 || config.HotCacheMebibytes > 1<<20 {
		return nil, fmt.Errorf("--hot-cache-mib is %d, expected 1 to %d", config.HotCacheMebibytes, 1<<20)
	}
	reads, err := read.Open(ctx, node, read.Config{
		HedgeDelay: config.HedgeDelay, UnavailableTimeout: config.UnavailableTimeout, PacingInterval: config.PacingInterval,
		CacheSizeBytes: config.GetCacheSizeBytes(), DisableHotCache: config.DisableHotCache, DisableTentativeReads: config.DisableTentativeReads,
		DisableCachePartition: config.DisableCachePartition,
	})
	if err != nil {
		return nil, err
	}
	return &Client{Cluster: reads.Cluster, reads: reads, transactions: transaction.NewClient(reads, config.WritePacingInterval)}, nil
}

// NewReader returns a reader for one session.
func (c *Client) NewReader() *Reader { return c.reads.NewReader() }

// BeginTransaction is transaction.Client.Begin.
func (c *Client) BeginTransaction(reader *Reader) *Transaction { return c.transactions.Begin(reader) }

// GetStoreWaits is read.Client.GetStoreWaits.
func (c *Client) GetStoreWaits() *wait.Meter { return c.reads.GetStoreWaits() }

// GetCommitWaits is transaction.Client.GetCommitWaits.
func (c *Client) GetCommitWaits() *wait.Meter { return c.transactions.GetCommitWaits() }

// Close stops the background work of the client, after a short wait for pending resolutions.
// Every reader has ended.
func (c *Client) Close() {
	c.transactions.Drain()
	c.Cluster.Close()
}

// ReserveCounter reserves count consecutive values of the named durable counter, which starts at 1,
// and returns the first.
func (c *Client) ReserveCounter(ctx context.Context, name string, count uint64) (uint64, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	first, err := c.Meta.ReserveCounter(callContext, name, count, 1)
	return first, route.ConvertMetaError(ctx, err)
}

// ListRangeStarts returns the first key of each range of an index. The keys must not be modified.
func (c *Client) ListRangeStarts(indexID uint32) [][]byte {
	index := c.Mirror.GetLatestView().Ranges.GetIndex(indexID)
	if index == nil {
		return nil
	}
	starts := make([][]byte, 0, index.Len())
	for current := range index.All() {
		starts = append(starts, current.Start)
	}
	return starts
}
