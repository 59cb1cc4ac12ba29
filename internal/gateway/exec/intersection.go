package exec

import (
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// entriesPerFetch is the number of consecutive index entries that cost as much as the fetch of one cached row.
	entriesPerFetch = 8
	// minIntersectionKeyCount is the cost of a round trip, in entries.
	minIntersectionKeyCount = 256
	// A filter has filterBitsPerKey bits or more for each key that it may get.
	filterBitsPerKey = 16
	// intersectionSmoothing is the inverse of the weight of one execution in the estimates.
	intersectionSmoothing = 8
	hashMultiplier        = 0x9e3779b97f4a7c15
)

// intersectionEstimates are moving averages over the executions of a step.
type intersectionEstimates struct{ inputRowCount, buildKeyCount atomic.Int64 }

func addSample(mean *atomic.Int64, sample int) {
	mean.Add((int64(sample) - mean.Load()) / intersectionSmoothing)
}

type intersectionState uint8

const (
	intersectionUndecided intersectionState = iota
	intersectionBuilding
	intersectionFiltering
	intersectionAbandoned
)

// intersection runs a plan.HashJoin with a FilterKeyCount. It passes all rows on until that has cost more than reading
// the other index will, in this execution or in the mean of the earlier ones. See journal/decisions/index-intersection.md.
type intersection struct {
	operator
	query   *Query
	stage   *stage
	account *account
	// build is created on first use.
	build              *pipeline
	buildKey, probeKey rowKey

	state         intersectionState
	meter         keyMeter
	inputRowCount int
	// words is a Bloom filter in which the bits of a key share one word.
	words []uint64
}

func (x *intersection) open(demand demand) {
	x.state, x.inputRowCount = intersectionUndecided, 0
	x.operator.open(demand.toEstimate())
}

func (x *intersection) next(isRequired bool) (event, error) {
	if x.state == intersectionUndecided && isRequired && !x.query.isConcurrent && !x.query.budget.isSpeculative {
		x.startBuildIfUseful()
	}
	if x.state == intersectionBuilding {
		if err := x.continueBuild(isRequired); err != nil || x.state == intersectionBuilding {
			return eventPending, err
		}
	}
	for {
		e, err := x.operator.next(isRequired)
		if e != eventRow || err != nil {
			return e, err
		}
		x.inputRowCount++
		if x.state != intersectionFiltering {
			return eventRow, nil
		}
		if word, mask := x.locateKey(&x.probeKey); *word&mask == mask {
			return eventRow, nil
		}
	}
}

func (x *intersection) locateKey(key *rowKey) (word *uint64, mask uint64) {
	var hash uint64
	if first := &key.columns[0]; len(key.columns) == 1 && first.Type.IsInteger() {
		high, low := bits.Mul64(uint64(x.query.row[first.Slot].Int())^hashMultiplier, hashMultiplier)
		hash = (high ^ low) * hashMultiplier
	} else {
		hash = xxhash.Sum64(key.encode(x.query.row))
	}
	return &x.words[hash>>24&uint64(len(x.words)-1)], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}

func (x *intersection) startBuildIfUseful() {
	estimates := &x.stage.intersectionEstimates
	keyCount, expectedRowCount := int(estimates.buildKeyCount.Load()), int(estimates.inputRowCount.Load())
	// Tests with small batches always build.
	isUseful := max(x.inputRowCount, entriesPerFetch*expectedRowCount) >= keyCount+minIntersectionKeyCount || x.query.options.MaxBatchRows > 0
	if !isUseful {
		return
	}
	x.meter = keyMeter{limitKeyCount: 2*min(keyCount, plan.MaxFilterKeyCount) + minIntersectionKeyCount}
	wordCount := 1 << bits.Len(uint(x.meter.limitKeyCount*filterBitsPerKey/64))
	if !x.account.tryGrow(8 * wordCount) {
		x.state = intersectionAbandoned
		return
	}
	x.account.add(8 * wordCount)
	x.words = make([]uint64, wordCount)
	x.state = intersectionBuilding
	if x.build == nil {
		x.build = x.query.buildPipeline(&heldRow{}, x.stage.children)
	}
}

func (x *intersection) addBuildRow() error {
	word, mask := x.locateKey(&x.buildKey)
	*word |= mask
	return nil
}

func (x *intersection) continueBuild(isRequired bool) error {
	q, estimates := x.query, &x.stage.intersectionEstimates
	branchMeter := q.meter
	q.meter = &x.meter
	isEnded, err := q.drainShared(x.build, isRequired, x.addBuildRow)
	q.meter = branchMeter
	switch {
	case isEnded:
		x.state = intersectionFiltering
		// The entries that follow cost a fraction of the keys that a competing plan would fetch.
		for m := branchMeter; m != nil; m = m.parent {
			m.limitKeyCount += min(4*int(estimates.inputRowCount.Load()), 4*entriesPerFetch*x.meter.keyCount)
		}
	case err == nil && x.meter.isExhausted || sqlerror.HasCode(err, pgerrcode.OutOfMemory):
		x.state = intersectionAbandoned
		x.releaseMemory()
	default:
		return err
	}
	addSample(&estimates.buildKeyCount, x.meter.keyCount)
	return nil
}

func (x *intersection) discardReadAhead() {
	if x.state == intersectionBuilding {
		x.build.discardReadAhead()
	}
}

func (x *intersection) releaseMemory() {
	if x.build != nil {
		x.build.close()
	}
	x.words = nil
	x.account.releaseAll()
}

func (x *intersection) close() {
	addSample(&x.stage.intersectionEstimates.inputRowCount, x.inputRowCount)
	x.releaseMemory()
}
