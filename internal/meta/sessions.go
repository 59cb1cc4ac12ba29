package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	// relayTimeout is how long a gateway has to answer a relayed request.
	relayTimeout = 2 * time.Second
	// maxRelayCount bounds the lists in memory. It is not lower, because each takes relayTimeout while a gateway is silent.
	maxRelayCount = 16
)

// relaySessionsRequest passes request to the other gateways that it concerns, and merges their replies.
// Gateways listen only for clients, so it uses the connections on which their heartbeats arrive.
func (l *leader) relaySessionsRequest(ctx context.Context, request *metapb.SessionsRequest) (*metapb.SessionsReply, error) {
	if err := l.gateways.waitForHeartbeats(ctx); err != nil {
		return nil, err
	}
	// A signal has a small reply, and must not wait behind lists.
	if request.Signal == nil {
		if l.relays.Acquire(ctx, 1) != nil {
			return nil, metapb.ErrRetry
		}
		defer l.relays.Release(1)
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	merged := &metapb.SessionsReply{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for gatewayID, conn := range l.gateways.getConns() {
		if gatewayID == request.SenderGatewayId || !request.IsFor(gatewayID) {
			continue
		}
		calls.Go(func() {
			// A list does not wait for a gateway that is known to be silent, since other lists wait for it.
			reply := &metapb.SessionsReply{}
			if request.Signal == nil && l.gateways.isSilent(gatewayID) || !callGateway(ctx, conn, metapb.MethodServeSessions, encoded, reply) {
				reply = &metapb.SessionsReply{SilentGatewayCount: 1}
			}
			mutex.Lock()
			defer mutex.Unlock()
			merged.Sessions = append(merged.Sessions, reply.Sessions...)
			merged.AddStatements(reply.Statements)
			merged.AddContention(reply.Contention)
			merged.AddUsage(reply.Usage)
			merged.IsSignaled = merged.IsSignaled || reply.IsSignaled
			merged.IsDenied = merged.IsDenied || reply.IsDenied
			merged.SilentGatewayCount += reply.SilentGatewayCount
			merged.OmittedSessionCount += reply.OmittedSessionCount
		})
	}
	calls.Wait()
	return merged, nil
}

func callGateway(ctx context.Context, conn *transport.Conn, method transport.Method, request []byte, reply proto.Message) (hasAnswered bool) {
	encoded, err := conn.Call(ctx, method, request)
	// `ordex admin check` pins a snapshot as a gateway does, but has neither sessions nor method.
	_, lacksMethod := errors.AsType[*transport.RemoteError](err)
	return lacksMethod || err == nil && proto.Unmarshal(encoded, reply) == nil
}
