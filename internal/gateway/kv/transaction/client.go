// Package transaction writes atomically.
//
// A Transaction buffers writes, prepares them at the leaders of their groups in parallel, and commits
// with one record in meta. Intents are resolved in the background.
//
// A prepare that meets a conflicting intent waits in that key's queue in meta. One that meets a newer
// version fails, or locks its keys and restarts its statement. Each flush has a sequence number, by which
// a restart or a savepoint undoes it.
package transaction

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// Client holds what the transactions of a process share. It is safe for concurrent use.
type Client struct {
	*route.Cluster
	writeRequests *writeDispatcher
	resolver      *resolver
}

// NewClient starts a client, which runs until cluster is closed. A positive pacingInterval fixes the time between two flushes.
func NewClient(cluster *route.Cluster, pacingInterval time.Duration) *Client {
	c := &Client{Cluster: cluster}
	c.writeRequests = newWriteDispatcher(pacingInterval)
	c.resolver = &resolver{client: c, queues: map[*transport.Peer]*resolutionQueue{}}
	return c
}

// Drain sends the queued resolutions.
func (c *Client) Drain() { c.resolver.sendAll() }
