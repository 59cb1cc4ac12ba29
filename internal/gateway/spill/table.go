package spill

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
)

const (
	hashBytes = 4
	// A bucket has minBucketRecordCount records on average, or more, up to maxBucketBytes, if their offsets exceed memory.
	minBucketRecordCount, maxBucketBytes = 4, pageBytes
)

var hashSeed = maphash.MakeSeed()

// Table is a hash table that is built once, by sorting its records by their hashes. A probe that memory cannot answer
// usually reads the file once.
type Table struct {
	sorter                   Sorter
	sortKey                  []byte
	recordCount, recordBytes int
	records                  growingLog
	// bucketStarts has the offset of each bucket in records, and then the end of the last.
	bucketStarts integerArray
	bucketCount  int
}

// NewTable returns an empty table. buildMemory is used only until Finish returns.
func NewTable(file *File, memory, buildMemory Memory) *Table {
	empty := growingLog{log: log{file: file}, memory: memory}
	return &Table{sorter: NewSorter(file, buildMemory), records: empty, bucketStarts: integerArray{growingLog: empty}}
}

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

func (t *Table) getBucket(hash uint32) int { return int(uint64(hash) * uint64(t.bucketCount) >> 32) }

// Add copies a record into the table. It precedes Finish.
func (t *Table) Add(key, value []byte) error {
	t.recordCount++
	t.recordBytes += len(key) + len(value)
	t.sortKey = append(binary.BigEndian.AppendUint32(t.sortKey[:0], hashKey(key)), key...)
	return t.sorter.Add(t.sortKey, value)
}

// Finish makes the table readable.
func (t *Table) Finish() error {
	defer t.sorter.Close()
	// The table gets the memory of the sorter.
	if err := t.sorter.evict(); err != nil {
		return err
	}
	t.bucketCount = 1 + min(t.recordCount/minBucketRecordCount, max(t.recordBytes/maxBucketBytes, t.records.memory.GetLimitBytes()/8/integerBytes))
	if err := t.bucketStarts.reserveCapacity((t.bucketCount + 1) * integerBytes); err != nil {
		return err
	}
	for {
		key, value, hasRecord, err := t.sorter.Next()
		bucket := t.bucketCount
		if hasRecord {
			bucket = t.getBucket(binary.BigEndian.Uint32(key))
		}
		for err == nil && t.bucketStarts.getLength() <= bucket {
			err = t.bucketStarts.appendInteger(t.records.sizeBytes)
		}
		if !hasRecord || err != nil {
			return err
		}
		if err := t.records.appendRecord(key[hashBytes:], value); err != nil {
			return err
		}
	}
}

// Share returns a view of the finished table for another goroutine. It needs no Close.
func (t *Table) Share() *Table {
	return &Table{records: t.records, bucketStarts: integerArray{growingLog: t.bucketStarts.growingLog}, bucketCount: t.bucketCount}
}

// Close releases the memory and the pages of the table.
func (t *Table) Close() {
	t.sorter.Close()
	t.records.close()
	t.bucketStarts.close()
}

// TableCursor iterates over the values of one key, in the order in which they were added.
type TableCursor struct {
	reader reader
	key    []byte
}

// NewTableCursor returns a cursor whose buffer memory pays for.
func NewTableCursor(memory Memory) TableCursor { return TableCursor{reader: reader{memory: memory}} }

// Find starts the values of key, whose bytes must not change until the last of them.
func (c *TableCursor) Find(t *Table, key []byte) error {
	bounds, err := t.bucketStarts.readPair(t.getBucket(hashKey(key)))
	c.reader.seek(&t.records.log, bounds[0], bounds[1])
	c.key, c.reader.blockBytes = key, cap(t.records.tail)
	return err
}

// Next returns the next value, which is valid until the next call.
func (c *TableCursor) Next() (value []byte, hasValue bool, err error) {
	for {
		if hasValue, err = c.reader.advance(); !hasValue || bytes.Equal(c.reader.key, c.key) {
			return c.reader.value, hasValue, err
		}
	}
}

// Close releases the buffer. The cursor remains usable.
func (c *TableCursor) Close() { c.reader.close() }
