package reads

import (
	"encoding/binary"
	"math/rand/v2"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

const (
	// maxEndSuffixBytes bounds what the end of a cached span has after its prefix.
	maxEndSuffixBytes = 127
	// A full row cache admits one in deviceAdmissionInterval items that needed the device, since most are not read again.
	// A record of a cached page saves only CPU time, so fewer of those are admitted.
	deviceAdmissionInterval, cachedAdmissionInterval = 4, 32
	// recordOverheadBytes is about what the row cache adds to a key and its value.
	recordOverheadBytes = 9
)

// cachedRow is the row cache's record for an executor's current item.
type cachedRow struct {
	// key has no bytes if the item bypasses the cache.
	key     rowcache.Key
	outcome rowcache.Outcome
	record  []byte
	// value is the decoded value of a point.
	value   []byte
	scratch []byte
}

// The kinds of a record's key.
const (
	pointKeyKind = iota
	spanKeyKind
)

// appendCompactKey appends kind and key, with a varint for the index ID.
func appendCompactKey(buffer []byte, kind uint64, key []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(binary.BigEndian.Uint32(key))<<1|kind)
	return append(buffer, key[encoding.IndexIDLength:]...)
}

// appendRecordKey appends nothing if item bypasses the cache. The key of a span has its start, what its end has
// after their prefix, and one byte for the length of that and the direction.
func appendRecordKey(buffer []byte, item *readwire.Item, isReverse bool) []byte {
	switch {
	case !hasValidKeys(item):
		return buffer
	case item.End == nil:
		return appendCompactKey(buffer, pointKeyKind, item.Start)
	}
	prefix := disk.GetSharedPrefix(item.Start, item.End)
	endSuffix := item.End[len(prefix):]
	if prefix == nil || len(endSuffix) > maxEndSuffixBytes {
		return buffer
	}
	trailer := byte(len(endSuffix) << 1)
	if isReverse {
		trailer |= 1
	}
	return append(append(appendCompactKey(buffer, spanKeyKind, item.Start), endSuffix...), trailer)
}

// computeRecordHash needs no view, since a key's bytes do not name its file.
func (e *executor) computeRecordHash(item *readwire.Item) uint64 {
	e.cached.scratch = appendRecordKey(e.cached.scratch[:0], item, e.request.header.Reverse)
	return rowcache.Hash(e.cached.scratch)
}

// lookUpRecord sets e.cached for the current item, and reports whether the cache has its record from file, with the
// selected fields. If file is nil, the item bypasses the cache.
func (e *executor) lookUpRecord(file *files.File) (found bool) {
	c := &e.cached
	c.key.Bytes, c.record, c.outcome = c.key.Bytes[:0], c.record[:0], rowcache.Miss
	if e.RowCache != nil && file != nil {
		c.key = rowcache.Key{Bytes: appendRecordKey(c.key.Bytes, &e.item, e.request.header.Reverse), Hash: e.prepared[0].recordHash, FileID: file.ID}
	}
	if len(c.key.Bytes) > 0 {
		c.record, c.outcome = e.RowCache.AppendValue(c.record, &c.key, !e.request.header.Bulk)
	}
	return c.outcome == rowcache.Hit && record(c.record).hasFields(e.getSelectedFields())
}

// hasRecord reports whether the cache has a record that answers a later item.
func (e *executor) hasRecord(file *files.File, item *readwire.Item) bool {
	if e.RowCache == nil {
		return false
	}
	c := &e.cached
	hash := e.computeRecordHash(item)
	key := rowcache.Key{Bytes: c.scratch, Hash: hash, FileID: file.ID}
	var outcome rowcache.Outcome
	c.scratch, outcome = e.RowCache.AppendValue(c.scratch, &key, false)
	found := record(c.scratch[len(key.Bytes):])
	if isUsable := outcome == rowcache.Hit && found.hasFields(e.getSelectedFields()); !isUsable || item.End == nil {
		return isUsable
	}
	_, excerpt := found.split()
	entryCount, isComplete := segment.Excerpt(excerpt).CountEntries()
	return isComplete || item.RowLimit > 0 && item.RowLimit < entryCount
}

// offerRecord follows a miss of the current item, and caches the result of appendRecord if that is worth its memory.
// appendRecord returns false if the item can have no record.
func (e *executor) offerRecord(file *files.File, appendRecord func(buffer []byte) ([]byte, bool)) {
	c := &e.cached
	if len(c.key.Bytes) == 0 {
		return
	}
	isAdmitted := e.shouldAdmitRecord()
	isSampled := e.pages.hasNewDevicePage && c.key.Hash <= e.balancer.rowGhosts.maxSampledHash
	recordBytes := typicalRecordBytes
	if isAdmitted || isSampled {
		var isValid bool
		if c.record, isValid = appendRecord(c.record[:0]); !isValid {
			return
		}
		recordBytes = len(c.key.Bytes) + len(c.record) + recordOverheadBytes
	}
	if isAdmitted {
		e.recordKinds.addItem(&e.item, e.request.header.Reverse)
		e.RowCache.Put(&c.key, c.record)
		file.CountCachedRecord()
	}
	if isSampled && isAdmitted {
		// The row cache takes the record's later hits, so a ghost entry would make more memory for rows look useless.
		e.balancer.rowGhosts.recordAccess(c.key.Hash, 0)
	} else if isSampled {
		e.balancer.rowGhosts.recordAccess(c.key.Hash, recordBytes)
	}
	if !e.request.header.Bulk {
		e.statistics.missedRecordBytes += recordBytes
	}
}

func (e *executor) shouldAdmitRecord() bool {
	switch {
	case e.cached.outcome != rowcache.Miss:
		return true
	case e.request.header.Bulk:
		return false
	case e.pages.isFromCache:
		return rand.IntN(cachedAdmissionInterval) == 0
	}
	return rand.IntN(deviceAdmissionInterval) == 0
}
