package reads

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// A record of the row cache holds what one file has for one item. Its first byte is:
const (
	// recordAbsent stands for a point that the file lacks.
	recordAbsent = iota
	// recordComplete precedes the value of a point, or all entries of a span in scan order.
	recordComplete
	// recordPartial precedes the first entries of a span.
	recordPartial
)

// cachedRow is the row cache's record for an executor's current item.
type cachedRow struct {
	// key is empty if the item bypasses the cache.
	key, record []byte
}

// lookUpRecord sets e.cached for the current item, and reports whether the cache has its record. A nil file bypasses the cache.
func (e *executor) lookUpRecord(file *files.File) (found bool) {
	c, header := &e.cached, &e.request.header
	c.key, c.record = c.key[:0], c.record[:0]
	if e.RowCache == nil || file == nil {
		return false
	}
	// The negated mask has a short encoding.
	c.key = varint.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(c.key, file.ID), -e.evaluator.GetSkippedFields()), e.item.Start)
	switch {
	case e.item.End == nil:
	case header.Reverse:
		c.key = append(append(c.key, '<'), e.item.End...)
	default:
		c.key = append(append(c.key, '>'), e.item.End...)
	}
	c.record, found = e.RowCache.AppendValue(c.record, c.key)
	return found
}

// storeRecord caches e.cached. Only a page that was already cached shows that its rows may be read again.
func (e *executor) storeRecord() {
	if len(e.cached.key) > 0 && e.pages.isFromCache && (!e.request.header.Bulk || !e.RowCache.IsFull()) {
		e.RowCache.Put(e.cached.key, e.cached.record)
	}
}

// replaySpan feeds the record of the current span to e.span. If the record ends too early, it undoes that and returns false.
func (e *executor) replaySpan() bool {
	budget := e.request.budget
	isContinued := true
	for rest := e.cached.record[1:]; len(rest) > 0 && isContinued; {
		entry := layout.Entry{IsLive: true}
		entry.Key, entry.Value, rest = readwire.NextEntry(rest)
		isContinued = e.span.mergeEntry(entry)
	}
	if isContinued && e.cached.record[0] == recordPartial {
		e.request.budget = budget
		e.span.reset()
		return false
	}
	e.statistics.rowCacheHitCount++
	return true
}

// recordEntry is spanWriter.mergeEntry for a span whose record is being built.
func (e *executor) recordEntry(entry layout.Entry) bool {
	c := &e.cached
	if len(c.key)+len(c.record)+readwire.GetEntrySize(entry.Key, entry.Value) > rowcache.MaxRecordBytes {
		c.key = c.key[:0]
	} else {
		c.record = readwire.AppendEntry(c.record, entry.Key, entry.Value)
	}
	isContinued := e.span.mergeEntry(entry)
	if !isContinued {
		c.record[0] = recordPartial
	}
	return isContinued
}
