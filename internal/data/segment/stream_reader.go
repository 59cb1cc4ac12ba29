package segment

import (
	"slices"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// pageParser reads the stream headers of page, up to its trailer.
type pageParser struct {
	varint.Reader
	page     []byte
	rowCount int
	models   []*textModel
}

// skipBitmap consumes bitCount bits, padded to a whole byte, and returns their byte offset.
func (p *pageParser) skipBitmap(bitCount int) int {
	start := len(p.page) - pageTrailerLength - p.Len()
	p.ReadFixed(uint64(getByteCount(bitCount)))
	return start
}

// skipBits is like skipBitmap, but returns the bit offset.
func (p *pageParser) skipBits(bitCount int) uint { return 8 * uint(p.skipBitmap(bitCount)) }

// streamReader locates one stream in a page. Its starts are byte offsets, and 0 for a missing bitmap.
type streamReader struct {
	kind                   encoding.CellKind
	storesText, usesBlocks bool
	// isMalformed records that a text could not be decoded.
	isMalformed bool
	// position is the index of the stream's cells in the key or the value.
	position                 int
	presenceStart, runsStart int
	// absentBit is the value in the presence bitmap of a row without a cell.
	absentBit        int
	integers         integerArray
	model            *textModel
	textPrefix, text []byte

	// During DecodeRows: the kind that is produced, the index of the next cell, and the index in
	// Page.values of the last cell's value.
	outputKind            encoding.CellKind
	cellIndex, valueIndex int
}

// parseHeader consumes one stream. previous is the preceding stream of the key or the value.
func (s *streamReader) parseHeader(parser *pageParser, previous *streamReader) {
	s.kind = encoding.CellKind(parser.ReadFixed8())
	flags := parser.ReadFixed8()
	s.position = previous.position
	if flags&flagSamePosition == 0 {
		s.position++
	}
	s.presenceStart, s.absentBit = 0, 0
	if flags&flagPresenceBitmap != 0 {
		s.presenceStart = parser.skipBitmap(parser.rowCount)
	} else if flags&flagComplement != 0 {
		s.presenceStart, s.absentBit = previous.presenceStart, 1
	}
	if !s.kind.IsValid() {
		parser.Fail()
	}
	s.isMalformed = false
	if parser.Err() == nil && s.kind.HasPayload() {
		s.parsePayload(parser, flags&flagRuns != 0)
	}
}

func (s *streamReader) parsePayload(parser *pageParser, hasRuns bool) {
	count := s.countCells(parser.page, parser.rowCount)
	s.runsStart = 0
	if hasRuns {
		s.runsStart = parser.skipBitmap(count)
	}
	if parser.Err() != nil || count == 0 || hasRuns && getBit(parser.page, s.runsStart, 0) == 0 {
		parser.Fail()
		return
	}
	count = s.countValues(parser.page, count)
	s.storesText = s.kind.HasText()
	if s.storesText {
		textEncoding := parser.ReadAtMost(uint64(textFirstModel + len(parser.models) - 1))
		s.usesBlocks = textEncoding == textBlocks
		s.model = nil
		if textEncoding >= textFirstModel {
			s.model = parser.models[textEncoding-textFirstModel]
			s.storesText = s.model.symbols != nil
		}
	}
	if !s.storesText {
		s.integers.parseHeader(parser, count)
		return
	}
	s.integers.parseHeader(parser, count+1)
	s.textPrefix = parser.ReadBytes()
	s.text = parser.ReadBytes()
}

func (s *streamReader) hasCell(page []byte, row int) bool {
	return s.presenceStart == 0 || getBit(page, s.presenceStart, row) != s.absentBit
}

// countCells returns the number of cells in the rows before endRow.
func (s *streamReader) countCells(page []byte, endRow int) int {
	if s.presenceStart == 0 {
		return endRow
	}
	count := countOnes(page[s.presenceStart:], endRow)
	if s.absentBit == 1 {
		return endRow - count
	}
	return count
}

// countValues returns the number of stored values that the first cellCount cells use.
func (s *streamReader) countValues(page []byte, cellCount int) int {
	if s.runsStart == 0 {
		return cellCount
	}
	return countOnes(page[s.runsStart:], cellCount)
}

// appendCell appends the original bytes of the cell of row, which must have one.
func (s *streamReader) appendCell(buffer, page []byte, row int) []byte {
	if !s.kind.HasPayload() {
		return encoding.AppendScalarCell(buffer, s.kind, 0)
	}
	index := s.countValues(page, s.countCells(page, row)+1) - 1
	switch {
	case s.storesText:
		var offsets [2]int64
		s.integers.decodeValues(page, index, offsets[:])
		return s.appendTextCell(buffer, offsets[:])
	case s.kind.HasText():
		return s.appendTextCell(buffer, []int64{s.integers.getValue(page, index)})
	}
	return encoding.AppendScalarCell(buffer, s.kind, s.integers.getValue(page, index))
}

// appendTextCell appends the cell with the dictionary code values[0], or the text offsets values[0] and values[1].
func (s *streamReader) appendTextCell(buffer []byte, values []int64) []byte {
	start := len(buffer)
	buffer, isValid := s.appendText(encoding.StartTextCell(buffer, s.kind), values)
	if !isValid {
		s.isMalformed = true
	}
	return encoding.FinishTextCell(buffer, s.kind, start)
}

func (s *streamReader) appendText(buffer []byte, values []int64) (result []byte, isValid bool) {
	if !s.storesText {
		if uint64(values[0]) >= uint64(s.model.dictionary.getCount()) {
			return buffer, false
		}
		return append(buffer, s.model.dictionary.getString(int(values[0]))...), true
	}
	start, end := uint64(values[0]), uint64(values[1])
	switch {
	case start > end || end > uint64(len(s.text)):
		return buffer, false
	case s.usesBlocks:
		return appendDecodedBlock(buffer, s.text[start:end])
	case s.model == nil:
		return append(append(buffer, s.textPrefix...), s.text[start:end]...), true
	}
	return s.model.symbols.appendDecoded(s.model.symbols.appendDecoded(buffer, s.textPrefix), s.text[start:end]), true
}

// startScan appends the stored values of the rows [firstRow, endRow), and initializes cellIndex and valueIndex.
func (s *streamReader) startScan(values []int64, page []byte, firstRow, endRow int) []int64 {
	firstCell, endCell := s.countCells(page, firstRow), s.countCells(page, endRow)
	if firstCell == endCell {
		return values
	}
	first, end := s.countValues(page, firstCell+1)-1, s.countValues(page, endCell)
	if s.storesText {
		end++
	}
	start := len(values)
	s.cellIndex = firstCell
	s.valueIndex = start + s.countValues(page, firstCell) - first - 1
	values = slices.Grow(values, end-first)[:start+end-first]
	s.integers.decodeValues(page, first, values[start:])
	return values
}

// advanceScan moves valueIndex to the value of the next cell.
func (s *streamReader) advanceScan(page []byte) {
	if s.runsStart == 0 {
		s.valueIndex++
		return
	}
	s.valueIndex += getBit(page, s.runsStart, s.cellIndex)
	s.cellIndex++
}

// appendNextCells appends the cells of row, which is the next row of the scan that startScan began.
func appendNextCells(buffer []byte, streams []streamReader, page []byte, values []int64, row int) []byte {
	for index := range streams {
		s := &streams[index]
		if !s.hasCell(page, row) {
			continue
		}
		if !s.outputKind.HasPayload() {
			buffer = encoding.AppendScalarCell(buffer, s.outputKind, 0)
			continue
		}
		s.advanceScan(page)
		if s.kind.HasText() {
			buffer = s.appendTextCell(buffer, values[s.valueIndex:])
		} else {
			buffer = encoding.AppendScalarCell(buffer, s.kind, values[s.valueIndex])
		}
	}
	return buffer
}

// findEqualRows returns the rows in [low, high) whose integer is target. The integers of those rows
// must ascend, and the stream must have a cell in every row.
func (s *streamReader) findEqualRows(page []byte, low, high int, target int64) (first, end int) {
	if s.integers.width == 0 && s.integers.base == target {
		return low, high
	}
	getInteger := func(row int) int64 { return s.integers.getValue(page, s.countValues(page, row+1)-1) }
	for end = high; low < high; {
		middle := (low + high) >> 1
		// The first value of a delta block needs no sum.
		if blockStart := middle &^ (deltaBlockSize - 1); blockStart >= low {
			middle = blockStart
		}
		switch value := getInteger(middle); {
		case value < target:
			low = middle + 1
		case value > target:
			high, end = middle, middle
		default:
			high = middle
		}
	}
	for first = low; low < end; {
		if middle := (low + end) >> 1; getInteger(middle) == target {
			low = middle + 1
		} else {
			end = middle
		}
	}
	return first, end
}
