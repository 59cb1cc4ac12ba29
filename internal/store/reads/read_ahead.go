package reads

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/files"
)

const (
	// A page set takes no further run once it has maxPageSetSize bytes.
	maxPageSetSize = 512 << 10
	// A span reads up to firstReadAheadSize at first, and four times as much after each miss.
	firstReadAheadSize = 32 << 10
	maxReadAheadSize   = 512 << 10
	// Planning searches the delta up to maxDeltaProbeCount times, or until it has found maxDeltaHitCount keys, which are then searched twice.
	maxDeltaProbeCount, maxDeltaHitCount = 64, 4
)

// readPlanner predicts the pages that the items of a request will miss. A wrong prediction costs only
// time, so it ignores intents and the checks of I3.
type readPlanner struct {
	*executor
	// keyCount is at least what the planned items leave of the budget.
	keyCount                       int
	deltaProbeCount, deltaHitCount int
}

func getMeanEntrySize(file *files.File) int {
	properties := file.Index.Properties()
	return int(properties.LogicalBytes/max(properties.EntryCount, 1)) + 1
}

// planReads replaces the page set of the request. Its current item has missed page number, and may go on to page last.
func (e *executor) planReads(file *files.File, number, last int) {
	r := e.request
	r.pages.clearPages()
	r.pages.batch.IsBackground = r.header.Bulk
	p := readPlanner{executor: e, keyCount: r.budget.keyCount}
	item := locatedItem{Item: e.item, file: file, number: number, last: last}
	if r.suspensionCount > 0 {
		// A filter or the delta has made the row limit a poor estimate.
		item.RowLimit = 0
	}
	isCovered := p.addRun(&item, min(firstReadAheadSize<<(2*min(r.suspensionCount, 4)), maxReadAheadSize))

	for items := r.items; isCovered && p.hasCapacity() && e.lookahead.loadItems(e.Source, &items); {
		isCovered = p.planLookahead()
	}
	e.lookahead.releaseItems()
	r.pages.prepareReads()
}

func (p *readPlanner) hasCapacity() bool {
	return p.request.pages.size < maxPageSetSize && p.keyCount > 0
}

func (p *readPlanner) planLookahead() (isCovered bool) {
	p.lookahead.locateItems(p.PageCache, p.request.header.Reverse)
	items := p.lookahead.items
	isCovered = true
	for i := 0; i < len(items) && isCovered && p.hasCapacity(); i++ {
		isCovered = p.planItem(&items[i])
	}
	return isCovered
}

// planItem adds the first pages of item, and reports whether they are expected to complete it.
func (p *readPlanner) planItem(item *locatedItem) (isCovered bool) {
	file, number := item.file, item.number
	switch {
	case file == nil || p.request.pages.findRun(file, number) >= 0:
		return true
	case item.End == nil && item.hasDelta && p.isInDelta(item):
		return true
	case p.hasRecord(file, &item.Item):
		return true
	case file.Index.PageSize(number) > maxSharedEntryBytes:
		return false
	}
	if p.request.pages.tryAddCached(p.PageCache, pageRun{file: file, first: number, limit: number + 1, point: item.getPlannedPoint()}) {
		p.statistics.pageCacheHitCount++
		return true
	}
	return p.addRun(item, firstReadAheadSize)
}

func (item *locatedItem) getPlannedPoint() plannedPoint {
	if item.End != nil || item.view == nil {
		return plannedPoint{}
	}
	return plannedPoint{key: item.Start, list: item.view.GetList(), extent: item.extent}
}

// isInDelta predicts whether the delta answers a point. It checks the filter's positives, since each false one would cost another submission.
func (p *readPlanner) isInDelta(point *locatedItem) bool {
	summary, key := point.extent.Delta, point.Start
	if !summary.MayContain(key) {
		return false
	}
	// A span may be in the middle of using the cursor.
	if p.item.End != nil || p.deltaProbeCount == maxDeltaProbeCount || p.deltaHitCount == maxDeltaHitCount || !p.mayReadDelta() {
		return summary.IsComplete()
	}
	p.deltaProbeCount++
	p.refreshDelta()
	isFound := p.delta.GetVersion(point.view.GetDeltaSpace(), key, p.request.header.Timestamp).Value != nil
	if isFound {
		p.deltaHitCount++
	}
	return isFound
}

// addRun adds the first page of item, and as many further uncached pages as it is expected to need and maxSize allows.
func (p *readPlanner) addRun(item *locatedItem, maxSize int) (isCovered bool) {
	file := item.file
	number, last := item.number, item.last
	index := file.Index
	farthest, size := number, index.PageSize(number)
	isCovered = true
	if last != number {
		rowsPerPage := max(int(index.Properties().EntryCount)/index.PageCount(), 1)
		step := cmp.Compare(last, number)
		// The first page may hold none of the rows.
		for rowCount := p.estimateRowCount(&item.Item, file); rowCount > 0 && farthest != last; rowCount -= rowsPerPage {
			size += index.PageSize(farthest + step)
			isCovered = size <= maxSize
			if !isCovered || p.PageCache.Contains(file.ID, index.PageOffset(farthest+step)) && maxSize == firstReadAheadSize {
				break
			}
			farthest += step
		}
	}
	p.request.pages.addRun(pageRun{
		file: file, first: min(number, farthest), limit: max(number, farthest) + 1, point: item.getPlannedPoint(),
		mayBeRetried: farthest != last || p.request.suspensionCount > 0,
	})
	p.keyCount--
	return isCovered
}

// estimateRowCount returns the number of rows after which a span is expected to stop.
func (p *readPlanner) estimateRowCount(span *readwire.Item, file *files.File) int {
	header := &p.request.header
	rowCount := min(p.keyCount, cmp.Or(span.RowLimit, p.keyCount), cmp.Or(header.SpanKeyLimit, p.keyCount))
	if len(header.Program) == 0 {
		return min(rowCount, min(p.request.budget.hardBytes, p.request.budget.softBytes)/getMeanEntrySize(file))
	}
	return rowCount
}
