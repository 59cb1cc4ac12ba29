package meta

import (
	"context"
	"errors"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

func (s *server) registerLockHandlers() {
	s.handleBlocking(metapb.MethodWaitForLock, newLeaderHandler(s, (*leader).waitForLock))
	s.handleInline(metapb.MethodReleaseLocks, newLeaderHandler(s, (*leader).releaseLocks))
	s.handleInline(metapb.MethodGetLastWrite, newHandler(func(_ context.Context, request *metapb.LastWriteRequest) (*metapb.LastWriteReply, error) {
		return s.machine.GetLastWrite(request)
	}))
}

func (l *leader) waitForLock(ctx context.Context, request *metapb.LockWaitRequest) (*metapb.LockWaitReply, error) {
	if request.Transaction == nil || slices.ContainsFunc(request.Holders, func(holder *storepb.LockHolder) bool { return holder.Transaction == nil }) {
		return nil, errors.New("a lock wait request or one of its holders has no transaction")
	}
	blockers := metapb.ListTransactionRefs(request.Blockers)
	if _, err := l.abort(ctx, &metapb.AbortRequest{Transactions: blockers, OnlyAbandoned: true}); err != nil {
		return nil, err
	}
	reply := l.lockQueues.Wait(ctx, request)
	reply.Resolutions = slices.Concat(reply.Resolutions, l.machine.GetStatuses(blockers).ListResolutions(request.Blockers))
	return reply, nil
}

func (l *leader) releaseLocks(_ context.Context, request *metapb.LockReleaseRequest) (*metapb.Empty, error) {
	l.lockQueues.Release(request.TransactionId, request.Released...)
	return &metapb.Empty{}, nil
}
