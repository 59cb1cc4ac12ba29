package placement

// diskHeadroomDivisor gives the part of a disk that stays free after a copy that restores no redundancy.
const diskHeadroomDivisor = 5

// setSizes completes a new layout with the reported sizes, and the progress of the draining groups.
func (l *layout) setSizes(directory Directory) {
	l.canDrain = directory.CanDrainGroups()
	for _, store := range l.stores {
		store.disk = directory.GetDiskUsage(store.ID)
	}
	for _, group := range l.groups {
		l.adjustCounts(group, -1)
		group.sizeBytes, group.isSizeReported = directory.GetGroupBytes(group.record.GetId())
		l.adjustCounts(group, 1)
		group.isLosingRanges = group.isDraining && l.canDrain && directory.IsLosingRanges(group.record.GetId())
	}
}

// hasSpace reports whether the store keeps twice its reserve after its incoming copies and one of sizeBytes,
// so that a repair never makes it refuse writes (I24).
func (s *storeState) hasSpace(sizeBytes uint64) bool {
	return sizeBytes == 0 || s.disk.CanFit(uint64(s.incomingBytes)+sizeBytes+s.disk.GetReserveBytes())
}

func (s *storeState) hasDiskHeadroom(sizeBytes uint64) bool {
	return s.hasSpace(sizeBytes) &&
		(s.disk.CapacityBytes == 0 || s.disk.AvailableBytes >= uint64(s.incomingBytes)+sizeBytes+s.disk.CapacityBytes/diskHeadroomDivisor)
}

// moveReplicasOffFullStores moves one replica off each store that is at its reserve.
func (l *layout) moveReplicasOffFullStores() {
	for _, full := range l.stores {
		if !full.isLive || !full.disk.IsAtReserve() {
			continue
		}
		for _, group := range l.groups {
			if group.isUpdated || group.leader == nil || group.observed.isBusy || group.sizeBytes == 0 {
				continue
			}
			l.replaceStores(group, reasonDiskSpace, func(store *storeState) bool { return store == full })
			if group.isUpdated {
				break
			}
		}
	}
}

// findStaleStore returns a store that is too full to apply the deletions that its groups have made, or nil.
// Its replica is removed and copied again.
func (l *layout) findStaleStore(group *groupState) *storeState {
	staleID := group.leader.GetStaleReplicaId()
	if staleID == 0 || len(group.leader.GetHealthyNodeIds()) < ReplicaCount-1 {
		return nil
	}
	for _, store := range group.assigned {
		if group.observed.reports[store.ID].GetReplicaId() == staleID && 2*uint64(store.dataBytes) < store.disk.CapacityBytes {
			return store
		}
	}
	return nil
}
