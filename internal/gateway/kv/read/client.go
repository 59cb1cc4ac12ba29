// Package read reads batches of points and spans at one snapshot.
//
//	Batch.Start ─► route, encode ─► dispatcher ─► store
//	                     ▲                          │ reply, failure, overdue
//	Reader.Wait ◄─ settle, retry, hedge ◄─ inbox ◄──┘
//
// A Batch is routed and encoded on its query's goroutine, as one request per store. The dispatcher
// copies each reply into the batch's inbox, and wakes the query when the last one has arrived. The
// query's goroutine makes every decision about its items, so each item is settled exactly once (I12)
// and only by an explicit result (I13), without a lock per item.
//
// Package cache answers hot items, and tentative reads start before the snapshot has arrived. Neither
// changes a result.
package read

import (
	"context"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/cache"
	"ordex.invalid/ordex.git/internal/gateway/kv/dispatch"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// Config holds the settings of a Client. kv.Config documents them.
type Config struct {
	HedgeDelay, UnavailableTimeout, PacingInterval time.Duration
	CacheSizeBytes                                 int
	DisableHotCache, DisableTentativeReads         bool
	DisableCachePartition                          bool
}

// Client holds what the readers of a process share. It is safe for concurrent use.
type Client struct {
	*route.Cluster
	config        Config
	cache         *cache.Cache
	recentCommits *recentCommits
	promotions    *promotionLimiter
	dispatcher    *dispatch.Dispatcher
	partition     cachePartition
	// readSurplus is the reads minus readMostlyRatio times the commits, kept between about 0 and maxReadSurplus.
	readSurplus atomic.Int32
}

// Open connects to the cluster of node.
func Open(ctx context.Context, node *transport.Node, config Config) (*Client, error) {
	c := &Client{config: config, cache: cache.New(config.CacheSizeBytes), recentCommits: newRecentCommits(), promotions: newPromotionLimiter()}
	cluster, err := route.Connect(ctx, node, commitObserver{c.cache, c.recentCommits}, config.UnavailableTimeout)
	if err != nil {
		return nil, err
	}
	c.Cluster, c.dispatcher = cluster, dispatch.New(cluster, config.HedgeDelay, config.PacingInterval)
	return c, nil
}

// GetStoreWaits returns dispatch.Dispatcher.StoreWaits.
func (c *Client) GetStoreWaits() *wait.Meter { return &c.dispatcher.StoreWaits }
