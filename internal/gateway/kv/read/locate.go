package read

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/prefetch"
)

// locateItems is locateItem for many items, with their cache misses overlapped.
func (r *requestBuilder) locateItems(itemIndexes []int32) {
	for run := range slices.Chunk(itemIndexes, len(r.searches)) {
		searches, firstLocated := r.searchTogether(run), len(r.located)
		for i, itemIndex := range run {
			start, end := r.batch.GetItem(int(itemIndex))
			if searches == nil || end != nil && (bytes.Compare(start, end) >= 0 || !searches[i].CoversSpan(end)) {
				r.locateItem(itemIndex)
				continue
			}
			groupID := searches[i].GetGroupID()
			prefetch.Value(r.routes.GetGroup(groupID))
			r.located = append(r.located, member{itemIndex: itemIndex, next: -1, boundaryIndex: -1, groupID: groupID})
		}
		for _, added := range r.located[firstLocated:] {
			group := r.routes.GetGroup(added.groupID)
			prefetch.Slice(group.Replicas)
			prefetch.Value(group.Descriptor)
		}
		clear(r.searches[:len(run)])
	}
}

// searchTogether returns the completed search of each item, or nil unless all are unsettled and belong to one index.
func (r *requestBuilder) searchTogether(itemIndexes []int32) []rangemap.Search {
	firstKey, _ := r.batch.GetItem(int(itemIndexes[0]))
	index := r.findIndex(firstKey)
	if index == nil {
		return nil
	}
	searches := r.searches[:len(itemIndexes)]
	for i, itemIndex := range itemIndexes {
		searches[i].Key, _ = r.batch.GetItem(int(itemIndex))
		if r.batch.items[itemIndex].isSettled || r.findIndex(searches[i].Key) != index {
			return nil
		}
	}
	index.Locate(searches)
	return searches
}
