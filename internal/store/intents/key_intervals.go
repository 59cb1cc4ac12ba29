package intents

import (
	"bytes"
	"slices"
	"sort"
)

// maxIntervalCount exceeds the prepares that one statement has in flight, since those are applied in any order.
const maxIntervalCount = 128

// keyIntervals covers a set of keys by a bounded number of disjoint intervals, which ascend.
type keyIntervals struct {
	intervals []keyInterval
	addCount  uint64
}

// keyInterval is [first, last]. addCount is that of its last change.
type keyInterval struct {
	first, last []byte
	addCount    uint64
}

// countBelow returns the number of intervals that end below key.
func (k *keyIntervals) countBelow(key []byte) int {
	return sort.Search(len(k.intervals), func(index int) bool { return bytes.Compare(k.intervals[index].last, key) >= 0 })
}

// mayOverlap is false only if no key is in [start, end). k may be nil.
func (k *keyIntervals) mayOverlap(start, end []byte) bool {
	if k == nil {
		return false
	}
	index := k.countBelow(start)
	return index < len(k.intervals) && bytes.Compare(k.intervals[index].first, end) < 0
}

// addInterval covers [first, last], which it copies.
func (k *keyIntervals) addInterval(first, last []byte) {
	k.addCount++
	index := k.countBelow(first)
	k.intervals = slices.Insert(k.intervals, index, keyInterval{bytes.Clone(first), bytes.Clone(last), k.addCount})
	for index+1 < len(k.intervals) && bytes.Compare(k.intervals[index+1].first, last) <= 0 {
		k.joinWithNext(index)
	}
	if len(k.intervals) > maxIntervalCount {
		k.joinWithNext(k.findOldestGap())
	}
}

// findOldestGap returns the interval before the gap that is least likely to be filled.
func (k *keyIntervals) findOldestGap() (oldestIndex int) {
	getAddCount := func(index int) uint64 { return max(k.intervals[index].addCount, k.intervals[index+1].addCount) }
	for index := range len(k.intervals) - 1 {
		if getAddCount(index) < getAddCount(oldestIndex) {
			oldestIndex = index
		}
	}
	return oldestIndex
}

func (k *keyIntervals) joinWithNext(index int) {
	joined, next := &k.intervals[index], k.intervals[index+1]
	if bytes.Compare(next.first, joined.first) < 0 {
		joined.first = next.first
	}
	if bytes.Compare(next.last, joined.last) > 0 {
		joined.last = next.last
	}
	joined.addCount = max(joined.addCount, next.addCount)
	k.intervals = slices.Delete(k.intervals, index+1, index+2)
}
