package pushdown

import "slices"

// maxIntervalCount bounds the results that a truncationCache remembers.
const maxIntervalCount = 2048

// truncationCache remembers the results of a function that rounds timestamps down. Timestamps between two with the same
// result have that result too, so a grouping by day or month evaluates only a few rows of each group.
type truncationCache struct {
	// intervals are disjoint and ascend.
	intervals []truncatedInterval
}

// truncatedInterval includes both bounds.
type truncatedInterval struct{ low, high, result int64 }

// findResult also returns the number of intervals that lie below timestamp.
func (c *truncationCache) findResult(timestamp int64) (result int64, index int, isFound bool) {
	for count := len(c.intervals); count > 0; count /= 2 {
		isBelow := 0
		if c.intervals[index+count/2].high < timestamp {
			isBelow = 1
		}
		// Scattered timestamps would mispredict a branch.
		index += (count - count/2) & -isBelow
	}
	if index == len(c.intervals) {
		return 0, index, false
	}
	return c.intervals[index].result, index, c.intervals[index].low <= timestamp
}

// addResult follows a miss of findResult, which has returned index.
func (c *truncationCache) addResult(index int, timestamp, result int64) {
	switch intervals := c.intervals; {
	case index > 0 && intervals[index-1].result == result:
		intervals[index-1].high = timestamp
	case index < len(intervals) && intervals[index].result == result:
		intervals[index].low = timestamp
	case len(intervals) < maxIntervalCount:
		c.intervals = slices.Insert(intervals, index, truncatedInterval{timestamp, timestamp, result})
	}
}
