package segment

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// An integer array stores offsets from its least value, the base, in one of two layouts:
//
//	frame of reference:  width, base, offsets
//	blocked delta:       width|deltaFlag, base, minDelta, sumWidth, first offsets, width sums, differences
//
// A delta block has its first offset and up to 15 differences, less minDelta, at the block's own width.
// Differences are modulo 2^width, so a descending step widens only its block. The width sums are
// cumulative, which locates a block's differences in constant time.
const (
	deltaFlag      = 0x80
	deltaBlockSize = 16
	// maxDeltaWidth is the widest field that loadWord reads at any bit offset.
	maxDeltaWidth = 57
)

// integerPlan is the smaller layout for values.
type integerPlan struct {
	values    []int64
	base      int64
	width     uint
	isDelta   bool
	minDelta  uint64
	maxDeltas []uint64 // by block
	sumWidth  uint
}

// chooseLayout prepares p for appendIntegers and returns the encoded length. values must not be empty.
func (p *integerPlan) chooseLayout(values []int64) int {
	low, high := values[0], values[0]
	for _, value := range values {
		low, high = min(low, value), max(high, value)
	}
	*p = integerPlan{values: values, base: low, width: roundWidth(bits.Len64(uint64(high - low))), maxDeltas: p.maxDeltas[:0]}
	headerLength := 1 + getUvarintLength(encodeZigzag(low))
	packedLength := getByteCount(len(values) * int(p.width))
	if p.width > 0 {
		// Blocked delta is slower to read, so it must save at least a sixteenth.
		if deltaLength := p.measureDeltas(); deltaLength < packedLength-packedLength/16 {
			p.isDelta = true
			return headerLength + deltaLength
		}
	}
	return headerLength + packedLength
}

func (p *integerPlan) getBlock(blockIndex int) []int64 {
	return p.values[blockIndex*deltaBlockSize : min((blockIndex+1)*deltaBlockSize, len(p.values))]
}

func (p *integerPlan) getBlockWidth(blockIndex int) uint {
	return uint(bits.Len64(max(p.maxDeltas[blockIndex], p.minDelta) - p.minDelta))
}

func getBlockCount(valueCount int) int { return (valueCount + deltaBlockSize - 1) / deltaBlockSize }

// measureDeltas plans the blocked delta layout and returns its length, or math.MaxInt if it cannot hold the values.
func (p *integerPlan) measureDeltas() int {
	mask := getMask(p.width)
	minDelta := uint64(math.MaxUint64)
	blockCount := getBlockCount(len(p.values))
	for blockIndex := range blockCount {
		block := p.getBlock(blockIndex)
		var maxDelta uint64
		for index := 1; index < len(block); index++ {
			delta := uint64(block[index]-block[index-1]) & mask
			minDelta, maxDelta = min(minDelta, delta), max(maxDelta, delta)
		}
		p.maxDeltas = append(p.maxDeltas, maxDelta)
	}
	p.minDelta = minDelta
	widthSum, bitCount := 0, 0
	for blockIndex := range blockCount {
		width := int(p.getBlockWidth(blockIndex))
		if width > maxDeltaWidth {
			return math.MaxInt
		}
		widthSum += width
		bitCount += width * (len(p.getBlock(blockIndex)) - 1)
	}
	p.sumWidth = uint(bits.Len(uint(widthSum)))
	return getUvarintLength(minDelta) + 1 + getByteCount(blockCount*int(p.width)) +
		getByteCount((blockCount+1)*int(p.sumWidth)) + getByteCount(bitCount)
}

func (p *integerPlan) appendIntegers(buffer []byte) []byte {
	if p.isDelta {
		return p.appendDeltas(buffer)
	}
	writer := bitWriter{buffer: binary.AppendUvarint(append(buffer, byte(p.width)), encodeZigzag(p.base))}
	for index := 0; index < len(p.values) && p.width > 0; index++ {
		writer.writeBits(uint64(p.values[index]-p.base), p.width)
	}
	return writer.flushBits()
}

func (p *integerPlan) appendDeltas(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(p.width)|deltaFlag), encodeZigzag(p.base))
	writer := bitWriter{buffer: append(binary.AppendUvarint(buffer, p.minDelta), byte(p.sumWidth))}
	for blockIndex := range p.maxDeltas {
		writer.writeBits(uint64(p.values[blockIndex*deltaBlockSize]-p.base), p.width)
	}
	writer.flushBits()
	var widthSum uint
	writer.writeBits(0, p.sumWidth)
	for blockIndex := range p.maxDeltas {
		widthSum += p.getBlockWidth(blockIndex)
		writer.writeBits(uint64(widthSum), p.sumWidth)
	}
	writer.flushBits()
	mask := getMask(p.width)
	for blockIndex := range p.maxDeltas {
		block, width := p.getBlock(blockIndex), p.getBlockWidth(blockIndex)
		for index := 1; index < len(block) && width > 0; index++ {
			writer.writeBits(uint64(block[index]-block[index-1])&mask-p.minDelta, width)
		}
	}
	return writer.flushBits()
}

// integerArray locates an encoded array in a page. Its starts are bit offsets.
type integerArray struct {
	base                                 int64
	mask, minDelta                       uint64
	width, sumWidth                      uint
	offsetsStart, sumsStart, deltasStart uint
	isDelta                              bool
}

// parseHeader consumes an array of count values, where count is at least 1.
func (a *integerArray) parseHeader(parser *pageParser, count int) {
	header := parser.ReadFixed8()
	a.width = min(uint(header&^deltaFlag), 64)
	a.mask = getMask(a.width)
	a.isDelta = header&deltaFlag != 0
	a.base = decodeZigzag(parser.ReadUint64())
	if !a.isDelta {
		a.offsetsStart = parser.skipBits(count * int(a.width))
		return
	}
	a.minDelta = parser.ReadUint64()
	a.sumWidth = min(uint(parser.ReadFixed8()), maxDeltaWidth/2)
	blockCount := getBlockCount(count)
	a.offsetsStart = parser.skipBits(blockCount * int(a.width))
	a.sumsStart = parser.skipBits((blockCount + 1) * int(a.sumWidth))
	a.deltasStart = parser.skipBits(0)
	start, width := a.locateBlock(parser.page, uint(blockCount-1))
	parser.skipBits(int(start-a.deltasStart) + (count-1)%deltaBlockSize*int(width))
}

// locateBlock returns the bit offset and the width of a block's differences.
func (a *integerArray) locateBlock(page []byte, blockIndex uint) (start, width uint) {
	sums := loadWord(page, a.sumsStart+blockIndex*a.sumWidth)
	sumMask := getMask(a.sumWidth & 63)
	previousSum := uint(sums & sumMask)
	return a.deltasStart + previousSum*(deltaBlockSize-1), (uint(sums>>(a.sumWidth&63)&sumMask) - previousSum) & 63
}

func (a *integerArray) getValue(page []byte, index int) int64 {
	if !a.isDelta {
		return a.base + int64(loadWord(page, a.offsetsStart+uint(index)*a.width)&a.mask)
	}
	blockIndex, deltaCount := uint(index)/deltaBlockSize, uint(index)%deltaBlockSize
	offset := loadWord(page, a.offsetsStart+blockIndex*a.width) + uint64(deltaCount)*a.minDelta
	if deltaCount == 0 {
		return a.base + int64(offset&a.mask)
	}
	position, width := a.locateBlock(page, blockIndex)
	deltaMask := getMask(width)
	for end := position + deltaCount*width; position < end; position += width {
		offset += loadWord(page, position) & deltaMask
	}
	return a.base + int64(offset&a.mask)
}

// decodeValues fills values with consecutive values, starting at index first.
func (a *integerArray) decodeValues(page []byte, first int, values []int64) {
	base, mask := a.base, a.mask
	if !a.isDelta {
		position, width := a.offsetsStart+uint(first)*a.width, a.width
		for index := range values {
			values[index] = base + int64(loadWord(page, position)&mask)
			position += width
		}
		return
	}
	for len(values) > 0 {
		count := min(len(values), deltaBlockSize-first%deltaBlockSize)
		values[0] = a.getValue(page, first)
		offset := uint64(values[0] - base)
		position, width := a.locateBlock(page, uint(first)/deltaBlockSize)
		position += uint(first) % deltaBlockSize * width
		minDelta, deltaMask := a.minDelta, getMask(width)
		for index := 1; index < count; index++ {
			offset += minDelta + loadWord(page, position)&deltaMask
			values[index] = base + int64(offset&mask)
			position += width
		}
		first += count
		values = values[count:]
	}
}
