package exec

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// demandUnit is the demandFactor that asks for exactly the demand.
	demandUnit      = 1 << 16
	maxDemandFactor = 64 * demandUnit
	// demandGrowth is the share by which the first page grows after it was too small.
	demandGrowth = 0.2
	// rowReadTime is the CPU time of fetching one row, over the gateway and a store.
	rowReadTime = 2 * time.Microsecond
	// sharedRoundTripTime is the cost of a round trip to one of many concurrent tasks.
	sharedRoundTripTime = 10 * time.Microsecond
	// maxLazyKeyCount is the number of keys after which a lookup reads ahead even under a LIMIT.
	maxLazyKeyCount = 48 << 10
	// Under a LIMIT, a join or a fetch reads one chunk ahead for each positionsPerSpareChunk positions so far.
	positionsPerSpareChunk = 3 * maxChunkPositions
	// A learned first page above largePageRowCount has a small margin, and is followed by a smaller page.
	largePageRowCount = 256
	// minConcurrentPageSize is the least first page of a concurrent task that filters its rows.
	minConcurrentPageSize = 4
	// The bounds of the share of executions that need a second page, and its value when no read had to wait.
	minShortfallRate, maxShortfallRate, cachedShortfallRate = 0.02, 0.5, 0.05
)

// lookupEstimates is what the executions of one plan step learn for the following ones.
type lookupEstimates struct {
	// replyBytes is the mean reply size of a position.
	replyBytes atomic.Int64
	// demandFactor is the ratio of the first page to the demand, times demandUnit.
	demandFactor atomic.Int64
}

func scaleDemand(rowCount int, factor int64) int {
	return int((int64(rowCount)*factor + demandUnit/2) / demandUnit)
}

// learnDemand adapts the first page of later executions to the rows that filters drop. The size settles
// where the rows that a larger page would waste take as long as the two round trips that it would save.
func (e *lookupEstimates) learnDemand(outcome *pageSizer, roundTrip time.Duration) {
	factor := float64(e.demandFactor.Load())
	if outcome.wasShort {
		// Concurrent executions have all tried the same size, so their growth must not compound.
		grownFactor := min(float64(outcome.demandFactor)*(1+demandGrowth), maxDemandFactor)
		e.demandFactor.Store(int64(max(factor, grownFactor)))
	} else if factor > demandUnit {
		rate := cachedShortfallRate
		if roundTrip > 0 {
			wastedTime := demandGrowth * float64(outcome.firstRowLimit) * float64(rowReadTime)
			// Under load, the margin of a large page is what makes round trips slow.
			minRate := max(float64(outcome.firstRowLimit-largePageRowCount)/largePageRowCount, minShortfallRate)
			rate = min(max(wastedTime/float64(2*roundTrip), minRate), maxShortfallRate)
		}
		e.demandFactor.Store(int64(max(factor/(1+demandGrowth*rate/(1-rate)), demandUnit)))
	}
}

// pageSizer decides how much one lookup asks for at a time, and learns from the outcome.
type pageSizer struct {
	// isLazy is set under a LIMIT. Then only a required pull starts a read.
	isLazy, wasLazy bool
	// isSingleGroup reports that the LIMIT may be met before the later positions.
	isSingleGroup bool
	// hasExactDemand reports that no entry of a span beyond the demand can be needed.
	hasExactDemand bool
	// isConcurrent reports that other tasks wait for the same round trips, so pages grow faster.
	isConcurrent bool
	// demandFactor is the estimate that the first limits were scaled by.
	demandFactor int64
	// firstRowLimit is the row limit of the first page of each span, or 0. maxRowLimit bounds later ones, or is 0.
	firstRowLimit, maxRowLimit int
	// spanByteLimit caps the reply of one position.
	spanByteLimit int
	// firstPositionLimit is the size of the first chunk, and maxPositionLimit that of any chunk or page.
	firstPositionLimit, maxPositionLimit int
	// requiredPageCount counts the pages that the head had to wait for.
	requiredPageCount int
	finishedSpanCount int
	// keyCount is the number of keys that the pages have examined.
	keyCount int
	// isFirstPageFull reports that the size limit, and not the input, ended the first page.
	isFirstPageFull bool
	// wasShort reports that more was needed than the first page asked for. A range boundary, a byte
	// cap or a store's work limit also ends a reply, but a larger first page would not help with those.
	wasShort bool
}

func (f *fetcher) newPageSizer(demand demand, layout *stageLayout) pageSizer {
	q, factor := f.query, f.estimates.demandFactor.Load()
	s := pageSizer{
		isLazy: demand.isLazy(), isSingleGroup: layout.depth == layout.rootDepth, isConcurrent: q.isConcurrent,
		demandFactor: factor, firstRowLimit: scaleDemand(demand.groupRows, factor), maxRowLimit: q.options.MaxBatchRows,
		hasExactDemand:   demand.exactRows > 0 && !hasStoreFilter(f.step),
		spanByteLimit:    min(maxSpanPageBytes, f.account.readAheadBytes/3),
		maxPositionLimit: cmp.Or(q.options.MaxBatchRows, maxChunkPositions),
	}
	s.firstPositionLimit = s.maxPositionLimit
	if s.isLazy {
		// Each group has a position for its end besides those for its rows.
		s.firstPositionLimit = scaleDemand((layout.depth+1)*demand.totalRows, factor)
	}
	if s.isConcurrent && s.isLazy && demand.exactRows == 0 {
		s.firstRowLimit = max(s.firstRowLimit, minConcurrentPageSize)
	}
	if s.isConcurrent {
		s.firstPositionLimit = max(s.firstPositionLimit, minConcurrentPageSize+layout.depth+1)
	}
	return s
}

// getMinPageSize returns the least size of the page after pageCount others. Small pages more than double,
// since their round trips cost far more than their rows.
func (s *pageSizer) getMinPageSize(pageCount int) int {
	fastPageCount := 2
	if s.isConcurrent {
		fastPageCount = 4
	}
	if pageCount == 0 {
		return 0
	}
	return 8 << (min(pageCount, maxPageCount) + min(pageCount, fastPageCount))
}

func (s *pageSizer) hasLargeLearnedPage() bool {
	return s.isLazy && s.firstRowLimit > largePageRowCount && s.demandFactor > 4*demandUnit && s.demandFactor < maxDemandFactor/2
}

// getRowLimit returns the row limit of the next page of span, or 0.
func (s *pageSizer) getRowLimit(span *position) int {
	if s.firstRowLimit == 0 {
		return s.maxRowLimit
	}
	rowLimit := s.firstRowLimit << span.pageCount
	if span.pageCount > 0 && s.hasLargeLearnedPage() {
		rowLimit /= 4
	}
	rowLimit = max(rowLimit, s.getMinPageSize(int(span.pageCount)))
	return min(rowLimit, cmp.Or(s.maxRowLimit, rowLimit))
}

// getPositionLimit returns the size of the next chunk. The second is as small as the first, which was
// usually just too short.
func (s *pageSizer) getPositionLimit() int {
	doubledLimit := s.firstPositionLimit << min(max(s.requiredPageCount-1, 0), maxPageCount)
	if s.requiredPageCount > 0 && s.hasLargeLearnedPage() {
		doubledLimit /= 3
	}
	return min(max(doubledLimit, s.getMinPageSize(s.requiredPageCount)), s.maxPositionLimit)
}

// getContinuationLimit returns how many spans may continue beside the head. Where a LIMIT can make all of
// them useless, the waste stays in proportion to the work that was needed.
func (s *pageSizer) getContinuationLimit() int {
	if s.isLazy && s.isSingleGroup {
		return min(2*s.finishedSpanCount, s.maxPositionLimit)
	}
	return s.maxPositionLimit
}

// isBelowDemand reports whether the replies of a ready span have fewer rows than it is expected to give.
func (s *pageSizer) isBelowDemand(span *position) bool {
	return s.firstRowLimit == 0 || span.countHeldEntries() < s.firstRowLimit
}

// mayReadAhead reports whether the next page of a ready span should start before its reply is consumed.
func (s *pageSizer) mayReadAhead(span *position) bool {
	if s.firstRowLimit == 0 {
		// A sparse span is divided instead.
		return span.pageCount == 0 || span.neededBytes > 0
	}
	return s.isConcurrent && span.pageCount > 0 && countEntries(span.data) >= s.getRowLimit(span)
}

// recordRequiredPage follows the start of a page for head. lastEntryCount is the size of the previous reply,
// and positionCount the number of positions that could have been requested.
func (s *pageSizer) recordRequiredPage(head *position, lastEntryCount, positionCount int) {
	switch {
	case head.pageCount > 0:
		s.wasShort = s.wasShort || lastEntryCount >= s.firstRowLimit
	case s.requiredPageCount == 0:
		s.isFirstPageFull = s.isLazy && positionCount >= s.getPositionLimit()
	case head.stallCount == 0:
		s.wasShort = s.wasShort || s.isFirstPageFull
	}
	s.requiredPageCount++
}

// endLazinessIfLong stops waiting for the LIMIT once so many keys have not met it that read-ahead wastes a small share.
func (s *pageSizer) endLazinessIfLong(positionCount int) {
	if !s.isLazy || s.isConcurrent || s.keyCount < maxLazyKeyCount && positionCount < positionsPerSpareChunk {
		return
	}
	s.isLazy, s.wasLazy = false, true
	if s.isSingleGroup && !s.hasExactDemand && s.keyCount >= maxLazyKeyCount {
		s.firstRowLimit = 0
	}
}
