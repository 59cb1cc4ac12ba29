package activity

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// ListLocks returns meta's list with all process IDs set. If request includes granted locks, every
// transaction that writes has one, which stands for its row locks.
func (r *Registry) ListLocks(ctx context.Context, request *metapb.LockListRequest) ([]*metapb.LockStatus, error) {
	sessions, _ := r.fetchSessions(ctx)
	if request.IncludesGranted {
		if r.lockListings.Acquire(ctx, 1) != nil {
			return nil, context.Cause(ctx)
		}
		defer r.lockListings.Release(1)
	}
	return r.listLocksOf(ctx, request, sessions)
}

func (r *Registry) listLocksOf(ctx context.Context, request *metapb.LockListRequest, sessions []*metapb.Session) ([]*metapb.LockStatus, error) {
	locks, err := r.client.ListLocks(ctx, request)
	processIDs := map[uint64]int32{}
	for _, session := range sessions {
		processIDs[session.TransactionId] = session.ProcessId
		if session.TransactionId != 0 && request.IncludesGranted {
			locks = append(locks, &metapb.LockStatus{Owner: &metapb.LockOwner{TransactionId: session.TransactionId}})
		}
	}
	for _, lock := range locks {
		for _, owner := range append([]*metapb.LockOwner{lock.Owner}, lock.Blockers...) {
			if owner.TransactionId != 0 {
				owner.ProcessId = processIDs[owner.TransactionId]
			}
		}
	}
	return locks, err
}

// setWaitEvents marks the sessions that wait for a lock.
func (r *Registry) setWaitEvents(ctx context.Context, sessions []*metapb.Session) error {
	waits, err := r.listLocksOf(ctx, &metapb.LockListRequest{}, sessions)
	events := map[int32]string{}
	for _, wait := range waits {
		events[wait.Owner.ProcessId] = wait.GetTypeName()
	}
	for _, session := range sessions {
		session.WaitEvent = events[session.ProcessId]
	}
	return err
}

// ListBlockers returns the process IDs of the sessions whose locks a session waits for. One listing serves
// all calls of the caller's statement.
func (r *Registry) ListBlockers(caller *Backend, processID int32) (blockerIDs []int32, err error) {
	if caller.lockWaits == nil {
		waits, err := r.ListLocks(caller.ctx, &metapb.LockListRequest{})
		if err != nil {
			return nil, err
		}
		caller.lockWaits = map[int32]*metapb.LockStatus{}
		for _, wait := range waits {
			caller.lockWaits[wait.Owner.ProcessId] = wait
		}
	}
	for _, blocker := range caller.lockWaits[processID].GetBlockers() {
		blockerIDs = append(blockerIDs, blocker.ProcessId)
	}
	slices.Sort(blockerIDs)
	return slices.Compact(blockerIDs), nil
}
