// Package transaction writes atomically.
//
// A statement locks its keys in the memory of their groups' leaders, and its writes are deferred. The commit
// prepares all writes and locks in parallel, with the grants that prove the locks, and then logs one record in
// meta. Intents are resolved in the background. Large statements, and those that commit at once, prepare directly.
//
// A request that meets a conflicting lock queues at the leader, and meta finds the deadlocks. One that meets a
// newer version fails, or locks its keys and restarts its statement. Each request has a sequence number, by which
// a restart or a savepoint undoes it. See docs/internals/commits.md.
package transaction

import (
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv/read"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// Client holds what the transactions of a process share. It is safe for concurrent use.
type Client struct {
	*route.Cluster
	writeLatencies writeLatencies
	writePacer     *writePacer
	resolver       *resolver
	statusCalls    statusCalls
	contention     contention
}

// NewClient starts a client, which runs until the cluster of reads is closed. A positive pacingInterval fixes the time between two flushes.
func NewClient(reads *read.Client, pacingInterval time.Duration) *Client {
	c := &Client{Cluster: reads.Cluster}
	c.writePacer = &writePacer{fixedInterval: pacingInterval, isReadMostly: reads.IsReadMostly}
	c.resolver = &resolver{client: c}
	c.contention.table = metapb.ContentionTable{}
	return c
}

// Drain sends the queued resolutions.
func (c *Client) Drain() { c.resolver.sendAll() }
