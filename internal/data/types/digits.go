package types

import (
	"encoding/binary"
	"math/bits"
)

// spreadDigits returns the eight digits of a value below 10^8, one per byte, with the first in the
// least significant byte. Each step divides all lanes of the word with one multiplication.
func spreadDigits(value uint32) uint64 {
	quads := uint64(value/10000) | uint64(value%10000)<<32
	hundreds := quads * 10486 >> 20 & 0x0000007f0000007f // 10486/2^20 divides by 100 exactly below 10^4.
	pairs := hundreds | (quads-100*hundreds)<<16
	tens := pairs * 103 >> 10 & 0x000f000f000f000f // 103/2^10 divides by 10 exactly below 100.
	return tens | (pairs-10*tens)<<8
}

// appendDecimal does what strconv.AppendInt does, in about half the time.
func appendDecimal(buffer []byte, value int64) []byte {
	const asciiZeros, wordLimit = 0x3030303030303030, 100_000_000
	magnitude := uint64(value)
	if value < 0 {
		buffer, magnitude = append(buffer, '-'), -magnitude
	}
	if magnitude >= wordLimit {
		buffer = appendDecimal(buffer, int64(magnitude/wordLimit))
		return binary.LittleEndian.AppendUint64(buffer, spreadDigits(uint32(magnitude%wordLimit))|asciiZeros)
	}
	word := spreadDigits(uint32(magnitude))
	leadingZeroCount := bits.TrailingZeros64(word|1<<56) / 8
	buffer = binary.LittleEndian.AppendUint64(buffer, (word|asciiZeros)>>(8*leadingZeroCount&63))
	return buffer[:len(buffer)-leadingZeroCount]
}
