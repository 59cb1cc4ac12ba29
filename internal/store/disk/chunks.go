package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble never divides a value, so a wide one makes a block as large, and each cursor and compaction holds a block of
// every level. A wide value is therefore stored as an empty value, followed by keys that extend its own:
//
//	chunk: record or version key | chunk number | chunkMarker
//
// Chunk 0 holds the length of the value, and the others its bytes (journal/decisions/wide-rows.md).
const (
	// MaxUnchunkedBytes is the size of the largest value that is not wide.
	MaxUnchunkedBytes = 128 << 10
	chunkBytes        = 32 << 10
	// chunkMarker differs from the last byte of a record key and of a version key.
	chunkMarker       = 1
	chunkTrailerBytes = 2 + 1
	// endChunkNumber is above the number of every chunk.
	endChunkNumber = math.MaxUint16
)

// EnableChunks stores later wide values in chunks, which builds before cluster version 4 cannot read.
func (db *DB) EnableChunks() { db.usesChunks.Store(true) }

func (db *DB) isChunked(valueBytes int) bool {
	return valueBytes > MaxUnchunkedBytes && db.usesChunks.Load()
}

func isChunkKey(key []byte) bool { return len(key) > 0 && key[len(key)-1] == chunkMarker }

func appendChunkTrailer(key []byte, number int) []byte {
	return append(binary.BigEndian.AppendUint16(key, uint16(number)), chunkMarker)
}

// cutChunkTrailer returns the key or suffix that a chunk extends, and its number. For any other it returns key and -1.
func cutChunkTrailer(key []byte) (head []byte, number int) {
	if !isChunkKey(key) {
		return key, -1
	}
	head = key[:len(key)-chunkTrailerBytes]
	return head, int(binary.BigEndian.Uint16(key[len(head):]))
}

func compareChunkSuffixes(a, b []byte) int {
	headA, numberA := cutChunkTrailer(a)
	headB, numberB := cutChunkTrailer(b)
	return cmp.Or(compareSuffixes(headA, headB), cmp.Compare(numberA, numberB))
}

// putChunks sets b.key to the concatenation of header and value.
func (b *Batch) putChunks(header, value []byte) {
	keyBytes, valueBytes := len(b.key), len(header)+len(value)
	b.Reserve(valueBytes + valueBytes/chunkBytes*keyBytes)
	b.set(nil, nil)
	b.key = appendChunkTrailer(b.key, 0)
	b.set(nil, binary.BigEndian.AppendUint32(nil, uint32(valueBytes)))
	for number := 1; len(header)+len(value) > 0; number++ {
		headerPart := header[:min(len(header), chunkBytes)]
		valuePart := value[:min(len(value), chunkBytes-len(headerPart))]
		b.key = appendChunkTrailer(b.key[:keyBytes], number)
		b.set(headerPart, valuePart)
		header, value = header[len(headerPart):], value[len(valuePart):]
	}
}

// Reserve precedes writes of about byteCount. Pebble would double the batch until they fit, and so allocate up to four times that.
func (b *Batch) Reserve(byteCount int) {
	const overheadDivisor = 64
	if encoded := b.get().Repr(); cap(encoded)-len(encoded) < byteCount {
		_ = b.batch.SetRepr(slices.Grow(encoded, byteCount+byteCount/overheadDivisor))
	}
}

// deleteChunks removes the chunks of b.key, if a value of valueBytes has any.
func (b *Batch) deleteChunks(valueBytes int) {
	if !b.db.isChunked(valueBytes) {
		return
	}
	keyBytes := len(b.key)
	b.key = appendChunkTrailer(b.key, 0)
	_ = b.get().Delete(b.key, nil)
	for offset := 0; offset < valueBytes; offset += chunkBytes {
		b.key = appendChunkTrailer(b.key[:keyBytes], 1+offset/chunkBytes)
		_ = b.get().DeleteSized(b.key, uint32(min(valueBytes-offset, chunkBytes)), nil)
	}
}

// skipChunksForward moves from a chunk to the next key that is none.
func (c *Cursor) skipChunksForward() (isValid bool) {
	for isValid = true; isValid && isChunkKey(c.iterator.Key()); {
		if c.setChunkTarget(endChunkNumber); c.isInPrefix {
			isValid = c.iterator.SeekPrefixGE(c.chunkTarget)
		} else {
			isValid = c.iterator.SeekGE(c.chunkTarget)
		}
	}
	c.hasSkippedChunks = true
	return isValid
}

// skipChunksBackward moves from a chunk to the previous key that is none.
func (c *Cursor) skipChunksBackward() (isValid bool) {
	for isValid = true; isValid && isChunkKey(c.iterator.Key()); {
		c.setChunkTarget(0)
		isValid = c.iterator.SeekLT(c.chunkTarget)
	}
	return isValid
}

// setChunkTarget names a chunk of the key under the iterator.
func (c *Cursor) setChunkTarget(number int) {
	head, _ := cutChunkTrailer(c.iterator.Key())
	c.chunkTarget = appendChunkTrailer(append(c.chunkTarget[:0], head...), number)
}

// readChunks returns up to maxBytes of the value under the iterator, which is stored as an empty one. The iterator does not move.
func (c *Cursor) readChunks(maxBytes int) []byte {
	chunks, err := c.iterator.Clone(pebble.CloneOptions{})
	if err != nil {
		c.setError(err)
		return nil
	}
	value, err := c.joinChunks(chunks, maxBytes)
	c.setError(cmp.Or(chunks.Close(), err))
	if c.err != nil {
		return nil
	}
	return value
}

func (c *Cursor) joinChunks(chunks *pebble.Iterator, maxBytes int) ([]byte, error) {
	c.setChunkTarget(0)
	if !chunks.SeekPrefixGE(c.chunkTarget) || !bytes.Equal(chunks.Key(), c.chunkTarget) {
		return []byte{}, nil
	}
	valueBytes := min(int(binary.BigEndian.Uint32(chunks.Value())), maxBytes)
	if c.AdmitValue != nil {
		if c.err = c.AdmitValue(valueBytes); c.err != nil {
			return nil, c.err
		}
	}
	c.joined = slices.Grow(c.joined[:0], valueBytes)
	for number := 1; len(c.joined) < valueBytes; number++ {
		if c.setChunkTarget(number); !chunks.Next() || !bytes.Equal(chunks.Key(), c.chunkTarget) {
			return nil, errors.Join(pebble.ErrCorruption, fmt.Errorf("chunk %d of a value of %d bytes is missing", number, valueBytes))
		}
		c.joined = append(c.joined, chunks.Value()...)
	}
	return c.joined, nil
}

// HasSkippedChunks reports whether a forward move since Open has passed the chunks of some key.
func (c *Cursor) HasSkippedChunks() bool { return c.hasSkippedChunks }

// MeasureChunks returns a size with which DeleteVersion removes all chunks of a version, or 0 if it has none.
// A version that has replaced a longer value, at the same timestamp, keeps the surplus chunks of that.
func (c *Cursor) MeasureChunks(space Space, key []byte, timestamp uint64) int {
	c.lower = appendChunkTrailer(space.appendVersionKey(c.lower[:0], key, timestamp), 0)
	c.upper = appendChunkTrailer(space.appendVersionKey(c.upper[:0], key, timestamp), endChunkNumber)
	c.setBounds()
	if !c.check(c.iterator.Last()) {
		return 0
	}
	_, number := cutChunkTrailer(c.iterator.Key())
	return number * chunkBytes
}
