package meta

import (
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/advisory"
	"ordex.invalid/ordex.git/internal/meta/objectlock"
)

// listObjectLocks returns the waits for tables and sequences and, with includesGranted, their locks.
func (l *leader) listObjectLocks(ctx context.Context, includesGranted bool) (statuses []*metapb.LockStatus) {
	var table *objectlock.Table
	l.machine.ReadObjectLocks(func(current *objectlock.Table) {
		table = objectlock.NewTable(&metapb.ObjectLockTable{Locks: current.ListLocks()})
	})
	hasStrongWaiter := slices.ContainsFunc(table.ListLocks(), func(lock *metapb.ObjectLock) bool { return lock.State != metapb.LockGranted && !lock.Mode.IsWeak() })
	var weakLocks []*metapb.WeakLock
	if hasStrongWaiter || includesGranted && l.node.GetClusterVersion() >= version.Sale {
		weakLocks = l.recallWeakLocks(ctx, &metapb.RecallRequest{SelectsAll: true}).Locks
	}
	l.machine.ReadAdvisoryLocks(func(owners *advisory.Table) {
		for _, lock := range table.ListLocks() {
			if lock.State != metapb.LockGranted {
				statuses = append(statuses, describeObjectLockWait(lock, table, weakLocks, owners))
			} else if includesGranted && !lock.Mode.IsWeak() {
				for _, id := range lock.ObjectIds {
					statuses = append(statuses, &metapb.LockStatus{Owner: owners.DescribeOwner(lock.OwnerId), ObjectId: id, ObjectMode: lock.Mode})
				}
			}
		}
	})
	if includesGranted {
		for _, weak := range weakLocks {
			statuses = append(statuses, &metapb.LockStatus{Owner: &metapb.LockOwner{ProcessId: weak.ProcessId}, ObjectId: weak.ObjectId, ObjectMode: weak.Mode})
		}
	}
	return statuses
}

// describeObjectLockWait names one object of request, preferably one that another session has locked.
func describeObjectLockWait(request *metapb.ObjectLock, table *objectlock.Table, weakLocks []*metapb.WeakLock, owners *advisory.Table) *metapb.LockStatus {
	status := &metapb.LockStatus{Owner: owners.DescribeOwner(request.OwnerId), ObjectMode: request.Mode, WaitTime: time.Unix(0, request.StartTime).UnixMicro()}
	for _, status.ObjectId = range request.ObjectIds {
		if slices.ContainsFunc(table.ListLocks(), func(other *metapb.ObjectLock) bool {
			return other.Excludes(request.OwnerId, status.ObjectId, request.Mode)
		}) {
			break
		}
	}
	blockers := table.FindBlockers(request)
	for _, id := range slices.Concat(blockers.HolderIDs, blockers.PredecessorIDs) {
		status.Blockers = append(status.Blockers, owners.DescribeOwner(id))
	}
	for _, weak := range weakLocks {
		if request.Excludes(weak.OwnerId, weak.ObjectId, weak.Mode) {
			status.ObjectId, status.Blockers = weak.ObjectId, append(status.Blockers, &metapb.LockOwner{ProcessId: weak.ProcessId})
		}
	}
	return status
}
