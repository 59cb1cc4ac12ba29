package ranges

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	// writeLoadWeight is the cost of writing a key on all replicas, in reads of a key.
	writeLoadWeight = 10
	// loadTimeConstant smooths the load, of which each store reports only a few samples a second.
	loadTimeConstant = 10 * time.Second
	// hotKeyCount is the number of sampled keys from which a hot range's split keys are chosen.
	hotKeyCount = 256
)

// rangeStatistics is what the leader knows of one range. Nothing of it is durable.
type rangeStatistics struct {
	rangemap.Range
	// baseBytes and keyCount come from a measurement if isMeasured, and are otherwise a share of one.
	baseBytes, keyCount float64
	// writtenBytes and writtenKeys are estimated from the samples since then.
	writtenBytes, writtenKeys float64
	// isKnown is false until the first measurement.
	isKnown, isMeasured bool
	// isUnsplittable is true if the last search for split keys found none.
	isUnsplittable bool
	// load is in keys a second, and recentLoad counts the keys of this round.
	load, recentLoad float64
	// hotKeys collects samples, oldest first, while it is not nil.
	hotKeys [][]byte
	// destinationID is the group to which the range is being transferred, or 0.
	destinationID uint32
	// movableAt and mergeableAt are the earliest times for those steps.
	movableAt, mergeableAt time.Time
	// reportedAt is when the disk reports of its group include the range, after a move.
	reportedAt time.Time
}

// indexStatistics holds the ranges of one index, in key order.
type indexStatistics struct {
	id     uint32
	source *rangemap.Index
	ranges []rangeStatistics
	// defaultBytes stands in for the size of an unknown range: the mean of the known ones.
	defaultBytes float64
	totalBytes   float64
	// recentBytes counts the bytes written in this round.
	recentBytes float64
	// isLoading is true while the index grows so fast that its final distribution is not yet visible.
	isLoading       bool
	quietRoundCount int
	// isBalancing is true from a large imbalance until only a small one is left.
	isBalancing bool
	// isFillingNewGroups is true from the addition of groups until they have their share.
	isFillingNewGroups bool
	// retryAt is when the ranges of the last move that failed can move again.
	retryAt           time.Time
	isMoving, isNamed bool
	counts            RangeCounts
}

// getBytes returns the estimated size of a range. Overwrites and deletions make it too high.
func (x *indexStatistics) getBytes(r *rangeStatistics) float64 {
	if !r.isKnown {
		return x.defaultBytes + r.writtenBytes
	}
	return r.baseBytes + r.writtenBytes
}

func (x *indexStatistics) hasUnknownRanges() bool { return x.counts.KnownCount < len(x.ranges) }

// isAccurate reports whether the estimate is close enough to a measurement to act on.
func (r *rangeStatistics) isAccurate() bool {
	return r.isMeasured && r.writtenBytes <= r.baseBytes/4 && r.writtenKeys <= r.keyCount/4
}

// getFutureOwner returns the group that owns r once its move has succeeded.
func (r *rangeStatistics) getFutureOwner() uint32 { return cmp.Or(r.destinationID, r.GroupID) }

func (r *rangeStatistics) getSpan() *storepb.Span { return &storepb.Span{Start: r.Start, End: r.End} }

func (r *rangeStatistics) setMeasurement(size *storepb.SpanSize) {
	r.baseBytes = float64(size.Bytes)
	r.keyCount = float64(size.KeyCount)
	r.writtenBytes = 0
	r.writtenKeys = 0
	r.isKnown, r.isMeasured = true, true
}

// newIndexStatistics returns the statistics of an index that is empty, or else of unknown size.
func newIndexStatistics(id uint32, source *rangemap.Index, isEmpty bool) *indexStatistics {
	x := &indexStatistics{id: id, source: source, ranges: make([]rangeStatistics, 0, source.Len())}
	for current := range source.All() {
		x.ranges = append(x.ranges, rangeStatistics{Range: current, isKnown: isEmpty, isMeasured: isEmpty})
	}
	return x
}

// realign follows splits, merges and moves. An old range is shared evenly by the new ones that it overlaps.
func (x *indexStatistics) realign(source *rangemap.Index, mergeableAt time.Time) {
	if source == x.source {
		return
	}
	aligned := newIndexStatistics(x.id, source, true).ranges
	first := 0
	for i := range x.ranges {
		old := &x.ranges[i]
		for bytes.Compare(aligned[first].End, old.Start) <= 0 {
			first++
		}
		if current := aligned[first].Range; bytes.Equal(current.Start, old.Start) && bytes.Equal(current.End, old.End) {
			aligned[first] = *old
			aligned[first].Range = current
			continue
		}
		last := first
		for bytes.Compare(aligned[last].End, old.End) < 0 {
			last++
		}
		share := 1 / float64(last-first+1)
		for j := first; j <= last; j++ {
			r := &aligned[j]
			r.baseBytes, r.keyCount = r.baseBytes+share*old.baseBytes, r.keyCount+share*old.keyCount
			r.writtenBytes, r.writtenKeys = r.writtenBytes+share*old.writtenBytes, r.writtenKeys+share*old.writtenKeys
			r.load += share * old.load
			r.isKnown, r.isMeasured = r.isKnown && old.isKnown, r.isMeasured && old.isMeasured && first == last
			if first < last {
				r.mergeableAt = mergeableAt
			}
		}
	}
	x.source, x.ranges = source, aligned
}

// findRange returns the position in x.ranges of the range that contains key.
func (x *indexStatistics) findRange(key []byte) int {
	return sort.Search(len(x.ranges)-1, func(i int) bool { return bytes.Compare(x.ranges[i].End, key) > 0 })
}

func (x *indexStatistics) addSample(sample *storepb.LoadSample) {
	r := &x.ranges[x.findRange(sample.Key)]
	r.recentLoad += float64(sample.ReadKeys + writeLoadWeight*sample.WrittenKeys)
	r.writtenBytes += float64(sample.WrittenBytes)
	r.writtenKeys += float64(sample.WrittenKeys)
	x.recentBytes += float64(sample.WrittenBytes)
	if r.hotKeys != nil {
		if len(r.hotKeys) == hotKeyCount {
			r.hotKeys = slices.Delete(r.hotKeys, 0, 1)
		}
		r.hotKeys = append(r.hotKeys, sample.Key)
	}
}

// endRound folds the samples of a round of length elapsed into the totals.
func (x *indexStatistics) endRound(elapsed time.Duration) {
	weight := getLoadWeight(elapsed)
	var knownBytes float64
	x.counts = RangeCounts{}
	for i := range x.ranges {
		r := &x.ranges[i]
		r.load += weight * (r.recentLoad/elapsed.Seconds() - r.load)
		r.recentLoad = 0
		if r.isKnown {
			knownBytes += r.baseBytes + r.writtenBytes
			x.counts.KnownCount++
		}
		if r.isKnown && r.keyCount+r.writtenKeys > 0 {
			x.counts.NonEmptyCount++
		}
	}
	x.defaultBytes, x.totalBytes = knownBytes/float64(max(x.counts.KnownCount, 1)), 0
	for i := range x.ranges {
		x.totalBytes += x.getBytes(&x.ranges[i])
	}
	// Growth of 1% a second is a bulk load. Samples arrive in bursts, so one quiet round proves nothing.
	x.quietRoundCount++
	if x.recentBytes > x.totalBytes*elapsed.Seconds()/100 {
		x.quietRoundCount = 0
	}
	x.isLoading, x.recentBytes = x.quietRoundCount < 2, 0
	if x.isLoading {
		// A bulk load says nothing of later traffic, and would make its ranges look too hot to spread.
		for i := range x.ranges {
			x.ranges[i].load = 0
		}
	}
}
