package route

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// leaderCheckInterval is how long a write waits for a presumed leader before, and between,
	// asking the other replicas whether they follow a new one.
	leaderCheckInterval = 150 * time.Millisecond
	// leaderProbeTimeout is far longer, since every replica may be distant or busy.
	leaderProbeTimeout = 2 * time.Second
	// BulkWriteBytes is the request size from which a write uses the bulk connection.
	BulkWriteBytes = 64 << 10
	// writeTimeoutFactor times Config.UnavailableTimeout ends a write. It covers re-forming a group.
	writeTimeoutFactor = 2
	// overloadTimeoutFactor replaces writeTimeoutFactor while the leader answers that it is overloaded.
	overloadTimeoutFactor = 30
)

var errNoReplica = errors.New("the group has no known replica")

// LeaderCall is an idempotent request to the leader of a group, through all its attempts.
type LeaderCall struct {
	cluster *Cluster
	GroupID uint32
	method  transport.Method
	request []byte
	// HasUnansweredAttempt reports that a copy of the request may be applied even after Wait has returned a verdict.
	HasUnansweredAttempt bool

	// The current attempt went to target. If it could not be sent, attempt is nil and err says why.
	route   *Group
	target  *Replica
	attempt *transport.PendingCall
	err     error
}

// NewLeaderCall appends the first attempt to a connection's buffer. The caller flushes it.
func (c *Cluster) NewLeaderCall(groupID uint32, method transport.Method, request proto.Message) *LeaderCall {
	call := &LeaderCall{cluster: c, GroupID: groupID, method: method}
	// The requests have no string field, so they always marshal.
	call.request, _ = proto.Marshal(request)
	call.appendAttempt()
	return call
}

func (l *LeaderCall) appendAttempt() {
	l.route = l.cluster.GetLatestTable().GetGroup(l.GroupID)
	l.target = l.route.GetPresumedLeader()
	if l.target == nil {
		l.attempt, l.err = nil, errNoReplica
		return
	}
	peer := l.target.Store.WritePeer
	if len(l.request) >= BulkWriteBytes {
		peer = l.target.Store.BulkPeer
	}
	l.attempt, l.err = peer.AppendCall(l.method, l.request)
}

// GetConn returns the connection whose buffer holds the current attempt, or nil.
func (l *LeaderCall) GetConn() *transport.Conn {
	if l.attempt == nil {
		return nil
	}
	return l.attempt.Conn()
}

// Flush sends the current attempt without pacing.
func (l *LeaderCall) Flush() {
	if conn := l.GetConn(); conn != nil {
		conn.Flush()
	}
}

// Repeat starts another attempt.
func (l *LeaderCall) Repeat() {
	l.appendAttempt()
	l.Flush()
}

// Wait returns the verdict of a leader whose epoch is not known to be replaced, following leader changes.
func (l *LeaderCall) Wait(ctx context.Context) (*storepb.Outcome, error) {
	deadline := time.Now().Add(writeTimeoutFactor * l.cluster.UnavailableTimeout)
	overloadDeadline := time.Now().Add(overloadTimeoutFactor * l.cluster.UnavailableTimeout)
	delays := NewBackoff()
	for attemptCount := 1; ; attemptCount++ {
		outcome, err := l.waitForAttempt(ctx, deadline)
		if err == nil && l.cluster.IsFromReplacedEpoch(l.GroupID, outcome) {
			outcome = &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER, IsUnlogged: outcome.IsUnlogged}
		}
		if err == nil && outcome.Code != storepb.Code_CODE_NOT_LEADER {
			return outcome, nil
		}
		if l.attempt != nil && !outcome.GetIsUnlogged() && !errors.Is(err, transport.ErrUnavailable) {
			l.HasUnansweredAttempt = true
		}
		if refusal, isRefused := errors.AsType[*sqlerror.Error](err); isRefused {
			return nil, refusal
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if outcome.GetIsOverloaded() {
			deadline = time.Now().Add(writeTimeoutFactor * l.cluster.UnavailableTimeout)
		} else if l.target != nil {
			l.route.replaceLeader(l.target.storeID, outcome.GetLeaderStoreId())
		}
		switch {
		case outcome.GetIsOverloaded() && time.Now().After(overloadDeadline):
			return nil, sqlerror.Newf(pgerrcode.InsufficientResources, "the stores of group %d cannot keep up with writes", l.GroupID)
		case time.Now().After(deadline) && err != nil:
			return nil, NewUnavailableError(l.GroupID, "leader").WithDetail("The last attempt failed with: " + err.Error() + ".")
		case time.Now().After(deadline):
			return nil, NewUnavailableError(l.GroupID, "leader")
		case attemptCount > len(l.route.Replicas) && !errors.Is(err, context.Canceled):
			l.cluster.StartRefresh()
			if err := delays.Sleep(ctx); err != nil {
				return nil, err
			}
		}
		l.Repeat()
	}
}

// IsFromReplacedEpoch reports whether the latest view has a later epoch for the group than the replica that sent outcome.
// Replicas that meta cannot reach keep their quorum in the old epoch, and answer from a state that lacks later commits.
func (c *Cluster) IsFromReplacedEpoch(groupID uint32, outcome *storepb.Outcome) bool {
	group := c.Mirror.GetLatestView().Topology.GetGroup(groupID)
	return outcome.Term != 0 && group != nil && (&metapb.Position{Term: outcome.Term}).GetEpoch() < group.Epoch
}

// waitForAttempt waits for the current attempt. A paused leader never refuses, so the attempt is
// canceled as soon as another replica is known to lead.
func (l *LeaderCall) waitForAttempt(ctx context.Context, deadline time.Time) (*storepb.Outcome, error) {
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
			l.cluster.waitForOtherLeader(attemptContext, deadline, route, target)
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

// GetPresumedLeader returns nil if the group has no known replica.
func (g *Group) GetPresumedLeader() *Replica {
	if len(g.Replicas) == 0 {
		return nil
	}
	return &g.Replicas[max(g.findReplica(g.leaderStoreID.Load()), 0)]
}

// replaceLeader moves the hint away from a store that did not act as the leader: to suggestedStoreID
// if that is another replica, and otherwise to the next one.
func (g *Group) replaceLeader(failedStoreID, suggestedStoreID uint32) {
	if suggestedStoreID == failedStoreID || g.findReplica(suggestedStoreID) < 0 {
		suggestedStoreID = g.Replicas[(g.findReplica(failedStoreID)+1)%len(g.Replicas)].storeID
	}
	if current := g.leaderStoreID.Load(); current == failedStoreID || g.findReplica(current) < 0 {
		g.leaderStoreID.CompareAndSwap(current, suggestedStoreID)
	}
}

// waitForOtherLeader returns when the leader hint has moved away from presumed, or at the deadline.
func (c *Cluster) waitForOtherLeader(ctx context.Context, deadline time.Time, route *Group, presumed *Replica) {
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	for time.Now().Before(deadline) {
		// The writes that wait for a group share one check per interval.
		if now, last := monotonic.Now(), route.lastLeaderCheckTime.Load(); now-monotonic.Instant(last) >= leaderCheckInterval/2 &&
			route.lastLeaderCheckTime.CompareAndSwap(last, int64(now)) {
			for i := range route.Replicas {
				if other := &route.Replicas[i]; other != presumed {
					go c.checkLeader(ctx, route, presumed, other, stopWaiting)
				}
			}
		}
		if route.leaderStoreID.Load() != presumed.storeID || wait.Sleep(ctx, leaderCheckInterval/2) != nil {
			return
		}
	}
}

// checkLeader sends an empty request to other. A leader accepts it, and a follower names its leader. If that
// is not presumed, it moves the hint and calls onChange.
func (c *Cluster) checkLeader(ctx context.Context, route *Group, presumed, other *Replica, onChange func()) {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	var outcome storepb.Outcome
	startTime := time.Now()
	err := other.Store.WritePeer.CallProto(ctx, storepb.MethodResolve, &storepb.ResolveRequest{GroupId: route.Descriptor.Id}, &outcome)
	if err != nil || c.IsFromReplacedEpoch(route.Descriptor.Id, &outcome) {
		return
	}
	leaderStoreID := outcome.LeaderStoreId
	if outcome.Code == storepb.Code_CODE_OK {
		leaderStoreID = other.storeID
	}
	// A store that answers late is no better path.
	if leaderStoreID == presumed.storeID && time.Since(startTime) < leaderCheckInterval {
		c.Node.SuggestRelay(presumed.Store.WritePeer.Address(), other.Store.WritePeer.Address())
	}
	if leaderStoreID != presumed.storeID && route.findReplica(leaderStoreID) >= 0 {
		route.replaceLeader(presumed.storeID, leaderStoreID)
		onChange()
	}
}
