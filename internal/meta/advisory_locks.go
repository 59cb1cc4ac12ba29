package meta

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/meta/advisory"
	"ordex.invalid/ordex.git/internal/meta/objectlock"
)

func (l *leader) addAdvisoryOwner(ctx context.Context, request *metapb.AdvisoryOwner) (*metapb.AdvisoryVersion, error) {
	reply := &metapb.AdvisoryVersion{}
	return reply, l.propose(ctx, metapb.MethodAddAdvisoryOwner, request, reply)
}

func (l *leader) changeAdvisoryLocks(ctx context.Context, request *metapb.AdvisoryChange) (*metapb.AdvisoryReply, error) {
	reply, ownerID, key := &metapb.AdvisoryReply{}, request.Version.GetOwnerId(), request.Acquired.Decode()
	exclusiveKey := metapb.AdvisoryKey{Value: key.Value, PartCount: key.PartCount, Mode: storepb.LockMode_LOCK_MODE_UPDATE}
	mustQueue := request.Acquired != nil && l.lockQueues.MustQueue(ownerID, key) && !l.holdsAdvisoryLock(ownerID, exclusiveKey)
	if mustQueue {
		// The change is still logged, so that an earlier copy of it has either been applied or never will be.
		request.Acquired = nil
	}
	err := l.propose(ctx, metapb.MethodChangeAdvisoryLocks, request, reply)
	if mustQueue && reply.Result == metapb.AdvisoryResult_ADVISORY_RESULT_APPLIED && !l.holdsAdvisoryLock(ownerID, key) {
		reply.Result = metapb.AdvisoryResult_ADVISORY_RESULT_BLOCKED
	}
	if len(request.Released)+len(request.ObjectLocks) > 0 {
		l.lockQueues.Release(ownerID)
	}
	if slices.ContainsFunc(request.ObjectLocks, func(lock *metapb.ObjectLock) bool { return lock.State < metapb.LockQueued }) {
		l.objectLockChanges.Notify()
	}
	return reply, err
}

func (l *leader) holdsAdvisoryLock(ownerID uint64, key metapb.AdvisoryKey) (isHeld bool) {
	l.machine.ReadAdvisoryLocks(func(table *advisory.Table) { isHeld = slices.Contains(table.ListHolders(key), ownerID) })
	return isHeld
}

func (l *leader) removeAdvisoryOwners(ctx context.Context, request *metapb.AdvisoryOwnerIds) (*metapb.Empty, error) {
	err := l.propose(ctx, metapb.MethodRemoveAdvisoryOwners, request, nil)
	for _, id := range request.Ids {
		l.lockQueues.Release(id)
	}
	l.objectLockChanges.Notify()
	return &metapb.Empty{}, err
}

// removeAbandonedOwners releases the locks of the gateways that have been silent for pinTimeout. An owner that has only
// locks of tables and sequences loses them with its row locks, after abandonTimeout.
func (l *leader) removeAbandonedOwners(ctx context.Context, now time.Time) error {
	hasObjectLock := map[uint64]bool{}
	l.machine.ReadObjectLocks(func(table *objectlock.Table) {
		for _, lock := range table.ListLocks() {
			hasObjectLock[lock.OwnerId] = true
		}
	})
	abandoned := &metapb.AdvisoryOwnerIds{}
	l.machine.ReadAdvisoryLocks(func(table *advisory.Table) {
		for gatewayID, ids := range table.GroupOwnersByGateway() {
			silence := now.Sub(l.gateways.getPin(gatewayID).receivedAt)
			for _, id := range ids {
				if silence > pinTimeout || silence > abandonTimeout && hasObjectLock[id] && !table.HasLocks(id) {
					abandoned.Ids = append(abandoned.Ids, id)
				}
			}
		}
	})
	if len(abandoned.Ids) == 0 {
		return nil
	}
	slog.Warn("releasing the locks of silent gateways", "session_count", len(abandoned.Ids))
	_, err := l.removeAdvisoryOwners(ctx, abandoned)
	return err
}

// listAdvisoryBlockers returns the holders that request waits for, as transactions that stay pending.
func (l *leader) listAdvisoryBlockers(request *metapb.LockWaitRequest) (holders []*storepb.LockHolder) {
	l.machine.ReadAdvisoryLocks(func(table *advisory.Table) {
		for _, key := range request.AdvisoryLock.Decode().ListConflicts() {
			for _, id := range table.ListHolders(key) {
				holders = append(holders, &storepb.LockHolder{Transaction: &storepb.Transaction{Id: id, Snapshot: math.MaxUint64}, Sequence: 1, Mode: key.Mode})
			}
		}
	})
	return holders
}
