package reads

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const (
	// A page set takes no further run once it has maxPageSetSize bytes.
	maxPageSetSize = 512 << 10
	// A span reads up to firstReadAheadSize at first, and four times as much after each miss.
	firstReadAheadSize = 32 << 10
	maxReadAheadSize   = 512 << 10
)

// readPlanner predicts the pages that the items of a request will miss. A wrong prediction costs only
// time, so it ignores intents and the checks of I3.
type readPlanner struct {
	*executor
	// keyCount is at least what the planned items leave of the budget.
	keyCount int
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
	item := e.item
	if r.suspensionCount > 0 {
		// A filter or the delta has made the row limit a poor estimate.
		item.RowLimit = 0
	}
	isCovered := p.addRun(&item, file, number, last, min(firstReadAheadSize<<(2*min(r.suspensionCount, 4)), maxReadAheadSize))

	var view View
	var groupID uint32
	for items := r.items; isCovered && p.hasCapacity() && items.Next(&item) && hasValidKeys(&item); {
		if view == nil || groupID != items.Group.ID {
			if view != nil {
				view.Release()
			}
			view, groupID = p.Source.AcquireReadView(items.Group.ID), items.Group.ID
		}
		isCovered = view == nil || p.planItem(&item, view)
	}
	if view != nil {
		view.Release()
	}
	r.pages.prepareReads()
}

func (p *readPlanner) hasCapacity() bool {
	return p.request.pages.size < maxPageSetSize && p.keyCount > 0
}

// planItem adds the first pages of item, and reports whether they are expected to complete it.
func (p *readPlanner) planItem(item *readwire.Item, view View) (isCovered bool) {
	file, number, last := locateItem(item, view.GetList(), p.request.header.Reverse)
	switch {
	case file == nil || p.request.pages.findRun(file, number) >= 0:
		return true
	case item.End == nil && p.isInDelta(item.Start, view):
		return true
	case file.Index.PageSize(number) > maxSharedEntryBytes:
		return false
	}
	if p.request.pages.tryAddCached(p.PageCache, pageRun{file: file, first: number, limit: number + 1, key: getPointKey(item)}) {
		p.statistics.pageCacheHitCount++
		return true
	}
	return p.addRun(item, file, number, last, firstReadAheadSize)
}

func getPointKey(item *readwire.Item) *byte {
	if item.End != nil {
		return nil
	}
	return &item.Start[0]
}

// isInDelta predicts whether the delta answers key. It checks the filter's positives, since each false one would cost another submission.
func (p *readPlanner) isInDelta(key []byte, view View) bool {
	summary := view.GetList().Find(key).Delta
	if !summary.MayContain(key) {
		return false
	}
	// A span may be in the middle of using the cursor.
	if p.item.End != nil || !p.mayReadDelta() {
		return summary.IsComplete()
	}
	p.refreshDelta()
	return p.delta.GetVersion(view.GetDeltaSpace(), key, p.request.header.Timestamp).Value != nil
}

// locateItem returns the first page that item reads and the last that it may read in the same file, or a nil file.
func locateItem(item *readwire.Item, list *layout.List, isReverse bool) (file *files.File, number, last int) {
	if item.End == nil {
		extent := list.Find(item.Start)
		if !extent.MayHoldKey(item.Start) || extent.File.Err() != nil {
			return nil, 0, 0
		}
		number = extent.File.Index.FindPage(item.Start)
		return extent.File, number, number
	}
	extents := list.FindSpan(item.Start, item.End)
	extent := extents[0]
	if isReverse {
		extent = extents[len(extents)-1]
	}
	if extent.File == nil || extent.File.Err() != nil {
		return nil, 0, 0
	}
	extent = extent.Clip(item.Start, item.End)
	first, limit := extent.File.Index.FindPages(extent.Start, extent.End)
	switch {
	case first == limit:
		return nil, 0, 0
	case isReverse:
		return extent.File, limit - 1, first
	}
	return extent.File, first, limit - 1
}

// addRun adds page number, and as many uncached pages toward last as item is expected to need and maxSize allows.
func (p *readPlanner) addRun(item *readwire.Item, file *files.File, number, last, maxSize int) (isCovered bool) {
	index := file.Index
	farthest, size := number, index.PageSize(number)
	isCovered = true
	if last != number {
		rowsPerPage := max(int(index.Properties().EntryCount)/index.PageCount(), 1)
		step := cmp.Compare(last, number)
		// The first page may hold none of the rows.
		for rowCount := p.estimateRowCount(item, file); rowCount > 0 && farthest != last; rowCount -= rowsPerPage {
			size += index.PageSize(farthest + step)
			isCovered = size <= maxSize
			if !isCovered || p.PageCache.Contains(file.ID, index.PageOffset(farthest+step)) && maxSize == firstReadAheadSize {
				break
			}
			farthest += step
		}
	}
	p.request.pages.addRun(pageRun{file: file, first: min(number, farthest), limit: max(number, farthest) + 1, key: getPointKey(item)})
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
