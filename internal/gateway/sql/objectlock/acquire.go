package objectlock

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// A queued strong request stops new weak locks, so that the present ones drain. If they do not within the drain timeout, the request
// is deferred: new weak locks are granted again while it waits for those that it has met. Then it is queued with twice the timeout.
// So an idle transaction stops no other, and overlapping transactions cannot starve the request.
const minDrainTimeout = 100 * time.Millisecond

// ErrNotAvailable is the result of a request with IsNowait that would wait.
var ErrNotAvailable = errors.New("the lock is not available")

var errDrainTimeout = errors.New("the weak locks were not released within the drain timeout")

// Request asks for the locks of several objects, which are granted together.
type Request struct {
	ObjectIDs []uint32
	Mode      metapb.ObjectLockMode
	// SurvivesSavepointRollback applies to a weak Mode, and makes Holder.RollBackTo keep the locks.
	SurvivesSavepointRollback, IsNowait bool
	// IsYielding applies to a strong Mode that only serves to avoid deadlocks. While the holder waits for another lock, those for which
	// it waits may pass this one. IsHeld ignores it.
	IsYielding bool
	// VictimOrder applies to deadlocks. With VICTIM_ORDER_FIRST, the holder is expected to go on after one, and keeps its yielding locks.
	VictimOrder metapb.VictimOrder
	// Timeout, unless 0, bounds the wait.
	Timeout time.Duration
}

// Acquire takes the locks of request. The gateway's view then has all commits of their previous holders.
func (h *Holder) Acquire(ctx context.Context, request Request) error {
	objectIDs := slices.DeleteFunc(slices.Clone(request.ObjectIDs), func(id uint32) bool {
		return h.IsHeld(id, request.Mode) || request.IsYielding && coversObject(h.yielding, id, request.Mode) ||
			request.Mode.IsWeak() && h.TryAcquireLocally(id, request.Mode, request.SurvivesSavepointRollback)
	})
	if len(objectIDs) == 0 {
		return nil
	}
	slices.Sort(objectIDs)
	h.lastNumber++
	lock := &metapb.ObjectLock{Number: h.lastNumber, Mode: request.Mode, ObjectIds: slices.Compact(objectIDs), StartTime: time.Now().UnixNano()}
	if !request.Mode.IsWeak() {
		h.lastStrongNumber = lock.Number
	}
	a := &acquisition{Request: request, holder: h, owner: h.owner.Load(), ctx: ctx, lock: lock}
	err := a.run()
	if a.hasYielded && request.VictimOrder == metapb.VictimOrder_VICTIM_ORDER_FIRST && sqlerror.HasCode(err, pgerrcode.DeadlockDetected) {
		a.VictimOrder = metapb.VictimOrder_VICTIM_ORDER_LAST
		err = cmp.Or(a.endYield(nil), err)
	} else if a.hasYielded {
		err = a.endYield(err)
	}
	if a.endWait != nil {
		a.endWait()
	}
	if err == nil {
		err = h.manager.advanceView(ctx, a.timestamp)
	}
	if err != nil {
		a.owner.ReleaseObjectLocks([]uint64{lock.Number})
		return err
	}
	if request.IsYielding {
		h.yielding = append(h.yielding, lock)
		return nil
	}
	h.logged = append(h.logged, lock)
	if request.Mode.IsWeak() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for _, id := range lock.ObjectIds {
			h.addWeakLock(weakLock{id, lock.Mode, lock.Number, a.timestamp, request.SurvivesSavepointRollback})
		}
	}
	return nil
}

// acquisition takes a lock in meta's log.
type acquisition struct {
	Request
	holder *Holder
	owner  *kv.AdvisoryLocks
	lock   *metapb.ObjectLock
	// ctx includes Timeout, and endWait is set, once the request has been blocked.
	ctx     context.Context
	endWait func()
	// timestamp follows the last change of lock to QUEUED or GRANTED.
	timestamp uint64
	// hasYielded reports that the holder's yielding locks may be queued again.
	hasYielded bool
}

func (a *acquisition) run() error {
	for timeout, previousDeferral := minDrainTimeout, time.Duration(0); ; {
		if isGranted, err := a.changeState(metapb.LockQueued); isGranted || err != nil {
			return err
		}
		if a.Mode.IsWeak() {
			return a.waitUntilReady(0)
		}
		if err := a.drainAndGrant(timeout); !errors.Is(err, errDrainTimeout) {
			return err
		}
		if _, err := a.changeState(metapb.LockDeferred); err != nil {
			return err
		}
		startTime := time.Now()
		if err := a.waitUntilReady(0); err != nil {
			return err
		}
		// Two long deferrals in a row show that long transactions are usual, and save the steps up to their duration.
		deferral := time.Since(startTime)
		timeout, previousDeferral = 2*max(timeout, min(deferral, previousDeferral)), deferral
	}
}

func (a *acquisition) drainAndGrant(timeout time.Duration) error {
	if a.IsNowait {
		timeout = 0
	}
	for {
		if err := a.waitUntilReady(timeout); err != nil {
			return err
		}
		// A promoted request may have overtaken this one meanwhile.
		if isGranted, err := a.changeState(metapb.LockGranted); isGranted || err != nil {
			return err
		}
	}
}

func (a *acquisition) changeState(state metapb.ObjectLockState) (isGranted bool, err error) {
	a.lock.State = state
	reply, err := a.owner.ChangeObjectLock(a.ctx, a.holder.processID, a.lock)
	if state != metapb.LockDeferred {
		a.timestamp = reply.GetTimestamp()
	}
	return reply.GetResult() == metapb.AdvisoryResult_ADVISORY_RESULT_APPLIED, err
}

// waitUntilReady returns when nothing blocks the request. Unless drainTimeout is 0, it gives errDrainTimeout after that time, or as soon
// as a holder has been open for longer, which makes its timely end unlikely.
func (a *acquisition) waitUntilReady(drainTimeout time.Duration) error {
	request := &metapb.ObjectLockWaitRequest{
		OwnerId: a.lock.OwnerId, Number: a.lock.Number, TransactionId: a.holder.getTransactionID(), QueuedTimestamp: a.timestamp,
		HeldLocks: a.holder.describeLocks(isAnyLock), VictimOrder: a.VictimOrder,
	}
	for deadline := time.Now().Add(drainTimeout); ; request.MayBlock, request.HeldLocks = true, nil {
		// The wait joins the search for deadlocks only after the yield. This call already moves it ahead of the requests that the holder blocks.
		mustYield := len(a.holder.yielding) > 0 && !a.hasYielded
		request.IsNowait = a.IsNowait || mustYield
		ctx, cancel := a.ctx, func() {}
		if drainTimeout != 0 {
			ctx, cancel = context.WithDeadlineCause(ctx, deadline, errDrainTimeout)
		}
		reply, err := a.owner.WaitForObjectLock(ctx, request)
		cancel()
		switch {
		case err != nil:
			return err
		case reply.Result == metapb.ObjectLockWaitResult_OBJECT_LOCK_WAIT_RESULT_READY:
			if a.Mode.IsWeak() {
				a.timestamp = reply.Timestamp
			}
			return nil
		case a.IsNowait:
			return ErrNotAvailable
		case a.endWait == nil:
			a.ctx, a.endWait = a.owner.BeginWait(a.ctx, a.Timeout)
		}
		if mustYield {
			if err := a.yield(); err != nil {
				return err
			}
		}
		if drainTimeout != 0 && !request.MayBlock && time.Duration(reply.MaxHolderAge) > drainTimeout {
			return errDrainTimeout
		}
	}
}
