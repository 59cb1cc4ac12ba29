package reads

import (
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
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
}

// lookahead locates the items after an executor's current one.
type lookahead struct {
	items []locatedItem
	views []View
}

// loadItems takes the next items of reader, and reports whether there are any.
func (l *lookahead) loadItems(source Source, reader *readwire.RequestReader) bool {
	l.releaseItems()
	var next locatedItem
	var groupID uint32
	for len(l.items) < lookaheadCount && reader.Next(&next.Item) {
		if next.view == nil || groupID != reader.Group.ID {
			groupID = reader.Group.ID
			next.view = source.AcquireReadView(groupID)
			l.views = append(l.views, next.view)
		}
		if next.view != nil && hasValidKeys(&next.Item) {
			l.items = append(l.items, next)
		}
	}
	return len(l.items) > 0
}

func (l *lookahead) releaseItems() {
	for _, view := range l.views {
		if view != nil {
			view.Release()
		}
	}
	l.items, l.views = truncate(l.items), truncate(l.views)
}

// locateItems follows a chain of pointers from each key to its page, and nearly every step misses the
// CPU's caches. So it takes each step for all items in one short loop, in which those misses overlap.
func (l *lookahead) locateItems(isReverse bool) {
	items := l.items
	for i := range items {
		items[i].findExtent(isReverse)
	}
	for i := range items {
		items[i].file = items[i].extent.File
	}
	for i := range items {
		item := &items[i]
		item.hasDelta = !item.extent.Delta.IsEmpty()
		if item.file != nil && (item.file.Err() != nil || item.file.Index.PageCount() == 0) {
			item.file = nil
		}
	}
	for i := range items {
		if items[i].file != nil {
			items[i].file.Index.Prefetch(items[i].Start)
		}
	}
	for i := range items {
		if items[i].file != nil {
			items[i].findPages(isReverse)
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
