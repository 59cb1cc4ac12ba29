package segment

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Block decodes consecutive rows of a page by column. It numbers them from 0, in scan order.
type Block struct {
	page *Page
	// The block's row with index i is row startRow + i*direction of page.
	startRow, direction, rowCount int
	// texts has the bytes of the decoded values.
	texts []byte
}

// RowCount returns the number of rows.
func (b *Block) RowCount() int { return b.rowCount }

func (b *Block) getRow(index int) int { return b.startRow + index*b.direction }

// DecodeColumn sets the elements of vector at indexes to what an encoding.Decoder finds at source. They are valid as long as the block.
// It returns false if the page has the column only within whole rows, or in compressed blocks.
func (b *Block) DecodeColumn(vector *types.Vector, source *encoding.ColumnSource, indexes []int) bool {
	findStreams := b.page.findFieldStreams
	if source.IsKeyColumn {
		findStreams = b.page.findKeyStreams
	}
	streams, isFound := findStreams(source.Index)
	for index := range streams {
		isFound = isFound && (!streams[index].kind.HasText() || !streams[index].usesBlocks)
	}
	switch {
	case !isFound:
		return false
	case len(streams) == 1 && streams[0].presenceStart == 0 && b.tryDecodeUniform(vector, &streams[0], indexes):
		return true
	case source.IsKeyColumn:
		return b.decodeKeyCells(vector, source, streams, indexes) && b.page.Err() == nil
	}
	vector.Reset(types.GeneralVector, b.rowCount)
	for _, index := range indexes {
		vector.Values[index] = source.Missing
	}
	for index := range streams {
		b.decodeFieldCells(vector, &streams[index], indexes)
	}
	return b.page.Err() == nil
}

// cutPosition splits off the streams of the first position, and reports whether its cells are whole.
func cutPosition(streams []streamReader) (first, rest []streamReader, isSplit bool) {
	count := 0
	for ; count < len(streams) && streams[count].position == streams[0].position; count++ {
		if streams[count].kind == encoding.CellRemainder {
			return nil, nil, false
		}
	}
	return streams[:count], streams[count:], true
}

func (p *Page) findFieldStreams(field int) (streams []streamReader, isFound bool) {
	// The version of the value precedes its fields.
	streams, rest, isFound := cutPosition(p.streams[p.keyStreamCount:])
	for ; field >= 0 && isFound; field-- {
		streams, rest, isFound = cutPosition(rest)
	}
	return streams, isFound
}

// findKeyStreams fails unless the column has the same positions in all rows.
func (p *Page) findKeyStreams(column int) ([]streamReader, bool) {
	for remaining := p.streams[:p.keyStreamCount]; len(remaining) > 0; {
		streams, rest, isFound := cutPosition(remaining)
		kind := remaining[0].kind
		for index := range streams {
			other := streams[index].kind
			isFound = isFound && other.IsKeyHeader() == kind.IsKeyHeader() && other.IsHalfColumn() == kind.IsHalfColumn()
		}
		if isFound && kind.IsHalfColumn() {
			_, rest, isFound = cutPosition(rest)
		}
		if !kind.IsKeyHeader() {
			column--
		}
		if !isFound || column < 0 {
			return remaining[:len(remaining)-len(rest)], isFound
		}
		remaining = rest
	}
	return nil, false
}

// decodePayloads sets the payload of each row that has a cell in s. That of a stored text is the index of its offsets in Page.values.
func (b *Block) decodePayloads(payloads []int64, s *streamReader) {
	p, firstRow := b.page, min(b.startRow, b.getRow(b.rowCount-1))
	if s.presenceStart == 0 && s.runsStart == 0 && !s.storesText {
		s.integers.decodeValues(p.data, firstRow, payloads)
	} else {
		p.values = s.startScan(p.values[:0], p.data, firstRow, firstRow+b.rowCount)
		for index := range payloads {
			if !s.hasCell(p.data, firstRow+index) {
				continue
			}
			s.advanceScan(p.data)
			payloads[index] = int64(s.valueIndex)
			if !s.storesText {
				payloads[index] = p.values[s.valueIndex]
			}
		}
	}
	if b.direction < 0 {
		slices.Reverse(payloads)
	}
}

// tryDecodeUniform decodes a stream with a cell in every row, if those are scalars or dictionary codes.
func (b *Block) tryDecodeUniform(vector *types.Vector, s *streamReader, indexes []int) bool {
	if mask, isScalar := s.kind.GetScalarMask(); isScalar {
		vector.Reset(types.ScalarVector, b.rowCount)
		b.decodePayloads(vector.Integers, s)
		for index := 0; index < b.rowCount && mask != 0; index++ {
			vector.Integers[index] ^= mask
		}
		return true
	}
	if s.kind != encoding.CellBytes || s.storesText {
		return false
	}
	vector.Reset(types.CodedVector, b.rowCount)
	b.decodePayloads(vector.Integers, s)
	dictionary := &s.model.dictionary
	for _, index := range indexes {
		code := vector.Integers[index]
		if uint64(code) >= uint64(dictionary.getCount()) {
			return false
		}
		vector.Values[index] = types.NewBytes(dictionary.getString(int(code)))
	}
	return true
}

func (b *Block) decodeFieldCells(vector *types.Vector, s *streamReader, indexes []int) {
	payloads := vector.Integers
	if s.kind.HasPayload() {
		b.decodePayloads(payloads, s)
	}
	for _, index := range indexes {
		if s.hasCell(b.page.data, b.getRow(index)) {
			vector.Values[index] = b.decodeField(s, payloads[index:])
		}
	}
}

// decodeField converts the first of payloads.
func (b *Block) decodeField(s *streamReader, payloads []int64) types.Datum {
	start := len(b.texts)
	switch {
	case !s.kind.HasPayload():
		return types.Null
	case s.kind == encoding.CellInteger:
		return types.NewInt(payloads[0])
	case s.storesText:
		b.texts = s.appendTextCell(b.texts, b.page.values[payloads[0]:])
	case s.kind.HasText():
		b.texts = s.appendTextCell(b.texts, payloads)
	default:
		b.texts = encoding.AppendScalarCell(b.texts, s.kind, payloads[0])
	}
	field, _ := types.ReadPacked(b.texts, start)
	return field
}

func (b *Block) decodeKeyCells(vector *types.Vector, source *encoding.ColumnSource, streams []streamReader, indexes []int) (isValid bool) {
	vector.Reset(types.GeneralVector, b.rowCount)
	for _, index := range indexes {
		start := len(b.texts)
		b.texts = b.page.appendCells(b.texts, streams, b.getRow(index), AllFields)
		if vector.Values[index], isValid = source.DecodeKeyColumn(b.texts[start:], &b.texts); !isValid {
			return false
		}
	}
	return true
}
