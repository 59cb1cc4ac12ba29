package reads

import (
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// minLocatedItemCount items gain more from overlapping their misses than locating them together costs.
const minLocatedItemCount = 4

// preparedItem has what was computed for an item together with its neighbours, so that their misses in the CPU's caches overlap.
type preparedItem struct {
	recordHash uint64
	// key is part of the message.
	key     []byte
	groupID uint32
	// extent is the one of list that contains key, unless list is nil.
	list   *layout.List
	extent *layout.Extent
}

// advancePreparedItems follows each move to the next item.
func (e *executor) advancePreparedItems() {
	if len(e.prepared) > 1 {
		e.prepared = e.prepared[1:]
		return
	}
	var hashes [lookaheadCount]uint64
	count, item := 0, e.item
	for items := e.request.items; count == 0 || count < lookaheadCount && items.Next(&item); count++ {
		hashes[count] = e.computeRecordHash(&item)
		e.preparedBuffer[count] = preparedItem{recordHash: hashes[count], key: item.Start, groupID: items.Group.ID}
	}
	e.prepared = e.preparedBuffer[:count]
	if count > 1 && e.RowCache != nil {
		e.RowCache.Prefetch(hashes[:count])
	}
	if count >= minLocatedItemCount {
		e.locatePreparedItems()
	}
}

// locatePreparedItems prefetches what a hit in the row cache reads besides its record. Each loop loads for the next.
func (e *executor) locatePreparedItems() {
	items := e.prepared
	for i := range items {
		item := &items[i]
		view := e.lookahead.getView(e.Source, item.groupID)
		if view == nil {
			items = items[:i]
			break
		}
		item.list = view.GetList()
		item.extent = item.list.Find(item.key)
		prefetch.Value(item.extent)
	}
	e.lookahead.releaseItems()
	for i := range items {
		prefetch.Value(items[i].extent.Delta)
		prefetch.Value(items[i].extent.File)
	}
	for i := range items {
		items[i].extent.Delta.PrefetchFilter()
		if file := items[i].extent.File; file != nil {
			prefetch.Value(file.Index)
		}
	}
	for i := range items {
		items[i].extent.Delta.PrefetchKey(items[i].key)
		if file := items[i].extent.File; file != nil && file.Err() == nil {
			file.Index.PrefetchModels()
		}
	}
}
