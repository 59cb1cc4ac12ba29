package sortedrun

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A block is an encoding byte and a sequence of entries, in any order. An entry is a header byte, a
// varint for each flag that asks for one, the key after the prefix that it shares with the previous
// key, and the value.
const (
	// Encoding 1 was an earlier layout.
	blockPlain = 2
	blockS2    = 3

	// maxSharedLength is also the mask of that length in the header.
	maxSharedLength = 0x0f
	flagKeyLength   = 0x10
	flagValueLength = 0x20
	flagNextLine    = 0x40
	flagLineDelta   = 0x80
	maxHeaderBytes  = 1 + 3*binary.MaxVarintLen32

	maxBlockBytes = 64 << 10
	// Short strings are copied as one word of copyWordBytes, which saves a call.
	copyWordBytes = 16
)

type copyWord = [copyWordBytes]byte

var errMalformedBlock = errors.New("sorted run has a malformed block")

// entryEncoder describes the previous entry of a block. The zero value starts one.
type entryEncoder struct {
	// head has the start of the key, and arbitrary bytes after its end.
	head                         [2]uint64
	keyLength, valueLength, line uint32
}

// getMaxEncodedBytes returns how many bytes encodeEntry may overwrite.
func getMaxEncodedBytes(key, value []byte) int {
	return maxHeaderBytes + len(key) + len(value) + copyWordBytes
}

// encodeEntry writes an entry to the start of output, and returns its length.
func (e *entryEncoder) encodeEntry(output, key, value []byte, line uint32) int {
	if cap(key) < copyWordBytes {
		key = append(make([]byte, 0, copyWordBytes), key...)
	}
	first, second := binary.LittleEndian.Uint64(key[:8]), binary.LittleEndian.Uint64(key[8:16])
	sharedBits := bits.TrailingZeros64(first ^ e.head[0])
	sharedBits += bits.TrailingZeros64(second^e.head[1]) & -(sharedBits >> 6)
	sharedLength := min(sharedBits>>3, len(key), int(e.keyLength), maxSharedLength)
	e.head[0], e.head[1] = first, second

	header, length := byte(sharedLength), 1
	if uint32(len(key)) != e.keyLength {
		header |= flagKeyLength
		length += binary.PutUvarint(output[length:], uint64(len(key)))
		e.keyLength = uint32(len(key))
	}
	if uint32(len(value)) != e.valueLength {
		header |= flagValueLength
		length += binary.PutUvarint(output[length:], uint64(len(value)))
		e.valueLength = uint32(len(value))
	}
	if delta := line - e.line; delta <= 1 {
		header |= byte(delta) * flagNextLine
	} else {
		header |= flagLineDelta
		length += binary.PutUvarint(output[length:], uint64(delta))
	}
	e.line = line
	output[0] = header
	length += copyPadded(output[length:], key[sharedLength:])
	return length + copyPadded(output[length:], value)
}

// copyPadded is copy for a destination with copyWordBytes that may be overwritten.
func copyPadded(destination, source []byte) int {
	if len(source) <= copyWordBytes && cap(source) >= copyWordBytes {
		word := *(*copyWord)(source[:copyWordBytes])
		*(*copyWord)(destination) = word
		return len(source)
	}
	return copy(destination, source)
}

// blockCompressor finishes the blocks of one index.
type blockCompressor struct {
	// skipCount is the number of blocks that stay plain because the last attempt saved too little.
	skipCount  int
	compressed []byte
}

// appendBlock appends the block of some encoded entries.
func (c *blockCompressor) appendBlock(buffer, entries []byte) []byte {
	// S2 costs about a tenth as much CPU per byte as the network.
	const minSavingDivisor, skipInterval = 10, 16
	if c.skipCount > 0 {
		c.skipCount--
		return append(append(buffer, blockPlain), entries...)
	}
	c.compressed = s2.Encode(c.compressed[:cap(c.compressed)], entries)
	if len(c.compressed) > len(entries)-len(entries)/minSavingDivisor {
		c.skipCount = skipInterval
	}
	return append(append(buffer, blockS2), c.compressed...)
}

// addBlock appends the entries of a block.
func (l *recordList) addBlock(block []byte) (err error) {
	switch {
	case len(block) > 0 && block[0] == blockPlain:
		return l.addEntries(block[1:])
	case len(block) > 0 && block[0] == blockS2:
		l.decompressed, err = s2.Decode(l.decompressed[:cap(l.decompressed)], block[1:])
		if err != nil {
			return err
		}
		return l.addEntries(l.decompressed)
	}
	return fmt.Errorf("sorted run has a block with the unsupported encoding %x", block[:min(len(block), 1)])
}

func (l *recordList) addEntries(input []byte) error {
	var keyLength, valueLength, previousKeyStart int
	var line uint32
	records, items := l.records, l.items
	for position := 0; position < len(input); {
		header, previousKeyLength := input[position], keyLength
		position++
		if header&flagKeyLength != 0 {
			keyLength, position = readVarint(input, position)
		}
		if header&flagValueLength != 0 {
			valueLength, position = readVarint(input, position)
		}
		lineDelta := int(header & flagNextLine / flagNextLine)
		if header&flagLineDelta != 0 {
			lineDelta, position = readVarint(input, position)
		}
		line += uint32(lineDelta)
		sharedLength := int(header & maxSharedLength)
		inputEnd := position + keyLength - sharedLength + valueLength
		if inputEnd > len(input) || sharedLength > min(keyLength, previousKeyLength) || keyLength > math.MaxUint16 {
			return errMalformedBlock
		}
		start := len(records)
		keyStart := start + recordHeaderBytes
		end := keyStart + keyLength + valueLength
		// Copies and the sort access whole words, which may end after a record.
		records = slices.Grow(records, end+copyWordBytes-start)[:end+copyWordBytes]
		binary.LittleEndian.PutUint64(records[start:], uint64(keyLength)|uint64(valueLength)<<16)
		shared := *(*copyWord)(records[previousKeyStart:])
		*(*copyWord)(records[keyStart:]) = shared
		copyPadded(records[keyStart+sharedLength:], input[position:inputEnd])
		items = append(items, item{Offset: uint32(start), Tag: line})
		records = records[:end]
		previousKeyStart, position = keyStart, inputEnd
	}
	l.records, l.items = records, items
	return nil
}

// readVarint reads 32 bits. If input ends early, next is beyond it.
func readVarint(input []byte, position int) (value, next int) {
	var result uint32
	for shift := 0; position < len(input); shift += 7 {
		result |= uint32(input[position]&0x7f) << (shift & 31)
		if input[position] < 0x80 {
			break
		}
		position++
	}
	return int(result), position + 1
}

// BlockReader decodes blocks. The zero value has no entries.
type BlockReader struct {
	// Entry is the current entry. It is valid until the next call of Reset.
	Entry
	list      recordList
	nextIndex int
}

// Reset positions r before the first entry of block.
func (r *BlockReader) Reset(block []byte) error {
	r.list.clear()
	r.nextIndex = 0
	return r.list.addBlock(block)
}

// Next moves to the next entry, and reports whether there is one.
func (r *BlockReader) Next() bool {
	if r.nextIndex == len(r.list.items) {
		return false
	}
	r.list.loadEntry(&r.list.items[r.nextIndex], &r.Entry)
	r.nextIndex++
	return true
}
