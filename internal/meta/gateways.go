package meta

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// abandonTimeout is the silence after which a gateway's transactions may be aborted by others.
	abandonTimeout = 5 * time.Second
	// pinTimeout is the silence after which a gateway's pin expires.
	pinTimeout = 15 * time.Second
)

// gatewayTracker holds the gateways' heartbeats. A gateway that has sent none to this leader counts as
// heard from when the leadership began, with an unknown pin.
type gatewayTracker struct {
	startedAt time.Time
	// isFirstLeader reports that no gateway can be older than the leadership.
	isFirstLeader bool
	mutex         sync.Mutex
	pins          map[uint64]pin
}

type pin struct {
	oldestSnapshot       uint64
	receivedAt           time.Time
	conn                 *transport.Conn
	unreachableAddresses []string
	request              *metapb.PinRequest
}

func newGatewayTracker(now time.Time) *gatewayTracker {
	return &gatewayTracker{startedAt: now, pins: map[uint64]pin{}}
}

func (t *gatewayTracker) record(request *metapb.PinRequest, conn *transport.Conn, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := t.pins[request.GatewayId]
	t.pins[request.GatewayId] = pin{max(request.OldestSnapshot, last.oldestSnapshot), now, conn, request.UnreachableAddresses, request}
}

func (t *gatewayTracker) getPin(gatewayID uint64) pin {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last, found := t.pins[gatewayID]
	if !found {
		last.receivedAt = t.startedAt
	}
	return last
}

// waitForHeartbeats returns when every gateway that runs has had the time to send a heartbeat to this leader.
func (t *gatewayTracker) waitForHeartbeats(ctx context.Context) error {
	if remaining := 2*metapb.HeartbeatInterval - time.Since(t.startedAt); remaining > 0 && !t.isFirstLeader {
		return wait.Sleep(ctx, remaining)
	}
	return nil
}

func (t *gatewayTracker) isSilent(gatewayID uint64) bool {
	return time.Since(t.getPin(gatewayID).receivedAt) > abandonTimeout
}

func (t *gatewayTracker) isAbandoned(transaction *metapb.TransactionRef, now time.Time) bool {
	last := t.getPin(transaction.GatewayId)
	_, isOpen := slices.BinarySearch(last.request.GetOpenIds(), transaction.Id)
	hasEnded := last.request != nil && transaction.Id != 0 && transaction.Id <= last.request.EndedThroughId && !isOpen
	return now.Sub(last.receivedAt) > abandonTimeout || transaction.Snapshot < last.oldestSnapshot || hasEnded
}

// getMinimum returns the lowest result of getValue among the gateways' last heartbeats, or 0 if those are not yet known.
func (t *gatewayTracker) getMinimum(now time.Time, getValue func(pin) uint64) (minimum uint64, gatewayCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.startedAt) > abandonTimeout {
		minimum = math.MaxUint64
	}
	for gatewayID, last := range t.pins {
		if now.Sub(last.receivedAt) > pinTimeout {
			delete(t.pins, gatewayID)
		} else if last.oldestSnapshot != math.MaxUint64 {
			minimum = min(minimum, getValue(last))
			gatewayCount++
		}
	}
	return minimum, gatewayCount
}

// getOldestPin returns the oldest pinned snapshot, 0 if it is not yet known, and the number of gateways.
func (t *gatewayTracker) getOldestPin(now time.Time) (oldest uint64, gatewayCount int) {
	return t.getMinimum(now, func(last pin) uint64 { return last.oldestSnapshot })
}

// getConns returns the connection of each gateway that has not withdrawn its pin, by gateway ID.
func (t *gatewayTracker) getConns() map[uint64]*transport.Conn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	conns := map[uint64]*transport.Conn{}
	for gatewayID, last := range t.pins {
		if last.oldestSnapshot != math.MaxUint64 {
			conns[gatewayID] = last.conn
		}
	}
	return conns
}

// getReconnectTime returns when every gateway that runs has a connection to this leader: those of the previous
// leader, and those whose connection has closed.
func (t *gatewayTracker) getReconnectTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := t.startedAt
	for _, last := range t.pins {
		if last.oldestSnapshot != math.MaxUint64 && !last.conn.IsConnected() && last.receivedAt.After(latest) {
			latest = last.receivedAt
		}
	}
	return latest.Add(abandonTimeout)
}

// hasExited reports whether a gateway's connection has closed, and it has had the time to open another.
func (t *gatewayTracker) hasExited(gatewayID uint64, now time.Time) bool {
	last := t.getPin(gatewayID)
	return last.conn != nil && !last.conn.IsConnected() && now.Sub(last.receivedAt) >= abandonTimeout
}

func (s *server) handlePin(encoded []byte, responder transport.Responder) {
	handle := newLeaderHandler(s, func(l *leader, _ context.Context, request *metapb.PinRequest) (*metapb.PinReply, error) {
		l.gateways.record(request, responder.Conn(), time.Now())
		return &metapb.PinReply{ClusterVersion: uint32(l.node.GetClusterVersion()), Hints: l.buildHints()}, nil
	})
	responder.Reply(handle(context.Background(), encoded))
}

// abort logs only the transactions that are undecided and may be aborted.
func (l *leader) abort(ctx context.Context, request *metapb.AbortRequest) (*metapb.StatusReply, error) {
	reply, now := l.machine.GetStatuses(request.Transactions), time.Now()
	command := &metapb.AbortRequest{IsByOwner: request.IsByOwner}
	for i, transaction := range request.Transactions {
		if transaction.Snapshot > reply.Timestamp {
			return nil, metapb.ErrRetry // A leader of a timeline that a recovery has discarded must not decide a later transaction.
		}
		if reply.Statuses[i].Decision == metapb.Decision_DECISION_PENDING && (!request.OnlyAbandoned || l.gateways.isAbandoned(transaction, now)) {
			command.Transactions = append(command.Transactions, transaction)
		}
	}
	if len(command.Transactions) == 0 {
		return reply, nil
	}
	if err := l.propose(ctx, metapb.MethodAbort, command, nil); err != nil {
		return nil, err
	}
	l.lockQueues.ObserveDecisions()
	return l.machine.GetStatuses(request.Transactions), nil
}
