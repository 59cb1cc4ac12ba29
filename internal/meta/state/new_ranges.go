package state

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// placeNewRanges assigns groups, in rotation, to the ranges of new indexes that begin at the sorted starts.
// The last range of a hash bucket receives all of its ascending inserts, so it skips ahead to the group
// whose stores have the fewest such ranges.
func (s *state) placeNewRanges(starts [][]byte) []rangemap.Edit {
	groups := s.listGroupsForNewRanges()
	edits := make([]rangemap.Edit, len(starts))
	var tails *bucketTails
	for i, start := range starts {
		position := int(s.placedRangeCount % uint64(len(groups)))
		s.placedRangeCount++
		if isBucketTail(starts, i) {
			if tails == nil {
				tails = s.countBucketTails()
			}
			best := position
			for offset := range groups {
				if next := (position + offset) % len(groups); tails.compare(groups[next].Id, groups[best].Id) < 0 {
					best = next
				}
			}
			position = best
			tails.add(groups[position].Id)
		}
		edits[i] = rangemap.Edit{Start: start, GroupID: groups[position].Id}
	}
	return edits
}

// isBucketTail reports whether the range that begins at starts[i] is the last of a hash bucket.
func isBucketTail(starts [][]byte, i int) bool {
	// The first range of an index has no header, and belongs to bucket 0.
	bucket, isBucketed := encoding.GetBucket(starts[i])
	if i+1 == len(starts) || encoding.GetIndexID(starts[i+1]) != encoding.GetIndexID(starts[i]) {
		return isBucketed
	}
	nextBucket, _ := encoding.GetBucket(starts[i+1])
	return nextBucket != bucket
}

// bucketTails counts the last ranges of hash buckets by group ID and by store ID.
type bucketTails struct {
	state                    *state
	groupCounts, storeCounts map[uint32]int
}

func (s *state) countBucketTails() *bucketTails {
	tails := &bucketTails{state: s, groupCounts: map[uint32]int{}, storeCounts: map[uint32]int{}}
	for _, indexID := range collectIndexIDs(s.view.Catalog) {
		ranges, indexEnd := s.view.Ranges.GetIndex(indexID), encoding.AppendKeyEnd(rangemap.GetIndexStart(indexID))
		if lastBucket, isBucketed := encoding.GetBucket(ranges.Find(indexEnd).Start); isBucketed {
			for bucket := range lastBucket + 1 {
				tails.add(ranges.FindGroup(encoding.AppendInBucket(nil, indexEnd, bucket)))
			}
		}
	}
	return tails
}

func (t *bucketTails) listStoreIDs(groupID uint32) []uint32 {
	return t.state.view.Topology.GetGroup(groupID).StoreIds
}

func (t *bucketTails) add(groupID uint32) {
	t.groupCounts[groupID]++
	for _, storeID := range t.listStoreIDs(groupID) {
		t.storeCounts[storeID]++
	}
}

// compare orders two groups by the count of their busiest store, and then by their own.
func (t *bucketTails) compare(leftID, rightID uint32) int {
	return cmp.Or(t.getStoreCount(leftID)-t.getStoreCount(rightID), t.groupCounts[leftID]-t.groupCounts[rightID])
}

func (t *bucketTails) getStoreCount(groupID uint32) (count int) {
	for _, storeID := range t.listStoreIDs(groupID) {
		count = max(count, t.storeCounts[storeID])
	}
	return count
}
