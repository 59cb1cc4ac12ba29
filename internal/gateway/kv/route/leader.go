package route

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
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
	// bulkQueueAllowance covers the waits of a large write at two leaders, each of which is replaced before it can answer that.
	bulkQueueAllowance = 10 * time.Second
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
	// WaitForSnapshot must be set for a verdict that no quorum confirms. Wait calls it after each one, and repeats the
	// request if the latest view then requires a later term of the group.
	WaitForSnapshot func(context.Context, *storepb.Outcome) error
	// QueueTime is how long the leader may hold the request back, which does not count as its silence.
	QueueTime time.Duration

	// The current attempt went to the store with targetID. If it could not be sent, attempt is nil and err says why.
	route    *Group
	targetID uint32
	attempt  *transport.PendingCall
	err      error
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
	// A group is dropped only after every transaction that can have used it has ended or expired.
	if group := l.route.Descriptor; group != nil && group.IsDropped {
		l.attempt, l.err = nil, ErrSnapshotTooOld
		return
	}
	l.targetID = l.route.leaderStoreID.Load()
	target := l.route.getStore(l.targetID)
	if target == nil {
		l.attempt, l.err = nil, errNoReplica
		return
	}
	peer := target.WritePeer
	if len(l.request) >= BulkWriteBytes {
		peer = target.BulkPeer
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
	timeout := writeTimeoutFactor * l.cluster.UnavailableTimeout
	if len(l.request) >= BulkWriteBytes {
		timeout += bulkQueueAllowance
	}
	startTime := time.Now()
	deadline := startTime.Add(timeout)
	overloadDeadline := startTime.Add(overloadTimeoutFactor * l.cluster.UnavailableTimeout)
	delays := NewBackoff()
	for attemptCount := 1; ; attemptCount++ {
		outcome, err := l.waitForAttempt(ctx, deadline)
		isDeposed := false
		if err == nil && l.WaitForSnapshot != nil && outcome.Code != storepb.Code_CODE_NOT_LEADER {
			if err := l.WaitForSnapshot(ctx, outcome); err != nil {
				return nil, err
			}
			isDeposed = l.cluster.isFromReplacedTerm(l.GroupID, outcome)
		}
		if isDeposed || err == nil && l.cluster.IsFromReplacedEpoch(l.GroupID, outcome) {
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
			deadline = time.Now().Add(timeout)
		} else if l.targetID != 0 {
			l.route.replaceLeader(l.targetID, outcome.GetLeaderStoreId())
		}
		switch {
		case outcome.GetIsOverloaded() && time.Now().After(overloadDeadline):
			return nil, sqlerror.Newf(pgerrcode.InsufficientResources, "the stores of group %d cannot keep up with writes", l.GroupID)
		case time.Now().After(deadline) && err != nil:
			return nil, NewUnavailableError(l.GroupID, "leader").WithDetail("The last attempt failed with: " + err.Error() + ".")
		case time.Now().After(deadline):
			return nil, NewUnavailableError(l.GroupID, "leader")
		case attemptCount > len(l.route.candidateIDs) && !errors.Is(err, context.Canceled):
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

// isFromReplacedTerm reports whether the latest view depends on a later term than that of the leader that sent outcome.
func (c *Cluster) isFromReplacedTerm(groupID uint32, outcome *storepb.Outcome) bool {
	group := c.Mirror.GetLatestView().Topology.GetGroup(groupID)
	if group == nil {
		return false
	}
	requiredTerm, _ := group.GetRequired()
	return outcome.Term < requiredTerm
}

// waitForAttempt waits for the current attempt. A paused leader never refuses, so the attempt is
// canceled as soon as another replica is known to lead.
func (l *LeaderCall) waitForAttempt(ctx context.Context, deadline time.Time) (*storepb.Outcome, error) {
	if l.attempt == nil {
		return nil, l.err
	}
	if l.waitUntilOverdue(ctx) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		route, targetID, attemptContext := l.route, l.targetID, ctx
		watchdog := time.AfterFunc(l.QueueTime, func() {
			defer cancel()
			l.cluster.waitForOtherLeader(attemptContext, deadline, route, targetID)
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

// waitUntilOverdue returns false as soon as the attempt or ctx has ended.
func (l *LeaderCall) waitUntilOverdue(ctx context.Context) bool {
	if !l.attempt.IsDone() {
		select {
		case <-l.cluster.leaderCheckTimeout.GetContext().Done():
			return true
		case <-l.attempt.Done():
		case <-ctx.Done():
		}
	}
	return false
}

// GetPresumedLeader returns nil if the group has no known replica.
func (g *Group) GetPresumedLeader() *Store { return g.getStore(g.leaderStoreID.Load()) }

// replaceLeader moves the hint away from a store that did not act as the leader: to suggestedStoreID
// if that is another known store, and otherwise to the next candidate.
func (g *Group) replaceLeader(failedStoreID, suggestedStoreID uint32) {
	if suggestedStoreID == failedStoreID || g.getStore(suggestedStoreID) == nil {
		index := slices.Index(g.candidateIDs, failedStoreID)
		if index < 0 {
			// A fixed candidate could be the one whose outdated suggestion has just failed.
			index = rand.IntN(len(g.candidateIDs))
		}
		suggestedStoreID = g.candidateIDs[(index+1)%len(g.candidateIDs)]
	}
	g.leaderStoreID.CompareAndSwap(failedStoreID, suggestedStoreID)
}

// waitForOtherLeader returns when the leader hint has moved away from presumedID, or at the deadline.
func (c *Cluster) waitForOtherLeader(ctx context.Context, deadline time.Time, route *Group, presumedID uint32) {
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	for time.Now().Before(deadline) {
		// The writes that wait for a group share one check per interval.
		if now, last := monotonic.Now(), route.lastLeaderCheckTime.Load(); now-monotonic.Instant(last) >= leaderCheckInterval/2 &&
			route.lastLeaderCheckTime.CompareAndSwap(last, int64(now)) {
			for _, otherID := range route.candidateIDs {
				if otherID != presumedID {
					go c.checkLeader(ctx, route, presumedID, otherID, stopWaiting)
				}
			}
		}
		if route.leaderStoreID.Load() != presumedID || wait.Sleep(ctx, leaderCheckInterval/2) != nil {
			return
		}
	}
}

// checkLeader sends an empty request to the store with otherID. A leader accepts it, and a follower names its leader. If that
// is not presumedID, it moves the hint and calls onChange.
func (c *Cluster) checkLeader(ctx context.Context, route *Group, presumedID, otherID uint32, onChange func()) {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	var outcome storepb.Outcome
	startTime := time.Now()
	err := route.getStore(otherID).WritePeer.CallProto(ctx, storepb.MethodResolve, &storepb.ResolveRequest{GroupId: route.Descriptor.Id}, &outcome)
	if err != nil || c.IsFromReplacedEpoch(route.Descriptor.Id, &outcome) {
		return
	}
	leaderStoreID := outcome.LeaderStoreId
	if outcome.Code == storepb.Code_CODE_OK {
		leaderStoreID = otherID
	}
	// A store that answers late is no better path.
	if leaderStoreID == presumedID && time.Since(startTime) < leaderCheckInterval {
		c.Node.SuggestRelay(route.getStore(presumedID).WritePeer.Address(), route.getStore(otherID).WritePeer.Address())
	}
	if leaderStoreID != presumedID && route.getStore(leaderStoreID) != nil {
		route.replaceLeader(presumedID, leaderStoreID)
		onChange()
	}
}
