package metaclient

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// ListNodes has the leader ask every node for its build and certificate.
func (c *Client) ListNodes(ctx context.Context) (*metapb.NodesReply, error) {
	reply := &metapb.NodesReply{}
	return reply, c.callProto(ctx, metapb.MethodListNodes, backgroundProbeDelay, &metapb.Empty{}, reply)
}

// UpgradeCluster activates the newest cluster version, if every node implements it, and returns that version.
func (c *Client) UpgradeCluster(ctx context.Context) (uint32, error) {
	reply := &metapb.ClusterVersion{}
	err := c.callProto(ctx, metapb.MethodUpgradeCluster, backgroundProbeDelay, &metapb.Empty{}, reply)
	return reply.Version, err
}
