package disk

import (
	"github.com/cockroachdb/pebble/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// retainBuffer lets the pool of batches keep the buffers of a bulk load.
var retainBuffer = pebble.WithMaxRetainedSizeBytes(2 << 20)

// Batch collects writes that commit atomically. It is reusable, and not safe for concurrent use.
//
// Pebble's batch methods fail only for indexed batches, which this type does not use. It writes no SingleDelete:
// a compaction panics if it meets a damaged block while it elides one.
type Batch struct {
	db       *DB
	batch    *pebble.Batch
	key, end []byte
	// wasOversized reports that the last commit did not fit a memtable.
	wasOversized bool
	// The last puts have added spanBytes to span.
	span      writeSpan
	spanBytes int
}

// NewBatch returns an empty batch.
func (db *DB) NewBatch() *Batch { return &Batch{db: db} }

func (b *Batch) get() *pebble.Batch {
	if b.batch == nil {
		b.batch = b.db.pebble.NewBatch(retainBuffer)
	}
	return b.batch
}

// IsEmpty reports whether the batch has no write.
func (b *Batch) IsEmpty() bool { return b.batch == nil }

// PutRecord sets an unversioned record.
func (b *Batch) PutRecord(space Space, name, value []byte) {
	b.key = space.appendRecordKey(b.key[:0], name)
	_ = b.get().Set(b.key, value, nil)
	b.countSpanBytes(writeSpan{Space: space}, len(value))
}

// DeleteRecord removes an unversioned record.
func (b *Batch) DeleteRecord(space Space, name []byte) {
	b.key = space.appendRecordKey(b.key[:0], name)
	_ = b.get().Delete(b.key, nil)
}

// PutWideRecord is PutRecord for the concatenation of header and value, which may be wide.
func (b *Batch) PutWideRecord(space Space, name, header, value []byte) {
	b.key = space.appendRecordKey(b.key[:0], name)
	b.putValue(header, value)
	b.countSpanBytes(writeSpan{Space: space}, len(value))
}

// DeleteWideRecord removes a record of PutWideRecord, whose value has valueBytes.
func (b *Batch) DeleteWideRecord(space Space, name []byte, valueBytes int) {
	b.DeleteRecord(space, name)
	b.deleteChunks(valueBytes)
}

// DeleteRecords removes the records with names in [start, end).
func (b *Batch) DeleteRecords(space Space, start, end []byte) {
	b.key, b.end = space.appendRecordKey(b.key[:0], start), space.appendRecordKey(b.end[:0], end)
	_ = b.get().DeleteRange(b.key, b.end, nil)
}

// PutVersion sets one version of key to the concatenation of header and value.
func (b *Batch) PutVersion(space Space, key []byte, timestamp uint64, header, value []byte) {
	b.key = space.appendVersionKey(b.key[:0], key, timestamp)
	b.putValue(header, value)
	b.countSpanBytes(writeSpan{space, encoding.GetIndexID(key)}, len(b.key)+len(value))
}

func (b *Batch) putValue(header, value []byte) {
	if b.db.isChunked(len(header) + len(value)) {
		b.putChunks(header, value)
	} else {
		b.set(header, value)
	}
}

// set stores the concatenation of header and value under b.key.
func (b *Batch) set(header, value []byte) {
	operation := b.get().SetDeferred(len(b.key), len(header)+len(value))
	copy(operation.Key, b.key)
	copy(operation.Value[copy(operation.Value, header):], value)
	_ = operation.Finish()
}

// DeleteVersion removes one version of key, whose header and value have valueBytes. The size names its chunks, and
// lets Pebble schedule the compaction that reclaims it.
func (b *Batch) DeleteVersion(space Space, key []byte, timestamp uint64, valueBytes int) {
	b.key = space.appendVersionKey(b.key[:0], key, timestamp)
	_ = b.get().DeleteSized(b.key, uint32(valueBytes), nil)
	b.deleteChunks(valueBytes)
}

// DeleteVersions removes all versions of the keys in [start, end). A nil end is the end of space.
func (b *Batch) DeleteVersions(space Space, start, end []byte) {
	b.key, b.end = space.appendBound(b.key[:0], start), space.appendEnd(b.end[:0], end)
	_ = b.get().DeleteRange(b.key, b.end, nil)
}

// DeleteVersionsThrough removes all versions of the keys in [first, last]. No version has timestamp 0.
func (b *Batch) DeleteVersionsThrough(space Space, first, last []byte) {
	b.key, b.end = space.appendBound(b.key[:0], first), space.appendVersionKey(b.end[:0], last, 0)
	_ = b.get().DeleteRange(b.key, b.end, nil)
}

// DeleteVersionsUpTo removes the versions of key at or below timestamp.
func (b *Batch) DeleteVersionsUpTo(space Space, key []byte, timestamp uint64) {
	b.key, b.end = space.appendVersionKey(b.key[:0], key, timestamp), space.appendVersionKey(b.end[:0], key, 0)
	_ = b.get().DeleteRange(b.key, b.end, nil)
}

// Commit makes the writes visible to new cursors, without making them durable, and empties the batch.
func (b *Batch) Commit() error {
	batch := b.get()
	b.batch, b.spanBytes = nil, 0
	b.db.recordWrite(batch.Len())
	b.wasOversized = uint64(batch.Len()) >= b.db.options.MemTableSize/2
	if err := batch.Commit(pebble.NoSync); err != nil {
		return b.db.Fail(err)
	}
	return b.db.check(batch.Close())
}

// FlushIfOversized waits until the last commit is in a table, if it did not fit a memtable. Until then Pebble keeps
// it in the heap, and so does each cursor that is opened meanwhile.
func (b *Batch) FlushIfOversized() error {
	if !b.wasOversized {
		return nil
	}
	b.wasOversized = false
	b.db.stallCount.Add(1)
	defer b.db.stallCount.Add(-1)
	return b.db.Flush()
}
