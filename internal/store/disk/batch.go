package disk

import "github.com/cockroachdb/pebble/v2"

// retainBuffer lets the pool of batches keep the buffers of a bulk load.
var retainBuffer = pebble.WithMaxRetainedSizeBytes(16 << 20)

// Batch collects writes that commit atomically. It is reusable, and not safe for concurrent use.
//
// Pebble's batch methods fail only for indexed batches, which this type does not use. It writes no SingleDelete:
// a compaction panics if it meets a damaged block while it elides one.
type Batch struct {
	db       *DB
	batch    *pebble.Batch
	key, end []byte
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
}

// DeleteRecord removes an unversioned record.
func (b *Batch) DeleteRecord(space Space, name []byte) {
	b.key = space.appendRecordKey(b.key[:0], name)
	_ = b.get().Delete(b.key, nil)
}

// DeleteRecords removes the records with names in [start, end).
func (b *Batch) DeleteRecords(space Space, start, end []byte) {
	b.key, b.end = space.appendRecordKey(b.key[:0], start), space.appendRecordKey(b.end[:0], end)
	_ = b.get().DeleteRange(b.key, b.end, nil)
}

// PutVersion sets one version of key to the concatenation of header and value.
func (b *Batch) PutVersion(space Space, key []byte, timestamp uint64, header, value []byte) {
	b.key = space.appendVersionKey(b.key[:0], key, timestamp)
	operation := b.get().SetDeferred(len(b.key), len(header)+len(value))
	copy(operation.Key, b.key)
	copy(operation.Value[copy(operation.Value, header):], value)
	_ = operation.Finish()
}

// DeleteVersion removes one version of key, whose value has valueBytes. The size lets Pebble
// schedule the compaction that reclaims it.
func (b *Batch) DeleteVersion(space Space, key []byte, timestamp uint64, valueBytes int) {
	b.key = space.appendVersionKey(b.key[:0], key, timestamp)
	_ = b.get().DeleteSized(b.key, uint32(valueBytes), nil)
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
	b.batch = nil
	b.db.recordWrite(batch.Len())
	if err := batch.Commit(pebble.NoSync); err != nil {
		return b.db.Fail(err)
	}
	return b.db.check(batch.Close())
}
