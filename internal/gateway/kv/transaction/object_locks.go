package transaction

import (
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// The logged locks of tables and sequences (sql/objectlock) belong to the session's advisory owner, and are lost with it.

// GetOwnerID returns the ID of the session's advisory owner, or 0. Any goroutine may call it.
func (l *AdvisoryLocks) GetOwnerID() uint64 { return l.owner.id.Load() }

// ChangeObjectLock logs lock, and sets its OwnerId. ReleaseObjectLocks must follow, even after an error.
func (l *AdvisoryLocks) ChangeObjectLock(ctx context.Context, processID int32, lock *metapb.ObjectLock) (reply *metapb.AdvisoryReply, err error) {
	change := &metapb.AdvisoryChange{ObjectLocks: []*metapb.ObjectLock{lock}}
	err = l.callWithOwner(func() (err error) {
		reply, err = l.owner.sendChange(ctx, processID, change)
		return err
	})
	if !slices.Contains(l.objectLockNumbers, lock.Number) {
		l.objectLockNumbers = append(l.objectLockNumbers, lock.Number)
	}
	return reply, err
}

// ReleaseObjectLocks releases the logged locks, or withdraws the requests, that have these numbers.
func (l *AdvisoryLocks) ReleaseObjectLocks(numbers []uint64) {
	change := &metapb.AdvisoryChange{}
	for _, number := range numbers {
		change.ObjectLocks = append(change.ObjectLocks, &metapb.ObjectLock{OwnerId: l.GetOwnerID(), Number: number})
	}
	l.objectLockNumbers = slices.DeleteFunc(l.objectLockNumbers, func(number uint64) bool { return slices.Contains(numbers, number) })
	l.owner.release(change)
}

// BeginWait starts the time of GetLockWait. The context ends with SQLSTATE 55P03 after timeout, unless that is 0.
func (l *AdvisoryLocks) BeginWait(ctx context.Context, timeout time.Duration) (_ context.Context, endWait func()) {
	return l.owner.beginWait(ctx, timeout)
}

// WaitForObjectLock makes one call to meta. The result of the reply is BLOCKED or READY.
func (l *AdvisoryLocks) WaitForObjectLock(ctx context.Context, request *metapb.ObjectLockWaitRequest) (*metapb.ObjectLockWaitReply, error) {
	client := l.owner.client
	callContext, cancel := context.WithTimeout(ctx, metapb.LockPollInterval+client.UnavailableTimeout)
	defer cancel()
	switch reply, err := client.Meta.WaitForObjectLock(callContext, request); {
	case err != nil:
		return nil, route.ConvertMetaError(ctx, err)
	case reply.Result == metapb.ObjectLockWaitResult_OBJECT_LOCK_WAIT_RESULT_DEADLOCK:
		deadlocks.Inc()
		return nil, errObjectDeadlock
	case reply.Result == metapb.ObjectLockWaitResult_OBJECT_LOCK_WAIT_RESULT_OWNER_REMOVED:
		return nil, l.convertLoss(route.ErrAdvisoryLocksLost)
	default:
		return reply, nil
	}
}

// NewOwnerPrecondition returns the precondition that the session's advisory owner exists, and has had no later change.
func (l *AdvisoryLocks) NewOwnerPrecondition() *metapb.Precondition {
	return &metapb.Precondition{Kind: metapb.PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER, Id: l.owner.id.Load(), Version: l.owner.sequence}
}

// ConfirmLocks replaces the commit of a transaction without writes. It fails as that would for the session's logged locks, and for weakLocks.
func (l *AdvisoryLocks) ConfirmLocks(ctx context.Context, weakLocks []*metapb.Precondition) error {
	preconditions, client := weakLocks, l.owner.client
	if l.IsInUse() {
		preconditions = slices.Insert(weakLocks, 0, l.NewOwnerPrecondition())
	}
	callContext, cancel := context.WithTimeout(ctx, client.UnavailableTimeout)
	defer cancel()
	refusal, err := client.Meta.CheckPreconditions(callContext, preconditions)
	if err != nil || refusal == nil {
		return route.ConvertMetaError(ctx, err)
	}
	return l.convertLoss(convertRefusal(refusal))
}
