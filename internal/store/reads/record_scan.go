package reads

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/device"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// refreshReadBytes is the size of the reads of a recordScan, which skips larger pages.
const refreshReadBytes = 128 << 10

// RefreshRows replaces the records of earlier files by those of file, which a merge has just written. Otherwise each would
// cost a device read. The new records come from file alone, so they are right whatever the merge has changed. pace gets
// the size of each page, and stops the call with an error.
func (c Caches) RefreshRows(file *files.File, pace func(byteCount int) error) error {
	if c.RowCache == nil || c.RowCache.GetUsedBytes() == 0 {
		return nil
	}
	scan := &recordScan{cache: c.RowCache, kinds: c.recordKinds, file: file}
	return scan.run(scan.refreshRecord, pace)
}

// recordScan finds the rows and the whole prefixes of one file that have a record or, if saved is not nil, that are saved.
type recordScan struct {
	cache *rowcache.Cache
	kinds *recordKinds
	file  *files.File
	saved *savedKeys

	// data has the bytes of file from dataOffset on.
	data       []byte
	dataOffset int64

	page         segment.Page
	rows         segment.Rows
	spanRecorder spanRecorder
	candidates   []refreshCandidate
	// item and key belong to the last candidate, and end is a buffer for the former.
	item        readwire.Item
	key         rowcache.Key
	end, record []byte
}

// refreshCandidate is a row of the current page or, if prefixLength is not 0, a scan of that row's prefix.
type refreshCandidate struct {
	row, prefixLength int
	isReverse         bool
	hash              uint64
}

// recordVisitor gets a candidate with the result of its lookup, whose record is in recordScan.record.
type recordVisitor func(candidate refreshCandidate, outcome rowcache.Outcome)

func (r *recordScan) run(visit recordVisitor, pace func(byteCount int) error) error {
	buffer := device.AcquireBuffer(refreshReadBytes)
	defer buffer.Release()
	file, index := r.file, r.file.Index
	r.spanRecorder = spanRecorder{file: file, pages: r}
	for number := range index.PageCount() {
		offset, size := index.PageOffset(number), index.PageSize(number)
		if size > refreshReadBytes {
			continue
		}
		if !r.hasPage(number) {
			r.data, r.dataOffset = buffer.Data[:min(refreshReadBytes, index.PageOffset(index.PageCount())-offset)], offset
			if _, err := file.Device.ReadAt(r.data, offset); err != nil {
				return err
			}
		}
		if err := r.scanPage(number, visit); err != nil {
			file.ReportDamage(err)
			return err
		}
		if err := pace(size); err != nil {
			return err
		}
	}
	return nil
}

func (r *recordScan) hasPage(number int) bool {
	return r.file.Index.PageOffset(number) >= r.dataOffset && r.file.Index.PageOffset(number+1) <= r.dataOffset+int64(len(r.data))
}

// GetPage implements segment.PageSource for the pages of the last read.
func (r *recordScan) GetPage(number, _ int) ([]byte, error) {
	if !r.hasPage(number) {
		return nil, ErrWouldBlock
	}
	index := r.file.Index
	data := r.data[index.PageOffset(number)-r.dataOffset:][:index.PageSize(number)]
	return data, index.VerifyPage(number, data)
}

func (r *recordScan) scanPage(number int, visit recordVisitor) error {
	data, err := r.GetPage(number, number)
	if err != nil {
		return err
	}
	if err := r.page.Load(r.file.Index, data); err != nil {
		return err
	}
	if err := r.page.DecodeKeys(&r.rows); err != nil {
		return err
	}
	r.listCandidates()
	for _, candidate := range r.candidates {
		if r.saved != nil || r.cache.MayContain(candidate.hash) {
			r.selectCandidate(candidate)
			var outcome rowcache.Outcome
			r.record, outcome = r.cache.AppendValue(r.record[:0], &r.key, false)
			visit(candidate, outcome)
		}
	}
	return r.page.Err()
}

func (r *recordScan) listCandidates() {
	r.candidates = r.candidates[:0]
	var prefix []byte
	for row := range r.rows.Len() {
		key, kinds := r.rows.Key(row), allRecords
		if r.saved == nil {
			kinds = r.kinds.getKinds(key).Load()
		}
		if kinds&pointRecords != 0 {
			r.addCandidate(refreshCandidate{row: row})
		}
		if kinds&^pointRecords == 0 || prefix != nil && bytes.HasPrefix(key, prefix) {
			continue
		}
		prefix = key[:encoding.GetPrefixLength(key)]
		if len(prefix) < len(key) && kinds&forwardSpanRecords != 0 {
			r.addCandidate(refreshCandidate{row: row, prefixLength: len(prefix)})
		}
		if len(prefix) < len(key) && kinds&reverseSpanRecords != 0 {
			r.addCandidate(refreshCandidate{row: row, prefixLength: len(prefix), isReverse: true})
		}
	}
}

func (r *recordScan) addCandidate(candidate refreshCandidate) {
	r.selectCandidate(candidate)
	if r.saved == nil || r.saved.mayContain(r.key.Bytes) {
		candidate.hash = rowcache.Hash(r.key.Bytes)
		r.cache.PrefetchBucket(candidate.hash)
		r.candidates = append(r.candidates, candidate)
	}
}

func (r *recordScan) selectCandidate(candidate refreshCandidate) {
	r.item = readwire.Item{Start: r.rows.Key(candidate.row)}
	if candidate.prefixLength > 0 {
		prefix := r.item.Start[:candidate.prefixLength]
		r.end = encoding.AppendKeyEnd(append(r.end[:0], prefix...))
		r.item = readwire.Item{Start: prefix, End: r.end}
	}
	r.key = rowcache.Key{Bytes: appendRecordKey(r.key.Bytes[:0], &r.item, candidate.isReverse), Hash: candidate.hash, FileID: r.file.ID}
}

func (r *recordScan) refreshRecord(candidate refreshCandidate, outcome rowcache.Outcome) {
	if outcome != rowcache.Outdated && (r.saved == nil || outcome != rowcache.MissWithSpace) {
		return
	}
	fields, body := record(r.record).split()
	var isValid bool
	if r.item.End == nil {
		r.record, isValid = appendPointRecord(r.record[:0], r.file.Index, &r.page, candidate.row, fields)
	} else {
		r.record, isValid = r.spanRecorder.appendRecord(r.record[:0], &r.item, candidate.isReverse, chooseEntryCount(body), fields)
	}
	if isValid {
		r.kinds.addItem(&r.item, candidate.isReverse)
		r.cache.Put(&r.key, r.record)
		r.file.CountCachedRecord()
	}
}

// chooseEntryCount returns the limit for the successor of outdated, which may be nil.
func chooseEntryCount(outdated segment.Excerpt) int {
	if outdated == nil {
		return shortSpanEntryCount
	}
	count, isComplete := outdated.CountEntries()
	if isComplete {
		return min(count+shortSpanEntryCount, segment.MaxExcerptEntryCount)
	}
	return count
}
