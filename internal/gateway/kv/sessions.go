package kv

import (
	"context"
	"maps"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// GetGatewayID returns the number that identifies this client in the cluster.
func (c *Client) GetGatewayID() uint64 { return c.Mirror.GatewayID() }

// ServeSessions makes serve answer the other gateways' calls of CallOtherGateways.
func (c *Client) ServeSessions(serve func(*metapb.SessionsRequest) *metapb.SessionsReply) {
	transport.HandleProto(c.Node, metapb.MethodServeSessions, func(_ context.Context, request *metapb.SessionsRequest) (*metapb.SessionsReply, error) {
		return serve(request), nil
	})
}

// CallOtherGateways returns the merged replies of the other gateways that request concerns.
func (c *Client) CallOtherGateways(ctx context.Context, request *metapb.SessionsRequest) (*metapb.SessionsReply, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	request.SenderGatewayId = c.GetGatewayID()
	reply, err := c.Meta.RelaySessionsRequest(callContext, request)
	return reply, route.ConvertMetaError(ctx, err)
}

// loginTimeout bounds how long a login waits for meta.
const loginTimeout = time.Second

// FetchLoginView returns the view with the current roles and settings or, if meta is unavailable, the last known one.
func (c *Client) FetchLoginView() *metaclient.View {
	ctx, cancel := context.WithTimeout(c.Context(), loginTimeout)
	defer cancel()
	_, _ = c.RefreshView(ctx)
	return c.Mirror.GetLatestView()
}

// IsStandby reports whether the cluster is a read-only standby. It is false once a promotion has been acknowledged.
func (c *Client) IsStandby() bool {
	return c.Mirror.GetLatestView().Catalog.GetSettings().IsStandby && c.FetchLoginView().Catalog.GetSettings().IsStandby
}

// NewAdvisoryLocks is transaction.Client.NewAdvisoryLocks.
func (c *Client) NewAdvisoryLocks() *AdvisoryLocks { return c.transactions.NewAdvisoryLocks() }

// ListLocks returns what meta knows of locks.
func (c *Client) ListLocks(ctx context.Context, request *metapb.LockListRequest) ([]*metapb.LockStatus, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	locks, err := c.Meta.ListLocks(callContext, request)
	return locks, route.ConvertMetaError(ctx, err)
}

// AddContentionTo is transaction.Client.AddContentionTo.
func (c *Client) AddContentionTo(reply *metapb.SessionsReply, isReset bool) {
	c.transactions.AddContentionTo(reply, isReset)
}

// FetchIndexSizes returns, by index ID, the bytes of one replica as meta last measured them.
func (c *Client) FetchIndexSizes(ctx context.Context) (map[uint32]uint64, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	status, err := c.Meta.GetClusterStatus(callContext)
	sizes := map[uint32]uint64{}
	for _, table := range status.GetTables() {
		maps.Copy(sizes, table.IndexBytes)
	}
	return sizes, route.ConvertMetaError(ctx, err)
}
