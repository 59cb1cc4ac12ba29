package placement

import (
	"log/slog"
	"slices"
)

const (
	maxIncomingMovesPerStore = 2
	// Up to one move per storesPerMove stores runs at once, and at least minMoveLimit.
	storesPerMove = 2
	minMoveLimit  = 4
)

type moveReason string

const (
	reasonRepair       moveReason = "a store is lost"
	reasonDecommission moveReason = "a store is being decommissioned"
	reasonDiskSpace    moveReason = "a disk is at its reserve"
	reasonBalance      moveReason = "balance"
)

func (l *layout) canStartMove() bool {
	return l.moveCount < max(minMoveLimit, len(l.stores)/storesPerMove)
}

func (l *layout) startMove(group *groupState, target []*storeState, reason moveReason) {
	if !group.isMoving() {
		l.moveCount++
	}
	l.assign(group, target)
	record := l.updateRecord(group, group.record.GetStoreIds(), listStoreIDs(target))
	record.IsRepair = reason == reasonRepair
	slog.Info("moving a replica", "group", record.GetId(), "from", record.GetStoreIds(), "to", listStoreIDs(target), "reason", reason)
}

// finishMove records each completed replacement of a voter, and ends the move with the last. Gateways read only from
// the recorded stores, of which a move of several replicas would otherwise leave too few.
func (l *layout) finishMove(group *groupState) {
	current, target, voters := group.record.GetStoreIds(), group.record.GetTargetStoreIds(), group.leader.GetVoterNodeIds()
	if !group.isMoving() || len(voters) != len(target) {
		return
	}
	storeIDs := slices.DeleteFunc(slices.Concat(target, listStoreIDs(l.listLeaving(group))), func(id uint32) bool { return !slices.Contains(voters, id) })
	if hasSameElements(voters, target) {
		l.updateRecord(group, target, nil)
	} else if hasSameElements(voters, storeIDs) && !hasSameElements(voters, current) {
		l.updateRecord(group, storeIDs, target)
	}
}

// cancelMove ends a copy that is no longer needed, or that no longer fits (I24).
func (l *layout) cancelMove(group *groupState) {
	record := group.record
	if group.isUpdated || !group.isMoving() || !hasSameElements(group.leader.GetVoterNodeIds(), record.GetStoreIds()) {
		return
	}
	current := l.getStores(record.GetStoreIds())
	hasReturned := record.GetIsRepair() && !slices.ContainsFunc(l.listLeaving(group), func(store *storeState) bool { return !store.canReceive() })
	isFull := slices.ContainsFunc(group.assigned, func(store *storeState) bool {
		return group.sizeBytes > 0 && store.disk.IsAtReserve() && !slices.Contains(current, store)
	})
	if hasReturned || isFull {
		l.moveCount--
		l.assign(group, current)
		l.updateRecord(group, record.GetStoreIds(), nil)
		slog.Info("cancelling the move of a replica", "group", record.GetId(), "store_has_returned", hasReturned, "receiver_is_full", isFull)
	}
}

// replaceStores starts a move away from the group's stores that satisfy mustLeave.
func (l *layout) replaceStores(group *groupState, reason moveReason, mustLeave func(*storeState) bool) {
	// A group without a leader is exempt from the limit, since it may need the new store for a quorum.
	isAllowed := l.canStartMove() || group.isMoving() || group.isUnavailable
	if group.isUpdated || !isAllowed || !slices.ContainsFunc(group.assigned, mustLeave) {
		return
	}
	// Only a leader reports the size, which decides where the group fits (I24).
	if !group.isSizeReported && group.mayBeRestarting && !group.observed.isLost {
		return
	}
	// Without a live replica there is nothing to copy from.
	if !slices.ContainsFunc(l.getStores(group.record.GetStoreIds()), func(store *storeState) bool { return store.isLive && !store.isLost }) {
		return
	}
	target := slices.Clone(group.assigned)
	for i, store := range target {
		if !mustLeave(store) {
			continue
		}
		others := slices.Delete(slices.Clone(target), i, i+1)
		switch replacement := l.chooseStore(others, group.sizeBytes); {
		case replacement == nil:
			group.observed.lacksSpace = l.chooseStore(others, 0) != nil
		case replacement.incomingMoveCount >= maxIncomingMovesPerStore:
			// It is awaited, or the group would end in a worse zone.
		case reason != reasonDiskSpace || replacement.hasDiskHeadroom(group.sizeBytes) && countInZone(others, replacement.Zone) <= countInZone(others, store.Zone):
			target[i] = replacement
		}
	}
	if !slices.Equal(target, group.assigned) {
		l.startMove(group, target, reason)
	}
}
