package kv

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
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

var errNoReplica = errors.New("the group has no known replica")

// leaderCall is an idempotent request to the leader of a group, through all its attempts.
type leaderCall struct {
	client  *Client
	groupID uint32
	method  transport.Method
	request []byte

	// The current attempt went to target. If it could not be sent, attempt is nil and err says why.
	route   *groupRoute
	target  *replica
	attempt *transport.PendingCall
	err     error
}

// newLeaderCall appends the first attempt to a connection's buffer, for writeDispatcher.submit.
func (c *Client) newLeaderCall(groupID uint32, method transport.Method, request proto.Message) *leaderCall {
	call := &leaderCall{client: c, groupID: groupID, method: method}
	// The requests have no string field, so they always marshal.
	call.request, _ = proto.Marshal(request)
	call.appendAttempt()
	return call
}

func (l *leaderCall) appendAttempt() {
	l.route, l.target, l.attempt, l.err = l.client.router.getLatestTable().getGroup(l.groupID), nil, nil, errNoReplica
	if len(l.route.replicas) == 0 {
		return
	}
	l.target = &l.route.replicas[max(l.route.findReplica(l.route.leaderStoreID.Load()), 0)]
	peer := l.target.store.writePeer
	if len(l.request) >= bulkWriteBytes {
		peer = l.target.store.bulkPeer
	}
	l.attempt, l.err = peer.AppendCall(l.method, l.request)
}

// getConn returns the connection whose buffer holds the current attempt, or nil.
func (l *leaderCall) getConn() *transport.Conn {
	if l.attempt == nil {
		return nil
	}
	return l.attempt.Conn()
}

// flush sends the current attempt without pacing.
func (l *leaderCall) flush() {
	if conn := l.getConn(); conn != nil {
		conn.Flush()
	}
}

// repeat starts another attempt.
func (l *leaderCall) repeat() {
	l.appendAttempt()
	l.flush()
}

// wait returns the leader's verdict, following leader changes.
func (l *leaderCall) wait(ctx context.Context) (*storepb.Outcome, error) {
	deadline := time.Now().Add(writeTimeoutFactor * l.client.config.UnavailableTimeout)
	var delays backoff
	for attemptCount := 1; ; attemptCount++ {
		outcome, err := l.waitForAttempt(ctx, deadline)
		if err == nil && outcome.Code != storepb.Code_CODE_NOT_LEADER {
			return outcome, nil
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if l.target != nil {
			l.route.replaceLeader(l.target.storeID, outcome.GetLeaderStoreId())
		}
		switch {
		case time.Now().After(deadline) && err != nil:
			return nil, newUnavailableError(l.groupID, "leader").WithDetail("The last attempt failed with: " + err.Error() + ".")
		case time.Now().After(deadline):
			return nil, newUnavailableError(l.groupID, "leader")
		case attemptCount > len(l.route.replicas) && !errors.Is(err, context.Canceled):
			l.client.startRouteRefresh()
			if err := delays.wait(ctx); err != nil {
				return nil, err
			}
		}
		l.repeat()
	}
}

// waitForAttempt waits for the current attempt. A paused leader never refuses, so the attempt is
// canceled as soon as another replica is known to lead.
func (l *leaderCall) waitForAttempt(ctx context.Context, deadline time.Time) (*storepb.Outcome, error) {
	if l.attempt == nil {
		return nil, l.err
	}
	if !l.attempt.IsDone() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		route, target, attemptContext := l.route, l.target, ctx
		watchdog := time.AfterFunc(leaderCheckInterval, func() {
			defer cancel()
			l.client.waitForOtherLeader(attemptContext, deadline, route, target)
		})
		defer watchdog.Stop()
	}
	reply, err := l.attempt.Wait(ctx)
	if err != nil {
		return nil, err
	}
	outcome := &storepb.Outcome{}
	return outcome, proto.Unmarshal(reply, outcome)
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

// waitForOtherLeader returns when the leader hint has moved away from presumed, or at the deadline.
func (c *Client) waitForOtherLeader(ctx context.Context, deadline time.Time, route *groupRoute, presumed *replica) {
	for time.Now().Before(deadline) {
		// The writes that wait for a group share one check per interval.
		if now, last := readClock(), route.lastLeaderCheckTime.Load(); now-instant(last) >= leaderCheckInterval/2 &&
			route.lastLeaderCheckTime.CompareAndSwap(last, int64(now)) {
			c.checkLeader(ctx, route, presumed)
		}
		if route.leaderStoreID.Load() != presumed.storeID || wait.Sleep(ctx, leaderCheckInterval/2) != nil {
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
