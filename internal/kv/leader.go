package kv

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex/internal/store/storepb"
	"ordex/internal/transport"
)

const (
	// leaderCheckInterval is how long a write waits for a presumed leader before, and between,
	// asking the other replicas whether they follow a new one.
	leaderCheckInterval = 150 * time.Millisecond
	// bulkWriteBytes is the request size from which a write uses the bulk connection.
	bulkWriteBytes = 64 << 10
	// writeTimeoutFactor times Config.UnavailableTimeout ends a write. It covers re-forming a group.
	writeTimeoutFactor = 2
)

// callLeader sends an idempotent request to the leader of a group, and follows leader changes.
func (c *Client) callLeader(ctx context.Context, groupID uint32, method transport.Method, request proto.Message) (*storepb.Outcome, error) {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(writeTimeoutFactor * c.config.UnavailableTimeout)
	var delays backoff
	for attemptCount := 1; ; attemptCount++ {
		route := c.router.getLatestTable().getGroup(groupID)
		if len(route.replicas) > 0 {
			target := &route.replicas[max(route.findReplica(route.leaderStoreID.Load()), 0)]
			var outcome *storepb.Outcome
			outcome, err = c.callReplica(ctx, deadline, route, target, method, encoded)
			if err == nil && outcome.Code != storepb.Code_CODE_NOT_LEADER {
				return outcome, nil
			}
			route.replaceLeader(target.storeID, outcome.GetLeaderStoreId())
		}
		switch {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case time.Now().After(deadline) && err != nil:
			return nil, newUnavailableError(groupID, "leader").WithDetail("The last attempt failed with: " + err.Error() + ".")
		case time.Now().After(deadline):
			return nil, newUnavailableError(groupID, "leader")
		case attemptCount > len(route.replicas) && !errors.Is(err, context.Canceled):
			c.startRouteRefresh()
			if err := delays.wait(ctx); err != nil {
				return nil, err
			}
		}
	}
}

// replaceLeader moves the hint away from a store that did not act as the leader: to suggestedStoreID
// if that is another replica, and otherwise to the next one.
func (g *groupRoute) replaceLeader(failedStoreID, suggestedStoreID uint32) {
	if suggestedStoreID == failedStoreID || g.findReplica(suggestedStoreID) < 0 {
		suggestedStoreID = g.replicas[(g.findReplica(failedStoreID)+1)%len(g.replicas)].storeID
	}
	if current := g.leaderStoreID.Load(); current == failedStoreID || g.findReplica(current) < 0 {
		g.leaderStoreID.CompareAndSwap(current, suggestedStoreID)
	}
}

// callReplica makes one attempt. A paused leader never refuses, so the attempt is canceled as soon
// as another replica is known to lead.
func (c *Client) callReplica(
	ctx context.Context, deadline time.Time, route *groupRoute, target *replica, method transport.Method, request []byte,
) (*storepb.Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(leaderCheckInterval, func() {
		defer cancel()
		c.waitForOtherLeader(ctx, deadline, route, target)
	})
	defer watchdog.Stop()
	peer := target.store.writePeer
	if len(request) >= bulkWriteBytes {
		peer = target.store.bulkPeer
	}
	reply, err := peer.Call(ctx, method, request)
	if err != nil {
		return nil, err
	}
	outcome := &storepb.Outcome{}
	return outcome, proto.Unmarshal(reply, outcome)
}

// waitForOtherLeader returns when the leader hint has moved away from presumed, or at the deadline.
func (c *Client) waitForOtherLeader(ctx context.Context, deadline time.Time, route *groupRoute, presumed *replica) {
	for time.Now().Before(deadline) {
		// The writes that wait for a group share one check per interval.
		if now, last := readClock(), route.lastLeaderCheckTime.Load(); now-instant(last) >= leaderCheckInterval/2 &&
			route.lastLeaderCheckTime.CompareAndSwap(last, int64(now)) {
			c.checkLeader(ctx, route, presumed)
		}
		if route.leaderStoreID.Load() != presumed.storeID || sleep(ctx, leaderCheckInterval/2) != nil {
			return
		}
	}
}

// checkLeader sends an empty request to each other replica. A leader accepts it, and a follower names
// its leader.
func (c *Client) checkLeader(ctx context.Context, route *groupRoute, presumed *replica) {
	for i := range route.replicas {
		other := &route.replicas[i]
		if other == presumed {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, leaderCheckInterval)
		var outcome storepb.Outcome
		err := other.store.writePeer.CallProto(callContext, storepb.MethodResolve, &storepb.ResolveRequest{GroupId: route.group.Id}, &outcome)
		cancel()
		leaderStoreID := outcome.LeaderStoreId
		if outcome.Code == storepb.Code_CODE_OK {
			leaderStoreID = other.storeID
		}
		if err == nil && leaderStoreID != presumed.storeID && route.findReplica(leaderStoreID) >= 0 {
			route.replaceLeader(presumed.storeID, leaderStoreID)
			return
		}
	}
}
