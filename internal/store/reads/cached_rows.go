package reads

import (
	"encoding/binary"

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

// cachedRow is the row cache's record for an executor's current item.
type cachedRow struct {
	// key is empty if the item bypasses the cache.
	key, record []byte
	// hashes belong to the current item and those after it, and are part of hashBuffer.
	hashes     []uint64
	hashBuffer [rowcache.MaxPrefetchCount]uint64
}

// advanceHashes follows each move to the next item.
func (e *executor) advanceHashes() {
	c, header := &e.cached, &e.request.header
	if len(c.hashes) > 1 {
		c.hashes = c.hashes[1:]
		return
	}
	// The hash leaves the file out, so that it can be computed without a view.
	pointSeed := e.evaluator.GetSkippedFields()
	spanSeed := rowcache.Hash(uint64(header.SpanKeyLimit), header.Program)
	if header.Reverse {
		spanSeed = ^spanSeed
	}
	c.hashes = c.hashBuffer[:0]
	item, items := e.item, e.request.items
	for hasItem := true; hasItem; hasItem = len(c.hashes) < rowcache.MaxPrefetchCount && items.Next(&item) {
		seed := pointSeed
		if item.End != nil {
			seed = rowcache.Hash(spanSeed+uint64(item.RowLimit), item.End)
		}
		c.hashes = append(c.hashes, rowcache.Hash(seed, item.Start))
	}
	if len(c.hashes) > 1 {
		e.RowCache.Prefetch(c.hashes)
	}
}

// lookUpRecord sets e.cached for the current item, and reports whether the cache has its record. A nil file bypasses the cache.
func (e *executor) lookUpRecord(file *files.File) (found bool) {
	c, header := &e.cached, &e.request.header
	c.key, c.record = c.key[:0], c.record[:0]
	if e.RowCache == nil || file == nil || e.item.End != nil && len(header.Program) > maxCachedProgramBytes {
		return false
	}
	c.key = varint.AppendBytes(varint.AppendBytes(binary.AppendUvarint(c.key, file.ID), e.item.Start), e.item.End)
	if e.item.End == nil {
		// The negated mask has a short encoding.
		c.key = binary.AppendUvarint(c.key, -e.evaluator.GetSkippedFields())
	} else {
		c.key = varint.AppendBytes(varint.Append(c.key, uint64(e.item.RowLimit), uint64(header.SpanKeyLimit)), header.Program)
		if header.Reverse {
			c.key = append(c.key, 0)
		}
	}
	c.record, found = e.RowCache.AppendValue(c.record, c.hashes[0], c.key)
	return found
}

// shouldStoreRecord reports whether the current item is worth caching. Only a page that was already
// cached shows that its rows may be read again, and bulk requests displace nothing.
func (e *executor) shouldStoreRecord() bool {
	return len(e.cached.key) > 0 && e.pages.isFromCache && (!e.request.header.Bulk || !e.RowCache.IsFull())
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
