package transaction

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// advisoryOwner is a session's entry in meta's table of advisory locks. It sends one change at a time.
type advisoryOwner struct {
	client *Client
	// id is 0 while meta has no entry. A waiting flush reads it.
	id       atomic.Uint64
	sequence uint64
	timer    waitTimer
	// releaseDone is closed when meta has the last release. It is nil before the first.
	releaseDone chan struct{}
}

// AdvisoryRequest asks for an advisory lock.
type AdvisoryRequest struct {
	Key       metapb.AdvisoryKey
	ProcessID int32
	// IsForSession makes the lock outlast the transaction.
	IsForSession, Waits bool
	// Timeout, unless 0, bounds the wait.
	Timeout time.Duration
	// TransactionID is that of the session's row locks, or 0.
	TransactionID uint64
}

func (o *advisoryOwner) getVersion() *metapb.AdvisoryVersion {
	return &metapb.AdvisoryVersion{OwnerId: o.id.Load(), Sequence: o.sequence}
}

func (o *advisoryOwner) acquire(ctx context.Context, request AdvisoryRequest) (isGranted bool, err error) {
	isGranted, err = o.tryAcquire(ctx, request)
	if err == nil && !isGranted && request.Waits {
		isGranted, err = true, o.waitAndAcquire(ctx, request)
	}
	if err != nil {
		// A canceled call may still be applied.
		o.release(&metapb.AdvisoryChange{Released: []*metapb.AdvisoryLock{request.Key.Encode()}})
		return false, err
	}
	return isGranted, nil
}

func (o *advisoryOwner) beginWait(ctx context.Context, timeout time.Duration) (_ context.Context, endWait func()) {
	ctx, cancel := withLockTimeout(ctx, timeout)
	o.timer.start(time.Now())
	return ctx, func() {
		o.timer.stop()
		cancel()
	}
}

func (o *advisoryOwner) waitAndAcquire(ctx context.Context, request AdvisoryRequest) error {
	ctx, endWait := o.beginWait(ctx, request.Timeout)
	defer endWait()
	waitRequest := &metapb.LockWaitRequest{
		Transaction: &storepb.Transaction{Id: o.id.Load(), Snapshot: math.MaxUint64}, AliasId: request.TransactionID,
		AdvisoryLock: request.Key.Encode(), Key: request.Key.GetQueueKey(), Mode: request.Key.Mode,
		StartTime: time.Now().UnixNano(), RestartableSequence: math.MaxUint32,
	}
	for {
		reply, err := o.client.waitInQueue(ctx, waitRequest)
		if err != nil {
			return err
		}
		if reply.Result == metapb.LockWaitResult_LOCK_WAIT_RESULT_DEADLOCK {
			deadlocks.Inc()
			return errAdvisoryDeadlock
		}
		if isGranted, err := o.tryAcquire(ctx, request); isGranted || err != nil {
			return err
		}
	}
}

func (o *advisoryOwner) tryAcquire(ctx context.Context, request AdvisoryRequest) (isGranted bool, err error) {
	reply, err := o.sendChange(ctx, request.ProcessID, &metapb.AdvisoryChange{Acquired: request.Key.Encode()})
	return reply.GetResult() == metapb.AdvisoryResult_ADVISORY_RESULT_APPLIED, err
}

// sendChange logs change after the earlier releases. The result of the reply is APPLIED or BLOCKED.
func (o *advisoryOwner) sendChange(ctx context.Context, processID int32, change *metapb.AdvisoryChange) (*metapb.AdvisoryReply, error) {
	callContext, cancel := context.WithTimeout(ctx, o.client.UnavailableTimeout)
	defer cancel()
	if err := o.prepareChange(callContext, processID, change); err != nil {
		return nil, route.ConvertMetaError(ctx, err)
	}
	switch reply, err := o.client.Meta.ChangeAdvisoryLocks(callContext, change); {
	case err != nil:
		return nil, route.ConvertMetaError(ctx, err)
	case reply.Result == metapb.AdvisoryResult_ADVISORY_RESULT_OWNER_REMOVED:
		return nil, route.ErrAdvisoryLocksLost
	case reply.Result == metapb.AdvisoryResult_ADVISORY_RESULT_FULL:
		return nil, errAdvisoryTableFull
	default:
		return reply, nil
	}
}

// prepareChange adds the owner to meta if it has no ID, and makes change its next one.
func (o *advisoryOwner) prepareChange(ctx context.Context, processID int32, change *metapb.AdvisoryChange) error {
	if o.releaseDone != nil {
		select {
		case <-o.releaseDone:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if o.id.Load() == 0 {
		id, err := o.client.Meta.AddAdvisoryOwner(ctx, &metapb.AdvisoryOwner{GatewayId: o.client.Mirror.GatewayID(), ProcessId: processID})
		if err != nil {
			return err
		}
		o.id.Store(id)
	}
	o.sequence++
	change.Version = o.getVersion()
	for _, lock := range change.ObjectLocks {
		lock.OwnerId = o.id.Load()
	}
	return nil
}

// checkExists sends sequence 0, which changes nothing and so cannot overtake a pending release.
func (o *advisoryOwner) checkExists(ctx context.Context) error {
	callContext, cancel := context.WithTimeout(ctx, o.client.UnavailableTimeout)
	defer cancel()
	reply, err := o.client.Meta.ChangeAdvisoryLocks(callContext, &metapb.AdvisoryChange{Version: &metapb.AdvisoryVersion{OwnerId: o.id.Load()}})
	if reply.Result == metapb.AdvisoryResult_ADVISORY_RESULT_OWNER_REMOVED {
		return route.ErrAdvisoryLocksLost
	}
	return route.ConvertMetaError(ctx, err)
}

func (o *advisoryOwner) release(change *metapb.AdvisoryChange) {
	if len(change.Released)+len(change.ObjectLocks) == 0 || o.id.Load() == 0 {
		return
	}
	o.sequence++
	change.Version = o.getVersion()
	o.runRelease(func(ctx context.Context) error {
		_, err := o.client.Meta.ChangeAdvisoryLocks(ctx, change)
		return err
	})
}

func (o *advisoryOwner) remove() {
	if id := o.id.Swap(0); id != 0 {
		o.runRelease(func(ctx context.Context) error { return o.client.Meta.RemoveAdvisoryOwner(ctx, id) })
	}
}

// runRelease repeats call, after the earlier releases, until it succeeds. It waits for that up to abortTimeout.
func (o *advisoryOwner) runRelease(call func(context.Context) error) {
	ctx, previous, done := o.client.Context(), o.releaseDone, make(chan struct{})
	o.releaseDone = done
	o.client.Go(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		for call(ctx) != nil {
			if wait.Sleep(ctx, metapb.LockPollInterval) != nil {
				return
			}
		}
	})
	waitWithAbortTimeout(done)
}
