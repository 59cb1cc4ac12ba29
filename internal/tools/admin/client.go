// Package admin implements the operations of `ordex admin`.
//
// Each operation records its intent in meta and then waits; the meta leader does the work. So an
// interrupted command leaves nothing half done, and running it again continues it.
package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// metaTimeout is how long one call waits for a meta leader.
	metaTimeout  = 15 * time.Second
	pollInterval = 50 * time.Millisecond
)

// Progress receives the completed and total amount of work of a named stage, one call at a time. It may be nil.
type Progress func(stage string, done, total int)

func (p Progress) report(stage string, done, total int) {
	if p != nil {
		p(stage, done, total)
	}
}

// Client operates one cluster. It is safe for concurrent use.
type Client struct {
	node *transport.Node
	meta *metaclient.Client

	mutex    sync.Mutex
	follower *feed.Follower
}

// Open returns a client of the meta members in config. It does not wait for a connection.
func Open(config transport.Config) (*Client, error) {
	if len(config.MetaAddresses) == 0 {
		return nil, errors.New("no meta address is configured")
	}
	node, err := transport.NewNode(config)
	if err != nil {
		return nil, err
	}
	return &Client{node: node, meta: metaclient.New(node), follower: feed.NewFollower(nil)}, nil
}

// Close releases the connections.
func (c *Client) Close() {
	c.meta.Close()
	c.node.Close()
}

// callMeta runs call under metaTimeout.
func callMeta(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	return call(ctx)
}

// getView returns a view that is at least as new as meta's state at the time of the call.
func (c *Client) getView(ctx context.Context) (*feed.View, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := callMeta(ctx, func(ctx context.Context) error { return c.meta.UpdateFollower(ctx, c.follower) })
	return c.follower.GetView(), err
}

// runWithReader calls run with a pinned snapshot that includes every commit before the call.
func (c *Client) runWithReader(ctx context.Context, run func(*kv.Reader) error) error {
	return c.runWithKVClient(ctx, func(client *kv.Client) error {
		reader := client.NewReader()
		if err := reader.Begin(ctx); err != nil {
			return err
		}
		defer reader.End()
		return run(reader)
	})
}

func (c *Client) runWithKVClient(ctx context.Context, run func(*kv.Client) error) error {
	node, err := transport.NewNode(c.node.Config()) // A node serves one kv.Client.
	if err != nil {
		return err
	}
	defer node.Close()
	var client *kv.Client
	if err := callMeta(ctx, func(ctx context.Context) (err error) {
		client, err = kv.Open(ctx, node, kv.Config{DisableHotCache: true})
		return err
	}); err != nil {
		return fmt.Errorf("connect to meta: %w", err)
	}
	defer client.Close()
	return run(client)
}

// getConfirmedView is getView, but a deposed meta leader cannot make the result outdated.
func (c *Client) getConfirmedView(ctx context.Context, client *kv.Client) (view *feed.View, err error) {
	reader := client.NewReader()
	defer reader.End()
	err = reader.Begin(ctx)
	for err == nil && (view == nil || view.Timestamp < reader.Snapshot().Timestamp) {
		view, err = c.getView(ctx)
	}
	return view, err
}

func findTable(view *feed.View, name string) (*metapb.Table, error) {
	findIndex := func(key string) int {
		return slices.IndexFunc(view.Catalog.ListTables(), func(table *metapb.Table) bool { return table.Name == key })
	}
	i := findIndex(name)
	if i < 0 { // The key of a table in the schema public has no prefix.
		i = findIndex(strings.TrimPrefix(name, "public."))
	}
	if i < 0 {
		return nil, fmt.Errorf("table %q does not exist", name)
	}
	return view.Catalog.ListTables()[i], nil
}

// Layout is the placement of one table.
type Layout struct {
	// Indexes has the ranges of each index, in key order.
	Indexes [][]rangemap.Range
	// GroupIDs lists the groups that accept ranges.
	GroupIDs []uint32
}

// GetLayout returns the current ranges of a table. It omits an index that a job is building, whose ranges meta does not change.
func (c *Client) GetLayout(ctx context.Context, tableName string) (Layout, error) {
	view, err := c.getView(ctx)
	if err != nil {
		return Layout{}, err
	}
	table, err := findTable(view, tableName)
	if err != nil {
		return Layout{}, err
	}
	jobs, err := c.listJobRecords(ctx)
	if err != nil {
		return Layout{}, err
	}
	var layout Layout
	for _, index := range table.Indexes {
		if !slices.ContainsFunc(jobs, func(job *metapb.Job) bool { return job.IsOpen() && slices.Contains(job.IndexIds, index.Id) }) {
			layout.Indexes = append(layout.Indexes, slices.Collect(view.Ranges.GetIndex(index.Id).All()))
		}
	}
	for _, group := range view.Topology.ListGroups() {
		if group.AcceptsRanges() {
			layout.GroupIDs = append(layout.GroupIDs, group.Id)
		}
	}
	if len(layout.GroupIDs) == 0 {
		return Layout{}, errors.New("no group is available; see 'ordex admin status'")
	}
	return layout, nil
}

// CountRanges returns the number of ranges of all indexes.
func (l Layout) CountRanges() (count int) {
	for _, index := range l.Indexes {
		count += len(index)
	}
	return count
}
