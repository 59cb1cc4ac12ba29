package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// A stream holds the cells that have one position in the key or value and one kind. In a page it is:
//
//	kind, flags, [presence bitmap], [run bitmap], [text encoding], [integer array], [text prefix, text]
//
// The presence bitmap has a bit for each row. The run bitmap has a bit for each cell, which is set if
// the cell starts a run of equal cells. The integer array holds the values, the dictionary codes, or
// the text offsets.
const (
	flagPresenceBitmap = 1 << iota
	// flagComplement marks a stream that has exactly the rows that the preceding stream lacks.
	flagComplement
	flagRuns
	// flagSamePosition marks a stream whose cells have the position of the preceding stream's.
	flagSamePosition
)

// streamBuilder holds one stream for all rows of a batch.
type streamBuilder struct {
	kind encoding.CellKind
	// values has an element for each cell. For text, adjacent elements are equal if the texts are.
	values []int64
	// rows has the row of each cell. It is empty while cell i belongs to row i.
	rows         []int32
	texts        stringList
	textEncoding int
	storesText   bool

	// The current page has the cells [first, end).
	first, end         int
	flags              byte
	plainPlan, runPlan payloadPlan
}

type payloadPlan struct {
	integerPlan
	textPrefix []byte
	scratch    []int64
}

func (s *streamBuilder) resetCells() {
	s.values, s.rows = s.values[:0], s.rows[:0]
	s.first, s.end = 0, 0
	s.texts.truncateTo(0)
	s.textEncoding = textPlain
	s.storesText = s.kind.HasText()
}

func (s *streamBuilder) startsRun(index int) bool {
	return index == s.first || s.values[index] != s.values[index-1]
}

// addCells adds the cells that encoding.ReadCells has read from data, for consecutive rows.
func (s *streamBuilder) addCells(firstRow int, payloads []int64, data []byte) {
	count := len(s.values)
	if firstRow != count {
		for len(s.rows) < count {
			s.rows = append(s.rows, int32(len(s.rows)))
		}
		for index := range payloads {
			s.rows = append(s.rows, int32(firstRow+index))
		}
	}
	s.values = append(s.values, payloads...)
	for index := 0; s.storesText && index < len(payloads); index++ {
		s.texts.addString(encoding.GetCellText(data, payloads[index]))
	}
}

// numberTextRuns gives adjacent equal texts the same value.
func (s *streamBuilder) numberTextRuns() {
	var previous []byte
	var start uint32
	var runNumber int64
	for index, end := range s.texts.ends {
		text := s.texts.data[start:end]
		if !bytes.Equal(text, previous) {
			runNumber++
		}
		s.values[index] = runNumber
		previous, start = text, end
	}
}

// selectCells ends the current page before endRow, and returns its cell count.
func (s *streamBuilder) selectCells(endRow int) int {
	if len(s.rows) == 0 {
		s.end = min(endRow, len(s.values))
	} else {
		count, _ := slices.BinarySearch(s.rows[s.first:min(s.first+maxPageRowCount, len(s.rows))], int32(endRow))
		s.end = s.first + count
	}
	return s.end - s.first
}

// planStream chooses the encoding of the selected cells, and returns the length that appendStream will append.
func (s *streamBuilder) planStream(flags byte, rowCount int) int {
	length := 2
	s.flags = flags
	if flags&flagPresenceBitmap != 0 {
		length += getByteCount(rowCount)
	}
	if !s.kind.HasPayload() {
		return length
	}
	if s.kind.HasText() {
		length += getUvarintLength(uint64(s.textEncoding))
	}
	values := s.values[s.first:s.end]
	payloadLength := s.planPayload(&s.plainPlan, false)
	bitmapLength := getByteCount(len(values))
	if payloadLength > bitmapLength+8 && countRuns(values) <= len(values)*7/8 {
		if runLength := bitmapLength + s.planPayload(&s.runPlan, true); runLength < payloadLength {
			s.flags |= flagRuns
			payloadLength = runLength
		}
	}
	return length + payloadLength
}

// compareValues returns 0 if a equals b, and otherwise 1. It has no branch, since short runs are unpredictable.
func compareValues(a, b int64) uint64 { return uint64((a-b)|(b-a)) >> 63 }

func countRuns(values []int64) int {
	count, previous := uint64(1), values[0]
	for _, value := range values {
		count += compareValues(value, previous)
		previous = value
	}
	return int(count)
}

// listRunValues returns one element for each run of values, in the memory of buffer.
func listRunValues(buffer, values []int64) []int64 {
	buffer = slices.Grow(buffer[:0], len(values))[:len(values)]
	last, previous := uint64(0), values[0]
	for _, value := range values {
		last += compareValues(value, previous)
		buffer[last] = value
		previous = value
	}
	return buffer[:last+1]
}

func (s *streamBuilder) planPayload(plan *payloadPlan, usesRuns bool) int {
	if !s.storesText {
		if !usesRuns {
			return plan.chooseLayout(s.values[s.first:s.end])
		}
		plan.scratch = listRunValues(plan.scratch, s.values[s.first:s.end])
		return plan.chooseLayout(plan.scratch)
	}
	plan.textPrefix = s.findTextPrefix()
	prefixLength, textLength := len(plan.textPrefix), 0
	offsets, start := append(plan.scratch[:0], 0), s.texts.getOffset(s.first)
	for index, end := range s.texts.ends[s.first:s.end] {
		if !usesRuns || s.startsRun(s.first+index) {
			textLength += int(end) - start - prefixLength
			offsets = append(offsets, int64(textLength))
		}
		start = int(end)
	}
	plan.scratch = offsets
	return plan.chooseLayout(plan.scratch) + getUvarintLength(uint64(prefixLength)) + prefixLength +
		getUvarintLength(uint64(textLength)) + textLength
}

// findTextPrefix returns the longest common prefix of the selected texts that decodes by itself.
func (s *streamBuilder) findTextPrefix() []byte {
	if s.textEncoding == textBlocks {
		return nil
	}
	prefix := s.texts.getString(s.first)
	for index := s.end - 1; index > s.first && len(prefix) > 0; index-- {
		prefix = prefix[:getCommonPrefixLength(prefix, s.texts.getString(index))]
	}
	if s.textEncoding != textPlain && s.end-s.first > 1 {
		return trimPartialEscape(prefix)
	}
	return prefix
}

func (s *streamBuilder) appendStream(buffer []byte, firstRow, rowCount int) []byte {
	buffer = append(buffer, byte(s.kind), s.flags)
	if s.flags&flagPresenceBitmap != 0 {
		buffer = s.appendPresenceBitmap(buffer, firstRow, rowCount)
	}
	if !s.kind.HasPayload() {
		return buffer
	}
	plan, usesRuns := &s.plainPlan, s.flags&flagRuns != 0
	if usesRuns {
		plan = &s.runPlan
		buffer = s.appendRunBitmap(buffer)
	}
	if s.kind.HasText() {
		buffer = binary.AppendUvarint(buffer, uint64(s.textEncoding))
	}
	buffer = plan.appendIntegers(buffer)
	if !s.storesText {
		return buffer
	}
	buffer = binary.AppendUvarint(varint.AppendBytes(buffer, plan.textPrefix), uint64(plan.values[len(plan.values)-1]))
	if !usesRuns && len(plan.textPrefix) == 0 {
		return append(buffer, s.texts.data[s.texts.getOffset(s.first):s.texts.getOffset(s.end)]...)
	}
	for index := s.first; index < s.end; index++ {
		if !usesRuns || s.startsRun(index) {
			buffer = append(buffer, s.texts.getString(index)[len(plan.textPrefix):]...)
		}
	}
	return buffer
}

func (s *streamBuilder) appendPresenceBitmap(buffer []byte, firstRow, rowCount int) []byte {
	start := len(buffer)
	buffer = appendZeros(buffer, getByteCount(rowCount))
	for index := s.first; index < s.end; index++ {
		row := index - firstRow
		if len(s.rows) > 0 {
			row = int(s.rows[index]) - firstRow
		}
		buffer[start+row>>3] |= 1 << (row & 7)
	}
	return buffer
}

func (s *streamBuilder) appendRunBitmap(buffer []byte) []byte {
	writer, previous := bitWriter{buffer: buffer}, ^s.values[s.first]
	for values := range slices.Chunk(s.values[s.first:s.end], 64) {
		var word uint64
		for index, value := range values {
			word |= compareValues(value, previous) << (index & 63)
			previous = value
		}
		writer.writeBits(word, uint(len(values)))
	}
	return writer.flushBits()
}
