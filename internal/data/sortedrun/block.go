package sortedrun

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// A block is its format version, and then four sections, each after its length, compressed together with S2:
//
//   - for each entry, the lengths of the key's shared prefix, of the rest of the key, and of the value
//   - the rest of each key
//   - the values
//   - the difference of each entry's line from the previous one, or nothing if all lines are 0
const (
	blockFormatVersion = 1
	maxBlockBytes      = 256 << 10
)

// BlockWriter encodes entries, which should be sorted. The zero value is an empty block.
type BlockWriter struct {
	lengths, keys, values, lines []byte
	body, compressed, lastKey    []byte
	lastLine                     uint32
	hasLines                     bool
	entryCount                   int
}

// Add appends an entry to the block.
func (w *BlockWriter) Add(entry Entry) {
	sharedLength := countCommonBytes(w.lastKey, entry.Key)
	suffix := entry.Key[sharedLength:]
	w.lengths = binary.AppendUvarint(w.lengths, uint64(sharedLength))
	w.lengths = binary.AppendUvarint(w.lengths, uint64(len(suffix)))
	w.lengths = binary.AppendUvarint(w.lengths, uint64(len(entry.Value)))
	w.keys = append(w.keys, suffix...)
	w.values = append(w.values, entry.Value...)
	w.lines = binary.AppendVarint(w.lines, int64(entry.Line)-int64(w.lastLine))
	w.lastKey, w.lastLine = append(w.lastKey[:0], entry.Key...), entry.Line
	w.hasLines = w.hasLines || entry.Line != 0
	w.entryCount++
}

// Len returns the number of entries in the block.
func (w *BlockWriter) Len() int { return w.entryCount }

// IsFull reports whether the block should be finished.
func (w *BlockWriter) IsFull() bool { return len(w.lengths)+len(w.keys)+len(w.values) >= maxBlockBytes }

// Finish returns the block, and starts an empty one.
func (w *BlockWriter) Finish() []byte {
	if !w.hasLines {
		w.lines = w.lines[:0]
	}
	body := w.body[:0]
	for _, section := range [...][]byte{w.lengths, w.keys, w.values, w.lines} {
		body = varint.AppendBytes(body, section)
	}
	*w = BlockWriter{
		lengths: w.lengths[:0], keys: w.keys[:0], values: w.values[:0], lines: w.lines[:0],
		body: body, compressed: w.compressed, lastKey: w.lastKey[:0],
	}
	w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], body)
	return append([]byte{blockFormatVersion}, w.compressed...)
}

// BlockReader decodes blocks. The zero value has no entries.
type BlockReader struct {
	// Entry is the current entry. It is valid until the next call.
	Entry
	lengths, keys, values, lines varint.Reader
	body                         []byte
}

// Reset positions r before the first entry of block.
func (r *BlockReader) Reset(block []byte) (err error) {
	if len(block) == 0 || block[0] != blockFormatVersion {
		return fmt.Errorf("sorted run has a block with the unsupported header %x", block[:min(len(block), 1)])
	}
	r.body, err = s2.Decode(r.body[:cap(r.body)], block[1:])
	sections := varint.NewReader(r.body)
	for _, section := range [...]*varint.Reader{&r.lengths, &r.keys, &r.values, &r.lines} {
		*section = varint.NewReader(sections.ReadBytes())
	}
	r.Entry = Entry{Key: r.Key[:0]}
	return errors.Join(err, sections.Err())
}

// Next moves to the next entry, and reports whether there is one. After the last, the caller checks Err.
func (r *BlockReader) Next() bool {
	if r.lengths.Len() == 0 {
		return false
	}
	sharedLength := r.lengths.ReadAtMost(uint64(len(r.Key)))
	r.Key = append(r.Key[:sharedLength], r.keys.ReadFixed(r.lengths.ReadUint64())...)
	r.Value = r.values.ReadFixed(r.lengths.ReadUint64())
	if r.lines.Len() > 0 {
		zigzag := r.lines.ReadUint64()
		r.Line += uint32(zigzag>>1) ^ -uint32(zigzag&1)
	}
	return true
}

// Err reports whether the block was malformed.
func (r *BlockReader) Err() error {
	return errors.Join(r.lengths.Err(), r.keys.Err(), r.values.Err(), r.lines.Err())
}
