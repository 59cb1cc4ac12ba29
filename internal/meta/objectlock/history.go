package objectlock

import (
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// minHistoryObjectCount is the number of objects below which the history is not pruned. The holder of a weak lock
// need not pin a snapshot, so the GC watermark alone would refuse its commit after any unrelated grant.
const minHistoryObjectCount = 4096

// grantHistory has the last grants of strong locks.
type grantHistory struct {
	// grants has one immutable element for each mode, by object ID.
	grants          map[uint32][]*metapb.ObjectLockGrant
	prunedTimestamp uint64
}

func newGrantHistory(encoded *metapb.ObjectLockTable) grantHistory {
	history := grantHistory{grants: map[uint32][]*metapb.ObjectLockGrant{}, prunedTimestamp: encoded.GetPrunedTimestamp()}
	for _, grant := range encoded.GetGrants() {
		history.grants[grant.ObjectId] = append(history.grants[grant.ObjectId], grant)
	}
	return history
}

func (h *grantHistory) listGrants() (grants []*metapb.ObjectLockGrant) {
	for _, objectID := range slices.Sorted(maps.Keys(h.grants)) {
		grants = append(grants, h.grants[objectID]...)
	}
	return grants
}

func (h *grantHistory) addGrant(lock *metapb.ObjectLock, timestamp uint64) {
	for _, objectID := range lock.ObjectIds {
		added := &metapb.ObjectLockGrant{ObjectId: objectID, Mode: lock.Mode, OwnerId: lock.OwnerId, Timestamp: timestamp}
		grants := h.grants[objectID]
		if index := slices.IndexFunc(grants, func(grant *metapb.ObjectLockGrant) bool { return grant.Mode == lock.Mode }); index >= 0 {
			added.OtherTimestamp = getForeignTimestamp(grants[index], lock.OwnerId)
			grants[index] = added
		} else {
			h.grants[objectID] = append(grants, added)
		}
	}
}

// getForeignTimestamp returns that of the last grant to another owner than ownerID.
func getForeignTimestamp(grant *metapb.ObjectLockGrant, ownerID uint64) uint64 {
	if grant.OwnerId == ownerID {
		return grant.OtherTimestamp
	}
	return grant.Timestamp
}

// IsRevoked reports whether a conflicting lock may have been granted since a gateway took a weak lock at timestamp.
// The grants to ownerID, which is 0 or that of the holder's own transaction, do not count.
func (t *Table) IsRevoked(ownerID uint64, objectID uint32, mode metapb.ObjectLockMode, timestamp uint64) bool {
	return timestamp < t.history.prunedTimestamp || slices.ContainsFunc(t.history.grants[objectID], func(grant *metapb.ObjectLockGrant) bool {
		return grant.Mode.ConflictsWith(mode) && getForeignTimestamp(grant, ownerID) > timestamp
	})
}

// PruneHistory removes the objects whose last grant is at or below gcWatermark, if there are many objects.
func (t *Table) PruneHistory(gcWatermark uint64) {
	h := &t.history
	if len(h.grants) <= minHistoryObjectCount {
		return
	}
	for objectID, grants := range h.grants {
		var lastTimestamp uint64
		for _, grant := range grants {
			lastTimestamp = max(lastTimestamp, grant.Timestamp)
		}
		if lastTimestamp <= gcWatermark {
			delete(h.grants, objectID)
			h.prunedTimestamp = max(h.prunedTimestamp, lastTimestamp)
		}
	}
}
