package reads

import (
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/store/pagecache"
)

const (
	// Of at least minPrefetchedRequestCount requests, the first prefetchedItemCount items are located together.
	minPrefetchedRequestCount = 4
	prefetchedItemCount       = 3
	// A request above maxPrefetchedMessageBytes, without its program, has enough items to overlap its own misses.
	maxPrefetchedMessageBytes = 128
)

// prefetchRequests locates the first items of requests only to load the CPU's caches. In a large cluster
// a request has one or two keys, so its own misses cannot overlap.
func (e *executor) prefetchRequests(requests []*request) {
	prefetchPlannedPoints(requests, e.PageCache)
	if len(requests) < minPrefetchedRequestCount {
		return
	}
	l := &e.lookahead
	for _, r := range requests {
		if len(r.pages.runs) > 0 || len(r.message)-len(r.header.Program) > maxPrefetchedMessageBytes {
			continue
		}
		reader, firstIndex := r.items, len(l.items)
		l.addItems(e.Source, &reader, prefetchedItemCount)
		e.request = r
		for i := firstIndex; i < len(l.items) && e.RowCache != nil; i++ {
			l.items[i].recordHash = e.computeRecordHash(&l.items[i].Item)
			e.RowCache.PrefetchShard(l.items[i].recordHash)
		}
	}
	if e.RowCache == nil {
		l.locateItems(e.PageCache, false)
	} else {
		e.prefetchRecordsOrPages(l.items)
	}
	l.releaseItems()
}

// prefetchRecordsOrPages reorders items.
func (e *executor) prefetchRecordsOrPages(items []locatedItem) {
	for i := range items {
		e.RowCache.PrefetchBucket(items[i].recordHash)
	}
	locateFiles(items, false)
	hitCount := 0
	for i := range items {
		if items[i].file != nil && e.RowCache.PrefetchRecord(items[i].recordHash) {
			items[i].file.Index.PrefetchModels()
			items[hitCount], items[i] = items[i], items[hitCount]
			hitCount++
		}
	}
	for i := range hitCount {
		items[i].file.Index.PrefetchModelHeaders()
	}
	locatePages(items[hitCount:], e.PageCache, false)
	for i := range hitCount {
		items[i].file.Index.PrefetchModelTables()
	}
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
