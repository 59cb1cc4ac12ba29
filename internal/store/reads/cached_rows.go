package reads

import (
	"encoding/binary"
	"math/rand/v2"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// A record of the row cache answers one item from one file:
//
//	point: nothing if the file lacks the key, or pointExists and the value
//	span:  the count of keys examined, the length of the data, and the encoded result
const pointExists = 1

// maxCachedProgramBytes bounds the program of a cached span, which is part of its key.
const maxCachedProgramBytes = 256

// One in deviceAdmissionInterval items that needed the device is cached.
const deviceAdmissionInterval = 8

// cachedRow is the row cache's record for an executor's current item.
type cachedRow struct {
	// key is empty if the item bypasses the cache.
	key, record []byte
	scratch     []byte
	// hashes belong to the current item and those after it, and are part of hashBuffer.
	hashes     []uint64
	hashBuffer [lookaheadCount]uint64
}

// computeRecordHash leaves the file out, so that it needs no view.
func (e *executor) computeRecordHash(item *readwire.Item) uint64 {
	if item.End == nil {
		return rowcache.Hash(e.evaluator.GetSkippedFields(), item.Start)
	}
	header := &e.request.header
	seed := uint64(header.SpanKeyLimit)<<32 | uint64(item.RowLimit)
	if header.Reverse {
		seed = ^seed
	}
	seed = rowcache.Hash(seed, header.Program[:min(len(header.Program), maxCachedProgramBytes)])
	return rowcache.Hash(rowcache.Hash(seed, item.End), item.Start)
}

// appendRecordKey appends nothing if item bypasses the cache, as it does if file is nil.
func (e *executor) appendRecordKey(key []byte, file *files.File, item *readwire.Item) []byte {
	header := &e.request.header
	if e.RowCache == nil || file == nil || item.End != nil && len(header.Program) > maxCachedProgramBytes {
		return key
	}
	key = varint.AppendBytes(varint.AppendBytes(binary.AppendUvarint(key, file.ID), item.Start), item.End)
	if item.End == nil {
		// The negated mask has a short encoding.
		return binary.AppendUvarint(key, -e.evaluator.GetSkippedFields())
	}
	key = varint.AppendBytes(varint.Append(key, uint64(item.RowLimit), uint64(header.SpanKeyLimit)), header.Program)
	if header.Reverse {
		return append(key, 0)
	}
	return key
}

// advanceHashes follows each move to the next item.
func (e *executor) advanceHashes() {
	c := &e.cached
	if len(c.hashes) > 1 {
		c.hashes = c.hashes[1:]
		return
	}
	c.hashes = append(c.hashBuffer[:0], e.computeRecordHash(&e.item))
	var item readwire.Item
	for items := e.request.items; len(c.hashes) < lookaheadCount && items.Next(&item); {
		c.hashes = append(c.hashes, e.computeRecordHash(&item))
	}
	if len(c.hashes) > 1 {
		e.RowCache.Prefetch(c.hashes)
	}
}

// lookUpRecord sets e.cached for the current item, and reports whether the cache has its record.
func (e *executor) lookUpRecord(file *files.File) (found bool) {
	c := &e.cached
	c.key, c.record = e.appendRecordKey(c.key[:0], file, &e.item), c.record[:0]
	if len(c.key) > 0 {
		c.record, found = e.RowCache.AppendValue(c.record, c.hashes[0], c.key)
	}
	return found
}

// hasRecord reports whether the cache has the record of a later item.
func (e *executor) hasRecord(file *files.File, item *readwire.Item) (found bool) {
	c := &e.cached
	c.scratch = e.appendRecordKey(c.scratch[:0], file, item)
	if len(c.scratch) > 0 {
		c.scratch, found = e.RowCache.AppendValue(c.scratch, e.computeRecordHash(item), c.scratch)
	}
	return found
}

// shouldStoreRecord reports whether the current item is worth caching. Most rows from the device are not
// read again, but a sample of them catches those that are, from more pages than the page cache holds.
func (e *executor) shouldStoreRecord() bool {
	if len(e.cached.key) == 0 || e.request.header.Bulk && e.RowCache.IsFull() {
		return false
	}
	return e.pages.isFromCache || rand.IntN(deviceAdmissionInterval) == 0
}

func (e *executor) storeRecord() { e.RowCache.Put(e.cached.hashes[0], e.cached.key, e.cached.record) }

// appendCachedSpan answers the current span from its record, unless that exceeds the budget.
func (e *executor) appendCachedSpan() bool {
	r := e.request
	record := varint.NewReader(e.cached.record)
	keyCount, dataLength := int(record.ReadUint32()), int(record.ReadUint32())
	if keyCount > r.budget.keyCount || dataLength > min(r.budget.hardBytes, r.budget.softBytes) {
		return false
	}
	if dataLength > 0 {
		r.budget.reserveBytes(dataLength)
	}
	r.budget.countKeys(keyCount)
	r.reply = append(r.reply, record.GetRest()...)
	e.scheduling.work += entryCost + dataLength/4
	e.statistics.rowCacheHitCount++
	return true
}

// storeSpan caches result, the encoded result of the current span, if no budget has affected it.
func (e *executor) storeSpan(result []byte) {
	w := &e.span
	if (!w.isStopped || w.isAtOwnLimit()) && w.failure == nil && !w.combiner.IsActive() && len(result) < rowcache.MaxRecordBytes && e.shouldStoreRecord() {
		e.cached.record = append(varint.Append(e.cached.record[:0], uint64(w.keyCount), uint64(len(w.data))), result...)
		e.storeRecord()
	}
}
