package activity

import (
	"context"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/usage"
)

// ListUsage returns the sums of all gateways by index ID, after it has discarded their counts if isReset is set.
func (r *Registry) ListUsage(ctx context.Context, isReset bool) (_ map[uint32]*metapb.IndexUsage, silentGatewayCount uint32, err error) {
	reply := &metapb.SessionsReply{}
	if r.client.Node.GetClusterVersion() >= version.Sale {
		if reply, err = r.client.CallOtherGateways(ctx, &metapb.SessionsRequest{ListsUsage: true, ResetsUsage: isReset}); err != nil {
			return nil, 0, err
		}
	}
	reply.AddUsage(listLocalUsage(isReset))
	return reply.Usage, reply.SilentGatewayCount, nil
}

func listLocalUsage(isReset bool) map[uint32]*metapb.IndexUsage {
	usage.Remove(func(uint32) bool { return isReset })
	return usage.List()
}

func (r *Registry) forgetDroppedIndexes() {
	for range wait.Tick(r.client.Context(), time.Minute) {
		usage.Remove(func(indexID uint32) bool { return r.client.Mirror.GetLatestView().Ranges.GetIndex(indexID) == nil })
	}
}
