package segment

import (
	"encoding/binary"
	"math/bits"
)

// goldenRatio is the multiplier of Fibonacci hashing.
const goldenRatio = 0x9e3779b97f4a7c15

func getByteCount(bitCount int) int     { return (bitCount + 7) >> 3 }
func getUvarintLength(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }
func getMask(width uint) uint64         { return 1<<width - 1 }
func encodeZigzag(value int64) uint64   { return uint64(value<<1 ^ value>>63) }
func decodeZigzag(encoded uint64) int64 { return int64(encoded>>1) ^ -int64(encoded&1) }

func getCommonPrefixLength(a, b []byte) (length int) {
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

func appendZeros(buffer []byte, count int) []byte { return append(buffer, make([]byte, count)...) }

// bitWriter appends bit fields to buffer, least significant bit first.
type bitWriter struct {
	buffer       []byte
	pending      uint64
	pendingWidth uint
}

// writeBits appends value, which must be below 2^width.
func (w *bitWriter) writeBits(value uint64, width uint) {
	w.pending |= value << (w.pendingWidth & 63)
	w.pendingWidth += width
	if w.pendingWidth >= 64 {
		w.buffer = binary.LittleEndian.AppendUint64(w.buffer, w.pending)
		w.pendingWidth -= 64
		w.pending = value >> (width - w.pendingWidth)
	}
}

// flushBits pads to a whole byte and returns the buffer.
func (w *bitWriter) flushBits() []byte {
	end := len(w.buffer) + getByteCount(int(w.pendingWidth))
	*w = bitWriter{buffer: binary.LittleEndian.AppendUint64(w.buffer, w.pending)[:end]}
	return w.buffer
}

// roundWidth returns the width of a field for values of width bits. A field of over 56 bits would not
// fit one unaligned 8-byte load, unless it starts at a byte boundary.
func roundWidth(width int) uint {
	if width > 56 {
		return 64
	}
	return uint(width)
}

// loadWord returns at least 57 bits from bitOffset on. The page trailer keeps the load inside a valid page.
func loadWord(page []byte, bitOffset uint) uint64 {
	offset := bitOffset >> 3
	if offset+8 > uint(len(page)) {
		return 0
	}
	return binary.LittleEndian.Uint64(page[offset:offset+8]) >> (bitOffset & 7)
}

func getBit(page []byte, start, index int) int { return int(page[start+index>>3] >> (index & 7) & 1) }

// countOnes returns the number of set bits below index end. It reads up to 8 bytes beyond them.
func countOnes(bitmap []byte, end int) (count int) {
	for ; end >= 64; end -= 64 {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap))
		bitmap = bitmap[8:]
	}
	return count + bits.OnesCount64(binary.LittleEndian.Uint64(bitmap)&(1<<(end&63)-1))
}
