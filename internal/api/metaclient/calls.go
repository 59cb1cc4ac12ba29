package metaclient

import (
	"cmp"
	"context"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// Abort aborts each undecided transaction and returns the resulting statuses. With onlyAbandoned it
// leaves a transaction pending unless its gateway is dead or no longer pins its snapshot; that form
// writes nothing for decided or running transactions, so it also serves as a poll.
func (c *Client) Abort(ctx context.Context, transactions []*metapb.TransactionRef, onlyAbandoned bool) (*metapb.StatusReply, error) {
	return c.SendAbort(ctx, &metapb.AbortRequest{Transactions: transactions, OnlyAbandoned: onlyAbandoned})
}

// SendAbort is Abort with all options.
func (c *Client) SendAbort(ctx context.Context, request *metapb.AbortRequest) (*metapb.StatusReply, error) {
	reply := &metapb.StatusReply{}
	return reply, c.callProto(ctx, metapb.MethodAbort, queryProbeDelay, request, reply)
}

// ReserveCounter reserves count consecutive values of the named counter, the first at least minimum
// and 1, and returns the first. A retry may leave a gap.
func (c *Client) ReserveCounter(ctx context.Context, name string, count, minimum uint64) (uint64, error) {
	reply := &metapb.CounterReply{}
	request := &metapb.CounterRequest{Name: name, Count: count, Minimum: minimum}
	err := c.callProto(ctx, metapb.MethodReserveCounter, queryProbeDelay, request, reply)
	return reply.First, err
}

// RegisterStore returns the store's ID and the cluster's, and adopts the cluster version.
func (c *Client) RegisterStore(ctx context.Context, request *metapb.RegisterStoreRequest) (*metapb.RegisterStoreReply, error) {
	reply := &metapb.RegisterStoreReply{}
	err := c.callProto(ctx, metapb.MethodRegisterStore, backgroundProbeDelay, request, reply)
	c.node.RaiseClusterVersion(version.Cluster(reply.ClusterVersion))
	return reply, err
}

// SendHeartbeat reports a store's state. A store sends one every metapb.HeartbeatInterval.
func (c *Client) SendHeartbeat(ctx context.Context, request *metapb.HeartbeatRequest) (*metapb.HeartbeatReply, error) {
	request.Address = cmp.Or(request.Address, c.node.Address())
	request.UnreachableAddresses = c.node.ListUnreachable()
	reply := &metapb.HeartbeatReply{}
	err := c.callProto(ctx, metapb.MethodHeartbeat, backgroundProbeDelay, request, reply)
	c.leaders.followHints(reply.Hints)
	return reply, err
}

// GetTopology returns the current records of groups and their stores, or of all without groupIDs.
func (c *Client) GetTopology(ctx context.Context, groupIDs ...uint32) (*metapb.TopologyReply, error) {
	reply := &metapb.TopologyReply{}
	return reply, c.callProto(ctx, metapb.MethodGetTopology, backgroundProbeDelay, &metapb.TopologyRequest{GroupIds: groupIDs}, reply)
}

// UpdateFollower brings follower up to a fresh snapshot, without pinning it.
func (c *Client) UpdateFollower(ctx context.Context, follower *feed.Follower) error {
	request := feed.Request{Since: follower.GetView().Timestamp}.AppendTo(nil)
	reply, err := c.callLeader(ctx, &leaderCall{method: metapb.MethodSnapshot, request: request, probeDelay: queryProbeDelay})
	if err == nil {
		reply, err = new(feed.Claim).Decode(reply)
	}
	if err != nil {
		return err
	}
	return follower.ApplyReply(reply)
}

// GetClusterStatus returns the leader's report for operators.
func (c *Client) GetClusterStatus(ctx context.Context) (*metapb.ClusterStatus, error) {
	reply := &metapb.ClusterStatus{}
	return reply, c.callProto(ctx, metapb.MethodGetClusterStatus, backgroundProbeDelay, &metapb.Empty{}, reply)
}

// RelaySessionsRequest returns the merged replies of the gateways, other than its sender, that request concerns.
func (c *Client) RelaySessionsRequest(ctx context.Context, request *metapb.SessionsRequest) (*metapb.SessionsReply, error) {
	reply := &metapb.SessionsReply{}
	return reply, c.callProto(ctx, metapb.MethodRelaySessions, backgroundProbeDelay, request, reply)
}

// SetMembership starts or cancels the decommissioning of stores.
func (c *Client) SetMembership(ctx context.Context, storeIDs []uint32, membership metapb.Membership) error {
	request := &metapb.SetMembershipCommand{StoreIds: storeIDs, Membership: membership}
	return c.callProto(ctx, metapb.MethodSetMembership, backgroundProbeDelay, request, &metapb.Empty{})
}

// EditRanges splits and merges ranges.
func (c *Client) EditRanges(ctx context.Context, request *metapb.EditRangesCommand) error {
	return c.callProto(ctx, metapb.MethodEditRanges, backgroundProbeDelay, request, &metapb.Empty{})
}

// BeginMoves records moves for the leader to run, and returns their IDs. A move that did not begin,
// or that a lost attempt of this call began, has ID 0.
func (c *Client) BeginMoves(ctx context.Context, request *metapb.BeginMovesCommand) ([]uint64, error) {
	reply := &metapb.BeginMovesReply{}
	err := c.callProto(ctx, metapb.MethodBeginMoves, backgroundProbeDelay, request, reply)
	return reply.MoveIds, err
}

// ListMoves returns the ascending IDs of the unfinished moves.
func (c *Client) ListMoves(ctx context.Context) ([]uint64, error) {
	reply := &metapb.MovesReply{}
	err := c.callProto(ctx, metapb.MethodListMoves, backgroundProbeDelay, &metapb.Empty{}, reply)
	return reply.MoveIds, err
}
