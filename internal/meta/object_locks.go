package meta

import (
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/lockqueue"
	"ordex.invalid/ordex.git/internal/meta/objectlock"
)

// A call of waitForObjectLock blocks for one of these. A queued strong request stops other sessions, and only its next
// call finds those among them that must overtake it.
const (
	queuedLockWait = 20 * time.Millisecond
	objectLockWait = metapb.LockPollInterval / 4
)

// waitForObjectLock reports whether a request is still blocked. The caller repeats it until that is not so.
func (l *leader) waitForObjectLock(ctx context.Context, request *metapb.ObjectLockWaitRequest) (*metapb.ObjectLockWaitReply, error) {
	if !request.MayBlock && l.blocksPredecessor(request) {
		if err := l.promoteObjectLocks(ctx, request.OwnerId); err != nil {
			return nil, err
		}
	}
	changed := l.objectLockChanges.Subscribe()
	lock, blockers := l.findObjectLock(request)
	var duration time.Duration
	if request.MayBlock {
		duration = objectLockWait
		if lock.IsAnnounced() {
			duration = queuedLockWait
		}
	}
	deadline := time.Now().Add(duration)
	for !blockers.IsEmpty() && time.Now().Before(deadline) {
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
		}
		changed = l.objectLockChanges.Subscribe()
		lock, blockers = l.findObjectLock(request)
	}
	if lock == nil {
		return &metapb.ObjectLockWaitReply{Result: metapb.ObjectLockWaitResult_OBJECT_LOCK_WAIT_RESULT_OWNER_REMOVED}, l.confirmLeadership(ctx)
	}
	recalled, recallTime := &metapb.RecallReply{}, time.Now()
	if lock.Mode.ConflictsWith(metapb.ModeRowExclusive) {
		recalled = l.recallWeakLocks(ctx, &metapb.RecallRequest{Timestamp: request.QueuedTimestamp, Lock: lock, WaitDuration: int64(time.Until(deadline))})
	}
	if blockers.IsEmpty() && len(recalled.Locks) == 0 && !recalled.IsIncomplete {
		l.lockQueues.Release(request.OwnerId)
		return &metapb.ObjectLockWaitReply{Result: metapb.ObjectLockWaitResult_OBJECT_LOCK_WAIT_RESULT_READY, Timestamp: l.machine.GetView().Timestamp}, nil
	}
	return l.reportObjectLockWait(ctx, request, recalled.Locks, recallTime)
}

// findObjectLock returns the lock of request, or nil. Only a waiting one has blockers.
func (l *leader) findObjectLock(request *metapb.ObjectLockWaitRequest) (lock *metapb.ObjectLock, blockers objectlock.Blockers) {
	l.machine.ReadObjectLocks(func(table *objectlock.Table) {
		lock = table.FindLock(request.OwnerId, request.Number)
		if lock != nil && lock.State != metapb.LockGranted {
			blockers = table.FindBlockers(lock)
		}
	})
	return lock, blockers
}

// reportObjectLockWait ends the cycles of waits that contain request, which also waits for weakLocks.
func (l *leader) reportObjectLockWait(ctx context.Context, request *metapb.ObjectLockWaitRequest, weakLocks []*metapb.WeakLock,
	recallTime time.Time) (*metapb.ObjectLockWaitReply, error) {
	reply := &metapb.ObjectLockWaitReply{}
	lock, _ := l.findObjectLock(request)
	if lock == nil || lock.State == metapb.LockGranted {
		return reply, nil
	}
	var weakHolderIDs []uint64
	for _, weak := range weakLocks {
		weakHolderIDs = append(weakHolderIDs, weak.WaiterId)
		reply.MaxHolderAge = max(reply.MaxHolderAge, weak.HolderAge)
	}
	if request.IsNowait {
		return reply, nil
	}
	isVictim, awaitedIDs := l.lockQueues.ReportWait(&lockqueue.ExternalWait{
		OwnerID: request.OwnerId, TransactionID: request.TransactionId, StartTime: lock.StartTime, WeakHolderIDs: weakHolderIDs, RecallTime: recallTime,
		// A migration that locks tables in another order than steady writers do would otherwise never succeed.
		IsLastVictim:  lock.Mode == metapb.ModeSchemaChange || request.VictimOrder == metapb.VictimOrder_VICTIM_ORDER_LAST,
		IsFirstVictim: request.VictimOrder == metapb.VictimOrder_VICTIM_ORDER_FIRST,
		ListBlockers: func() (holderIDs, predecessorIDs []uint64) {
			_, blockers := l.findObjectLock(request)
			return blockers.HolderIDs, blockers.PredecessorIDs
		},
	})
	if isVictim {
		reply.Result = metapb.ObjectLockWaitResult_OBJECT_LOCK_WAIT_RESULT_DEADLOCK
		return reply, nil
	}
	return reply, l.promoteAwaitedLocks(ctx, request.OwnerId, awaitedIDs)
}

// promoteAwaitedLocks lets the requests of awaitedIDs, for which ownerID waits, overtake that of ownerID.
func (l *leader) promoteAwaitedLocks(ctx context.Context, ownerID uint64, awaitedIDs []uint64) error {
	var promotedIDs []uint64
	l.machine.ReadObjectLocks(func(table *objectlock.Table) {
		for _, lock := range table.ListLocks() {
			if lock.State != metapb.LockGranted && slices.Contains(awaitedIDs, lock.OwnerId) && slices.Contains(table.FindBlockers(lock).PredecessorIDs, ownerID) {
				promotedIDs = append(promotedIDs, lock.OwnerId)
			}
		}
	})
	if len(promotedIDs) == 0 {
		return nil
	}
	return l.promoteObjectLocks(ctx, promotedIDs...)
}

func (l *leader) blocksPredecessor(request *metapb.ObjectLockWaitRequest) (isBlocking bool) {
	l.machine.ReadObjectLocks(func(table *objectlock.Table) {
		lock := table.FindLock(request.OwnerId, request.Number)
		isBlocking = lock != nil && lock.State != metapb.LockGranted && table.BlocksPredecessor(lock, request.HeldLocks)
	})
	return isBlocking
}

func (l *leader) promoteObjectLocks(ctx context.Context, ownerIDs ...uint64) error {
	defer l.objectLockChanges.Notify()
	return l.propose(ctx, metapb.MethodPromoteObjectLocks, &metapb.AdvisoryOwnerIds{Ids: ownerIDs}, nil)
}
