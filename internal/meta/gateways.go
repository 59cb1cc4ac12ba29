package meta

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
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
	mutex     sync.Mutex
	pins      map[uint64]pin
}

type pin struct {
	oldestSnapshot       uint64
	receivedAt           time.Time
	conn                 *transport.Conn
	unreachableAddresses []string
	registrationID       uint64
}

func newGatewayTracker(now time.Time) *gatewayTracker {
	return &gatewayTracker{startedAt: now, pins: map[uint64]pin{}}
}

func (t *gatewayTracker) record(request *metapb.PinRequest, conn *transport.Conn, now time.Time) (registrationID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := t.pins[request.GatewayId]
	registrationID = cmp.Or(last.registrationID, rand.Uint64())
	t.pins[request.GatewayId] = pin{max(request.OldestSnapshot, last.oldestSnapshot), now, conn, request.UnreachableAddresses, registrationID}
	return registrationID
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

func (t *gatewayTracker) isAbandoned(transaction *metapb.TransactionRef, now time.Time) bool {
	last := t.getPin(transaction.GatewayId)
	return now.Sub(last.receivedAt) > abandonTimeout || transaction.Snapshot < last.oldestSnapshot
}

// getOldestPin returns the oldest pinned snapshot, 0 if it is not yet known, and the number of gateways.
func (t *gatewayTracker) getOldestPin(now time.Time) (oldest uint64, gatewayCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.startedAt) > abandonTimeout {
		oldest = math.MaxUint64
	}
	for gatewayID, last := range t.pins {
		if now.Sub(last.receivedAt) > pinTimeout {
			delete(t.pins, gatewayID)
		} else if last.oldestSnapshot != math.MaxUint64 {
			oldest = min(oldest, last.oldestSnapshot)
			gatewayCount++
		}
	}
	return oldest, gatewayCount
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
		registrationID := l.gateways.record(request, responder.Conn(), time.Now())
		return &metapb.PinReply{ClusterVersion: uint32(l.node.GetClusterVersion()), Hints: l.buildHints(), RegistrationId: registrationID}, nil
	})
	responder.Reply(handle(context.Background(), encoded))
}

// abort logs only the transactions that are undecided and may be aborted.
func (l *leader) abort(ctx context.Context, request *metapb.AbortRequest) (*metapb.StatusReply, error) {
	reply, now := l.machine.GetStatuses(request.Transactions), time.Now()
	command := &metapb.AbortRequest{}
	for i, transaction := range request.Transactions {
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
