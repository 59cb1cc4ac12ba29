// Package route maps keys to groups and groups to stores. It holds what reads and transactions share:
// the mirror of meta, the order in which replicas are tried, the health of stores and the leader hints.
package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	minRetryDelay = time.Millisecond
	maxRetryDelay = 80 * time.Millisecond
)

// NewBackoff returns the delays between the attempts of a request.
func NewBackoff() wait.Backoff { return wait.NewBackoff(minRetryDelay, maxRetryDelay) }

// Cluster is a process's view of a cluster. It is safe for concurrent use.
type Cluster struct {
	Node   *transport.Node
	Meta   *metaclient.Client
	Mirror *metaclient.Mirror
	Clock  *metaclient.ClockReporter
	// UnavailableTimeout is how long a request retries without progress before it fails.
	UnavailableTimeout time.Duration

	// CallTimeout lasts UnavailableTimeout, and leaderCheckTimeout leaderCheckInterval.
	CallTimeout, leaderCheckTimeout *wait.SharedTimeout

	// ordinal numbers the gateways of a zone consecutively.
	ordinal      uint64
	table        atomic.Pointer[Table]
	isRefreshing atomic.Bool
	// mutex guards storesByAddress and the building of tables.
	mutex           sync.Mutex
	storesByAddress map[string]*Store

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Connect loads the routing state from the meta members in the configuration of node.
func Connect(ctx context.Context, node *transport.Node, observer metaclient.Observer, unavailableTimeout time.Duration) (*Cluster, error) {
	meta := metaclient.New(node)
	mirror, err := meta.OpenMirror(ctx, observer)
	if err != nil {
		meta.Close()
		return nil, err
	}
	c := &Cluster{Node: node, Meta: meta, Mirror: mirror, Clock: meta.NewClockReporter(time.Now), UnavailableTimeout: unavailableTimeout}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.Go(func() { c.Clock.Run(c.ctx) })
	c.CallTimeout = &wait.SharedTimeout{Parent: c.ctx, Duration: unavailableTimeout}
	c.leaderCheckTimeout = &wait.SharedTimeout{Parent: c.ctx, Duration: leaderCheckInterval}
	c.ordinal = mirror.GatewayID()
	if zone := node.Config().Zone; zone != "" {
		c.ordinal, err = meta.ReserveCounter(ctx, "gateways of zone "+zone, 1, 1)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Context returns the context of background work. Close ends it.
func (c *Cluster) Context() context.Context { return c.ctx }

// Go runs task on a goroutine that Close waits for.
func (c *Cluster) Go(task func()) { c.goroutines.Go(task) }

// Close stops all background work.
func (c *Cluster) Close() {
	c.cancel()
	c.goroutines.Wait()
	c.Mirror.Close()
	c.Meta.Close()
}

// RefreshView returns a view that is at least as new as meta's state at the time of the call.
func (c *Cluster) RefreshView(ctx context.Context) (*metaclient.View, error) {
	snapshot := c.Mirror.RequestSnapshot()
	defer snapshot.Release()
	return snapshot.Wait(ctx)
}

// StartRefresh updates the latest view in the background. Callers retry, so a failure is ignored.
func (c *Cluster) StartRefresh() {
	if c.isRefreshing.CompareAndSwap(false, true) {
		c.Go(func() {
			defer c.isRefreshing.Store(false)
			_, _ = c.RefreshView(c.ctx)
		})
	}
}
