package meta

import (
	"context"
	"errors"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/meta/advisory"
)

func (s *server) registerLockHandlers() {
	s.handleBlocking(metapb.MethodWaitForLock, newLeaderHandler(s, (*leader).waitForLock))
	s.handleInline(metapb.MethodReleaseLocks, newLeaderHandler(s, (*leader).releaseLocks))
	s.handleBlocking(metapb.MethodListLocks, limitConcurrency(newLeaderHandler(s, (*leader).listLocks)))
	s.handleBlocking(metapb.MethodAddAdvisoryOwner, newLeaderHandler(s, (*leader).addAdvisoryOwner))
	s.handleBlocking(metapb.MethodChangeAdvisoryLocks, newLeaderHandler(s, (*leader).changeAdvisoryLocks))
	s.handleBlocking(metapb.MethodRemoveAdvisoryOwners, newLeaderHandler(s, (*leader).removeAdvisoryOwners))
	s.handleBlocking(metapb.MethodWaitForObjectLock, newLeaderHandler(s, (*leader).waitForObjectLock))
	s.handleBlocking(metapb.MethodSyncGateways, newLeaderHandler(s, (*leader).syncGateways))
	s.handleBlocking(metapb.MethodConfirmStatuses, newLeaderHandler(s, (*leader).confirmStatuses))
	s.handleInline(metapb.MethodGetLastWrite, newHandler(func(_ context.Context, request *metapb.LastWriteRequest) (*metapb.LastWriteReply, error) {
		return s.machine.GetLastWrite(request)
	}))
}

func (l *leader) confirmStatuses(ctx context.Context, request *metapb.StatusRequest) (*metapb.StatusReply, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	reply := l.machine.GetStatuses(request.Transactions)
	reply.Refusal = l.machine.CheckPreconditions(request.Preconditions)
	return reply, nil
}

func (l *leader) waitForLock(ctx context.Context, request *metapb.LockWaitRequest) (*metapb.LockWaitReply, error) {
	if request.Transaction == nil || slices.ContainsFunc(request.Holders, func(holder *storepb.LockHolder) bool { return holder.Transaction == nil }) {
		return nil, errors.New("a lock wait request or one of its holders has no transaction")
	}
	if request.AdvisoryLock != nil {
		return l.lockQueues.WaitForHolders(ctx, request, func() []*storepb.LockHolder { return l.listAdvisoryBlockers(request) }), nil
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

func (l *leader) listLocks(ctx context.Context, request *metapb.LockListRequest) (*metapb.LockListReply, error) {
	reply := &metapb.LockListReply{Locks: l.listObjectLocks(ctx, request.IncludesGranted)}
	waits := l.lockQueues.ListWaits()
	l.machine.ReadAdvisoryLocks(func(table *advisory.Table) {
		if request.IncludesGranted {
			reply.Locks = append(reply.Locks, table.ListLocks()...)
		}
		for wait, blockerIDs := range waits {
			status := &metapb.LockStatus{
				Owner: table.DescribeOwner(wait.Transaction.Id), AdvisoryLock: wait.AdvisoryLock, WaitTime: time.Unix(0, wait.StartTime).UnixMicro(),
			}
			if wait.AdvisoryLock == nil {
				status.Key = wait.Key
			}
			for _, id := range blockerIDs {
				status.Blockers = append(status.Blockers, table.DescribeOwner(id))
			}
			reply.Locks = append(reply.Locks, status)
		}
	})
	return reply, nil
}
