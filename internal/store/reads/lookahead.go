package reads

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/pagecache"
)

const (
	// lookaheadCount is the number of items that are located together.
	lookaheadCount = 32
	// Of at least minPrefetchedRequestCount requests, the first prefetchedItemCount items are located together.
	minPrefetchedRequestCount = 4
	prefetchedItemCount       = 3
)

// locatedItem is an item with the first page that it reads, and the last that it may read in the same file.
type locatedItem struct {
	readwire.Item
	view   View
	extent *layout.Extent
	// file is nil if the item reads no page.
	file         *files.File
	number, last int
	hasDelta     bool
}

// lookahead locates the items after an executor's current one.
type lookahead struct {
	items []locatedItem
	// views is parallel to groupIDs.
	views    []View
	groupIDs []uint32
}

// loadItems takes the next items of reader, and reports whether there are any.
func (l *lookahead) loadItems(source Source, reader *readwire.RequestReader) bool {
	l.releaseItems()
	l.addItems(source, reader, lookaheadCount)
	return len(l.items) > 0
}

// addItems takes up to maxCount more items of reader.
func (l *lookahead) addItems(source Source, reader *readwire.RequestReader, maxCount int) {
	var next locatedItem
	for limit := len(l.items) + maxCount; len(l.items) < limit && reader.Next(&next.Item); {
		next.view = l.getView(source, reader.Group.ID)
		if next.view != nil && hasValidKeys(&next.Item) {
			l.items = append(l.items, next)
		}
	}
}

// getView returns nil if the store lacks the group.
func (l *lookahead) getView(source Source, groupID uint32) View {
	if index := slices.Index(l.groupIDs, groupID); index >= 0 {
		return l.views[index]
	}
	view := source.AcquireReadView(groupID)
	if view != nil {
		view.GetList().Prefetch()
	}
	l.groupIDs, l.views = append(l.groupIDs, groupID), append(l.views, view)
	return view
}

func (l *lookahead) releaseItems() {
	for _, view := range l.views {
		if view != nil {
			view.Release()
		}
	}
	l.items = truncate(l.items)
	l.groupIDs, l.views = l.groupIDs[:0], truncate(l.views)
}

// locateItems follows a chain of pointers from each key to its page, and nearly every step misses the
// CPU's caches. So it takes each step for all items in one loop, which prefetches for the next step.
func (l *lookahead) locateItems(cache *pagecache.Cache, isReverse bool) {
	items := l.items
	for i := range items {
		items[i].view.GetList().PrefetchKey(items[i].Start)
	}
	for i := range items {
		items[i].findExtent(isReverse)
		prefetch.Value(items[i].extent)
	}
	for i := range items {
		items[i].file = items[i].extent.File
		prefetch.Value(items[i].file)
		prefetch.Value(items[i].extent.Delta)
	}
	for i := range items {
		item := &items[i]
		item.hasDelta = !item.extent.Delta.IsEmpty()
		item.extent.Delta.PrefetchFilter()
		if item.file == nil || item.file.Err() != nil {
			item.file = nil
			continue
		}
		item.file.Prefetch()
	}
	for i := range items {
		items[i].extent.Delta.PrefetchKey(items[i].Start)
		if items[i].file != nil {
			items[i].file.Index.Prefetch(items[i].Start)
		}
	}
	for i := range items {
		item := &items[i]
		if item.file != nil {
			item.findPages(isReverse)
		}
		if item.file != nil {
			cache.Prefetch(item.file.ID, item.file.Index.PageOffset(item.number))
		}
	}
}

func (item *locatedItem) findExtent(isReverse bool) {
	list := item.view.GetList()
	if item.End == nil || !isReverse {
		item.extent = list.Find(item.Start)
		return
	}
	extents := list.FindSpan(item.Start, item.End)
	item.extent = &extents[len(extents)-1]
}

func (item *locatedItem) findPages(isReverse bool) {
	index := item.file.Index
	if item.End == nil {
		number, found := index.LocateKey(item.Start)
		item.number, item.last = number, number
		if !found {
			item.file = nil
		}
		return
	}
	clipped := item.extent.Clip(item.Start, item.End)
	first, limit := index.FindPages(clipped.Start, clipped.End)
	switch {
	case first == limit:
		item.file = nil
	case isReverse:
		item.number, item.last = limit-1, first
	default:
		item.number, item.last = first, limit-1
	}
}

// prefetchRequests locates the first items of requests only to load the CPU's caches. In a large cluster
// a request has one or two keys, so its own misses cannot overlap.
func (e *executor) prefetchRequests(requests []*request) {
	prefetchPlannedPoints(requests, e.PageCache)
	if len(requests) < minPrefetchedRequestCount {
		return
	}
	l := &e.lookahead
	for _, r := range requests {
		if len(r.pages.runs) > 0 {
			continue
		}
		reader, firstIndex := r.items, len(l.items)
		l.addItems(e.Source, &reader, prefetchedItemCount)
		e.request = r
		if e.RowCache == nil || e.evaluator.Load(r.header.Program) != nil {
			continue
		}
		for i := firstIndex; i < len(l.items); i++ {
			e.RowCache.PrefetchBucket(e.computeRecordHash(&l.items[i].Item))
		}
	}
	l.locateItems(e.PageCache, false)
	l.releaseItems()
}

// prefetchPlannedPoints reloads what the points of resumed requests will read. A virtual CPU that has waited
// for the device comes back with cold caches.
func prefetchPlannedPoints(requests []*request, cache *pagecache.Cache) {
	runs := func(yield func(*pageRun) bool) {
		for _, r := range requests {
			for index := range r.pages.runs {
				if run := &r.pages.runs[index]; run.point.extent != nil && !yield(run) {
					return
				}
			}
		}
	}
	for run := range runs {
		prefetch.Value(run.point.extent)
		prefetch.Value(run.file)
	}
	for run := range runs {
		prefetch.Value(run.point.extent.Delta)
		run.file.Prefetch()
	}
	for run := range runs {
		run.point.extent.Delta.PrefetchFilter()
		run.file.Index.PrefetchModels()
		cache.Prefetch(run.file.ID, run.file.Index.PageOffset(run.first))
	}
	for run := range runs {
		run.point.extent.Delta.PrefetchKey(run.point.key)
	}
}
