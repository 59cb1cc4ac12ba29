package meta

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// recallWeakLocks sends request to the gateways, and merges their replies. It omits a gateway that has been silent for
// abandonTimeout, whose weak locks a grant then revokes.
func (l *leader) recallWeakLocks(ctx context.Context, request *metapb.RecallRequest) *metapb.RecallReply {
	deadline := time.Now().Add(time.Duration(request.WaitDuration))
	encoded, err := proto.Marshal(request)
	if errors.Join(err, l.gateways.waitForHeartbeats(ctx)) != nil {
		return &metapb.RecallReply{IsIncomplete: true}
	}
	callContext, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	conns := l.gateways.getConns()
	maps.DeleteFunc(conns, func(gatewayID uint64, _ *transport.Conn) bool { return l.gateways.isSilent(gatewayID) })
	merged := &metapb.RecallReply{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, conn := range conns {
		calls.Go(func() {
			reply := &metapb.RecallReply{}
			hasAnswered := callGateway(callContext, conn, metapb.MethodRecall, encoded, reply)
			mutex.Lock()
			defer mutex.Unlock()
			merged.Locks = append(merged.Locks, reply.Locks...)
			merged.IsIncomplete = merged.IsIncomplete || reply.IsIncomplete || !hasAnswered
		})
	}
	calls.Wait()
	if merged.IsIncomplete {
		// A closed connection fails at once, and the caller repeats its request.
		_ = wait.Sleep(ctx, time.Until(deadline))
	}
	return merged
}

// syncGateways makes every gateway that is not silent apply the feed up to request.Timestamp.
func (l *leader) syncGateways(ctx context.Context, request *metapb.RecallRequest) (*metapb.RecallReply, error) {
	return l.recallWeakLocks(ctx, &metapb.RecallRequest{Timestamp: request.Timestamp, WaitDuration: int64(objectLockWait)}), nil
}
