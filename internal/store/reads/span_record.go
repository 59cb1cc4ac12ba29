package reads

import (
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

const (
	// A scan that stops at a limit has read up to spareEntryCount entries beyond those that it counts.
	spareEntryCount = 2
	// A span of over shortSpanEntryCount entries may well be too large for a record, so its record is not tried at every miss.
	shortSpanEntryCount = 64
)

// spanRecorder builds the records of spans.
type spanRecorder struct {
	file *files.File
	// pages must not wait for the device.
	pages    segment.PageSource
	iterator segment.Iterator
}

// appendRecord appends a record of the first entryCount entries of span, with at least fields, unless that is too large to cache.
func (r *spanRecorder) appendRecord(buffer []byte, span *readwire.Item, isReverse bool, entryCount int, fields segment.FieldMask) ([]byte, bool) {
	return appendRecord(buffer, fields, func(buffer []byte, fields segment.FieldMask, maxValueBytes int) ([]byte, bool) {
		r.iterator.Reset(nil, r.file.Index, segment.IteratorOptions{Start: span.Start, End: span.End, Source: r.pages, SkippedFields: ^fields})
		return r.iterator.AppendExcerpt(buffer, isReverse, segment.ExcerptLimits{EntryCount: entryCount, ValueBytes: maxValueBytes, TotalBytes: rowcache.MaxRecordBytes})
	})
}

// offerSpan offers the entries of file that the current span has examined to the row cache.
func (e *executor) offerSpan(file *files.File) {
	entryCount := e.span.keyCount + spareEntryCount
	if entryCount > segment.MaxExcerptEntryCount || len(e.span.data) > 2*rowcache.MaxRecordBytes {
		return
	}
	c := &e.cached
	if entryCount > shortSpanEntryCount {
		c.outcome = rowcache.Miss
	}
	cachedFields, _ := record(c.record).split()
	e.spanRecorder.file = file
	e.offerRecord(file, func(buffer []byte) ([]byte, bool) {
		return e.spanRecorder.appendRecord(buffer, &e.item, e.request.header.Reverse, entryCount, cachedFields|e.getSelectedFields())
	})
}

// residentPages is the segment.PageSource of an executor's spanRecorder. It has the request's page set and the page cache.
type residentPages executor

func (p *residentPages) GetPage(number, _ int) ([]byte, error) {
	file, pages := p.spanRecorder.file, &p.request.pages
	if index := pages.findRun(file, number); index >= 0 && !pages.runs[index].isDamaged {
		return pages.runs[index].getPage(number), nil
	}
	if file.Index.PageSize(number) > maxSharedEntryBytes || !p.pages.copyCachedPage(file, number) {
		return nil, ErrWouldBlock
	}
	return p.pages.buffer, nil
}
