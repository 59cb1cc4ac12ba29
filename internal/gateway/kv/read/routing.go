package read

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// minSpreadItemsPerStore is the size, per store of the cluster, from which a bulk batch uses all zones.
const minSpreadItemsPerStore = 64

// routeItems adds each item to the request of its best untried replica. It returns the items that have
// none, in the memory of itemIndexes, and the group of one of them.
func (r *requestBuilder) routeItems(itemIndexes []int32) (unroutable []int32, failedGroupID uint32) {
	r.located = r.located[:0]
	r.locateItems(itemIndexes)
	unroutable = itemIndexes[:0]
	isPartitioned := r.batch.reader.client.partition.isActive.Load()
	for _, added := range r.located {
		it, group := &r.batch.items[added.itemIndex], r.routes.GetGroup(added.groupID)
		replicaIndex := group.ChooseReplica(it.tried)
		if b := r.batch; b.options.SpreadNumber > 0 {
			replicaIndex = group.ChooseSpreadReplica(uint64(b.options.SpreadNumber), it.tried)
		} else if isPartitioned || b.options.Bulk && len(b.items) >= minSpreadItemsPerStore*len(r.routes.Stores) {
			replicaIndex = group.ChooseSpreadReplica(computePartitionHash(b.GetItem(int(added.itemIndex))), it.tried)
		}
		if replicaIndex < 0 {
			unroutable, failedGroupID = append(unroutable, added.itemIndex), added.groupID
			continue
		}
		added.replica = &group.Replicas[replicaIndex]
		it.tried |= added.replica.Mask
		it.inFlightCount++
		r.addMember(added.replica.Store, added)
	}
	return unroutable, failedGroupID
}

// locateItem finds the group of an item that needs a request.
func (r *requestBuilder) locateItem(itemIndex int32) {
	b := r.batch
	it := &b.items[itemIndex]
	if it.isSettled {
		return
	}
	start, end := b.GetItem(int(itemIndex))
	if it.isSpan && bytes.Compare(start, end) >= 0 {
		b.settle(it, nil)
		return
	}
	index := r.findIndex(start)
	if index == nil {
		b.finish(route.NewMissingIndexError(r.view, b.timestamp, start))
		return
	}
	added := member{itemIndex: itemIndex, next: -1, boundaryIndex: -1}
	if it.isSpan {
		r.routeSpan(&added, index, start, end)
	} else {
		added.groupID = index.FindGroup(start)
	}
	r.located = append(r.located, added)
}

func (r *requestBuilder) findIndex(key []byte) *rangemap.Index {
	if len(key) < encoding.IndexIDLength {
		return nil
	}
	if indexID := encoding.GetIndexID(key); r.index == nil || indexID != r.indexID {
		r.index, r.indexID = r.view.Ranges.GetIndex(indexID), indexID
	}
	return r.index
}

// routeSpan finds the range in which the scan begins, and the boundary at which it leaves that range.
func (r *requestBuilder) routeSpan(added *member, index *rangemap.Index, start, end []byte) {
	var boundary []byte
	added.groupID, boundary = findFirstRange(index, start, end, r.batch.options.Reverse)
	if boundary != nil {
		added.boundaryIndex = int32(len(r.batch.boundaries))
		r.batch.boundaries = append(r.batch.boundaries, boundary)
	}
}

func (r *requestBuilder) addMember(store *route.Store, added member) {
	b := r.batch
	memberIndex := int32(len(b.members))
	b.members = append(b.members, added)
	if number := r.requestNumbers[store.Index]; number != 0 {
		existing := &b.requests[number-1]
		b.members[existing.lastMember].next = memberIndex
		existing.lastMember = memberIndex
		existing.memberCount++
		return
	}
	b.requests = append(b.requests, request{
		firstMember: memberIndex, lastMember: memberIndex, memberCount: 1, store: store, timestamp: b.timestamp,
	})
	r.requestNumbers[store.Index] = int32(len(b.requests))
}
