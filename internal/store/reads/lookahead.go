package reads

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/pagecache"
)

// lookaheadCount is the number of items that are located together.
const lookaheadCount = 32

// locatedItem is an item with the first page that it reads, and the last that it may read in the same file.
type locatedItem struct {
	readwire.Item
	view   View
	extent *layout.Extent
	// file is nil if the item reads no page.
	file         *files.File
	number, last int
	hasDelta     bool
	// recordHash is set only by prefetchRequests.
	recordHash uint64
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
	locateFiles(l.items, isReverse)
	locatePages(l.items, cache, isReverse)
}

func locateFiles(items []locatedItem, isReverse bool) {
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
	}
}

func locatePages(items []locatedItem, cache *pagecache.Cache, isReverse bool) {
	for i := range items {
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
