package segment

import (
	"math/bits"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// selectionBlockSize rows are selected together.
	selectionBlockSize = 64
	// A block is not selected from if it has few, and so perhaps large, rows.
	minSelectedBlockSize = 8
	// A row costs several times as much when it is decoded alone. So if over 1/maxSelectedShare of a
	// block match, it and the next unselectiveBlockCount blocks are decoded whole.
	maxSelectedShare      = 4
	unselectiveBlockCount = 15
)

// FieldCondition is a condition on one field of a value.
type FieldCondition struct {
	Field int
	// MayMatch must not retain its argument.
	MayMatch func(field types.Datum) bool
}

// selection is the rows of the block [first, limit) of an iterator's page that it does not skip.
type selection struct {
	first, limit int
	mask         uint64
	// isSparse is set if the rows are decoded one by one.
	isSparse bool
	// pausedBlockCount further blocks are not selected from.
	pausedBlockCount int
	skippedCount     int
}

// TakeSkippedCount returns the number of entries that IteratorOptions.Conditions have skipped since the last call.
func (it *Iterator) TakeSkippedCount() int {
	count := it.selection.skippedCount
	it.selection.skippedCount = 0
	return count
}

// skipRejectedRows returns the first selected row from row on in direction. It never leaves the block of
// row, so that the caller regains control regularly.
func (it *Iterator) skipRejectedRows(row, direction int) int {
	s := &it.selection
	if row < s.first || row >= s.limit {
		it.selectBlock(row, direction)
	}
	if !s.isSparse {
		return row
	}
	count := min(bits.TrailingZeros64(s.mask>>(row-s.first)), s.limit-1-row)
	if direction < 0 {
		count = min(bits.LeadingZeros64(s.mask<<(selectionBlockSize-1-(row-s.first))), row-s.first)
	}
	s.skippedCount += count
	it.decodeCount = 1
	return row + direction*count
}

func (it *Iterator) selectBlock(row, direction int) {
	s := &it.selection
	s.first, s.limit = row, min(row+selectionBlockSize, it.rowLimit)
	if direction < 0 {
		s.first, s.limit = max(row+1-selectionBlockSize, it.firstRow), row+1
	}
	rowCount := s.limit - s.first
	if s.pausedBlockCount > 0 || rowCount < minSelectedBlockSize {
		s.pausedBlockCount = max(s.pausedBlockCount-1, 0)
		s.isSparse = false
		return
	}
	s.mask = getMask(uint(rowCount))
	for _, condition := range it.options.Conditions {
		s.mask = it.page.selectRows(s.mask, s.first, s.limit, condition)
	}
	s.isSparse = bits.OnesCount64(s.mask)*maxSelectedShare <= rowCount
	if !s.isSparse {
		s.pausedBlockCount = unselectiveBlockCount
	}
}

// selectRows clears the bits of mask, which stand for the rows [firstRow, endRow), whose cell fails condition.
func (p *Page) selectRows(mask uint64, firstRow, endRow int, condition FieldCondition) uint64 {
	for index := p.keyStreamCount; index < len(p.streams) && mask != 0; index++ {
		s := &p.streams[index]
		if s.position == condition.Field+1 && s.kind != encoding.CellRemainder && (!s.kind.HasText() || !s.usesBlocks) {
			mask = p.selectCells(mask, s, firstRow, endRow, condition.MayMatch)
		}
	}
	return mask
}

func (p *Page) selectCells(mask uint64, s *streamReader, firstRow, endRow int, mayMatch func(types.Datum) bool) uint64 {
	hasPayload := s.kind.HasPayload()
	if hasPayload {
		p.values = s.startScan(p.values[:0], p.data, firstRow, endRow)
	}
	// NULL, dictionary codes and small integers are tested once each.
	var testedValues, matchingValues uint64
	for row := firstRow; row < endRow; row++ {
		if !s.hasCell(p.data, row) {
			continue
		}
		valueBit := uint64(1)
		if hasPayload {
			s.advanceScan(p.data)
			valueBit <<= uint64(p.values[s.valueIndex])
			if s.storesText {
				valueBit = 0
			}
		}
		rowBit := uint64(1) << (row - firstRow)
		switch {
		case mask&rowBit == 0 || matchingValues&valueBit != 0:
			continue
		case testedValues&valueBit == 0 && mayMatch(p.getScannedField(s)):
			matchingValues |= valueBit
		default:
			mask &^= rowBit
		}
		testedValues |= valueBit
	}
	return mask
}

// getScannedField returns the cell of a value to which the scan of s has advanced.
func (p *Page) getScannedField(s *streamReader) types.Datum {
	switch {
	case !s.kind.HasPayload():
		return types.Null
	case s.kind == encoding.CellInteger:
		return types.NewInt(p.values[s.valueIndex])
	case s.kind.HasText():
		p.scratch = s.appendTextCell(p.scratch[:0], p.values[s.valueIndex:])
	default:
		p.scratch = encoding.AppendScalarCell(p.scratch[:0], s.kind, p.values[s.valueIndex])
	}
	field, _ := types.ReadPacked(p.scratch, 0)
	return field
}
