package activity

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// ListContention returns the waits for row locks of all gateways, after it has discarded them if isReset is set.
func (r *Registry) ListContention(ctx context.Context, isReset bool) (entries []*metapb.KeyContention, silentGatewayCount uint32, err error) {
	// Only the leaders' lock tables measure waits.
	if r.client.Node.GetClusterVersion() < version.Sale {
		return nil, 0, nil
	}
	reply, err := r.client.CallOtherGateways(ctx, &metapb.SessionsRequest{ListsContention: true, ResetsContention: isReset})
	if err != nil {
		return nil, 0, err
	}
	r.client.AddContentionTo(reply, isReset)
	return reply.Contention, reply.SilentGatewayCount, nil
}
