package segment

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// UnitSize is the size of an ordinary page. A page with large rows takes several consecutive units.
	UnitSize = 4096
	// A page ends with its row count, its key stream count and its CRC.
	pageTrailerLength = 2 + 2 + crcLength
	maxPageRowCount   = 4096
	// A page grows up to maxGrownUnitCount units while more than 1/maxPaddingRatio of it is padding.
	maxGrownUnitCount = 4
	maxPaddingRatio   = 6
	// toleratedPadding ends the search for the row count that fills a page.
	toleratedPadding = 24

	// splitRowCount rows are split together, one cell position at a time. They fit the first-level cache.
	splitRowCount = 256

	maxKeyCellCount = 128
	// A stream costs about 10 bytes in every page, which a page of few rows does not repay. So values
	// with a mean size above longValueSize are split into fewer cells.
	maxValueCellCount     = 32
	maxLongValueCellCount = 16
	longValueSize         = 400
)

// column has a stream for each kind that occurs at one cell position.
type column []*streamBuilder

// getStream creates a missing stream. It keeps c sorted by kind, so that earlier batches do not affect the output.
func (c *column) getStream(kind encoding.CellKind) *streamBuilder {
	index := 0
	for ; index < len(*c) && (*c)[index].kind <= kind; index++ {
		if stream := (*c)[index]; stream.kind == kind {
			return stream
		}
	}
	*c = slices.Insert(*c, index, &streamBuilder{kind: kind, storesText: kind.HasText()})
	return (*c)[index]
}

// pageBuilder divides a batch of entries of one index into pages.
type pageBuilder struct {
	keyColumns, valueColumns []column
	compressor               textCompressor
	// The state of the rows that are being split.
	cursors  [splitRowCount]encoding.Cursor
	kinds    [splitRowCount]encoding.CellKind
	payloads [splitRowCount]int64

	// pageStreams are the nonempty streams of the last planned page.
	pageStreams        []*streamBuilder
	pageKeyStreamCount int
}

// loadBatch replaces the contents of the streams with the cells of batch, and compresses their texts.
func (b *pageBuilder) loadBatch(batch *Rows, yield func()) {
	b.visitStreams(func(_ columnID, stream *streamBuilder) { stream.resetCells() })
	valueCellCount := maxValueCellCount
	if batch.Size() > longValueSize*batch.Len() {
		valueCellCount = maxLongValueCellCount
	}
	for firstRow := 0; firstRow < batch.Len(); firstRow += splitRowCount {
		cursors := b.cursors[:min(splitRowCount, batch.Len()-firstRow)]
		ends, keyStart := batch.strings.ends[2*firstRow:], uint32(batch.strings.getOffset(2*firstRow))
		for index := range cursors {
			cursors[index] = encoding.NewKeyCursor(keyStart, ends[2*index])
			keyStart = ends[2*index+1]
		}
		b.splitRows(&b.keyColumns, batch.strings.data, cursors, firstRow, maxKeyCellCount)
		for index := range cursors {
			cursors[index] = encoding.NewValueCursor(ends[2*index], ends[2*index+1])
		}
		b.splitRows(&b.valueColumns, batch.strings.data, cursors, firstRow, valueCellCount)
		yield()
	}
	b.compressor.yield = yield
	indexPrefix := string(getIndexPrefix(batch.Key(0)))
	b.visitStreams(func(id columnID, stream *streamBuilder) {
		if stream.texts.getCount() > 0 {
			yield()
			id.indexPrefix = indexPrefix
			b.compressor.compressStream(id, stream)
		}
	})
}

func (b *pageBuilder) visitStreams(visit func(columnID, *streamBuilder)) {
	for part, columns := range [][]column{b.keyColumns, b.valueColumns} {
		for position, streams := range columns {
			for _, stream := range streams {
				visit(columnID{isKey: part == 0, position: position, kind: stream.kind}, stream)
			}
		}
	}
}

// releaseBuffers keeps an oversized batch from enlarging the buffers of every stream in turn.
func (b *pageBuilder) releaseBuffers() {
	b.compressor.output = stringList{}
	*b = pageBuilder{compressor: b.compressor}
}

// splitRows adds the cells of consecutive rows to columns. Those after the first maxCellCount become one.
func (b *pageBuilder) splitRows(columns *[]column, data []byte, cursors []encoding.Cursor, firstRow, maxCellCount int) {
	kinds, payloads := b.kinds[:len(cursors)], b.payloads[:len(cursors)]
	for position, hasCells := 0, true; hasCells; position++ {
		for index := 0; position == maxCellCount && index < len(cursors); index++ {
			cursors[index].StopSplitting()
		}
		encoding.ReadCells(data, cursors, kinds, payloads)
		if position == len(*columns) {
			*columns = append(*columns, nil)
		}
		hasCells = false
		for start, end := 0, 0; start < len(kinds); start = end {
			end = start + countEqualKinds(kinds[start:], start == 0)
			if kinds[start] != encoding.CellEnd {
				(*columns)[position].getStream(kinds[start]).addCells(firstRow+start, payloads[start:end], data)
				hasCells = true
			}
		}
	}
}

// countEqualKinds returns how many elements at the start equal the first. expectsAll tries one vectorized comparison first.
func countEqualKinds(kinds []encoding.CellKind, expectsAll bool) int {
	if view := unsafe.String((*byte)(&kinds[0]), len(kinds)); expectsAll && view[1:] == view[:len(view)-1] {
		return len(kinds)
	}
	count := 1
	for count < len(kinds) && kinds[count] == kinds[0] {
		count++
	}
	return count
}

func getUnitCount(length int) int { return (length + UnitSize - 1) / UnitSize }

// choosePageSize plans the smallest page of the rows from firstRow, and before endRow, that has little padding.
func (b *pageBuilder) choosePageSize(firstRow, endRow, estimatedRowCount int) (rowCount, unitCount int) {
	rowCount = estimatedRowCount
	maxRowCount := min(endRow-firstRow, maxPageRowCount)
	for capacity := UnitSize; ; capacity += UnitSize {
		var length int
		rowCount, length = b.fillPage(firstRow, rowCount, maxRowCount, capacity)
		unitCount = getUnitCount(length)
		isDense := (unitCount*UnitSize-length)*maxPaddingRatio <= unitCount*UnitSize
		if isDense || max(capacity, length) >= maxGrownUnitCount*UnitSize || rowCount == maxRowCount {
			return rowCount, unitCount
		}
	}
}

// fillPage plans a page with as many rows as fit capacity, and at least one, by interpolation search.
func (b *pageBuilder) fillPage(firstRow, rowCount, maxRowCount, capacity int) (finalRowCount, length int) {
	const interpolationCount = 4
	low, high := 1, maxRowCount
	for attempt := 0; ; attempt++ {
		rowCount = min(max(rowCount, low+1), high)
		length = b.planPage(firstRow, rowCount)
		if length > capacity {
			high = max(rowCount-1, 1)
		} else {
			low = rowCount
		}
		if rowCount == high || length <= capacity && capacity-length < max(toleratedPadding, length/rowCount) {
			return rowCount, length
		}
		if attempt < interpolationCount {
			rowCount = rowCount * (capacity - toleratedPadding/4) / length
		} else {
			rowCount = (low + high + 1) / 2
		}
	}
}

// planPage returns the length, with the least padding, of a page of rowCount rows.
func (b *pageBuilder) planPage(firstRow, rowCount int) int {
	b.pageStreams = b.pageStreams[:0]
	length := b.planColumns(b.keyColumns, firstRow, rowCount)
	b.pageKeyStreamCount = len(b.pageStreams)
	length += b.planColumns(b.valueColumns, firstRow, rowCount)
	return getUvarintLength(uint64(len(b.pageStreams))) + length + indexIDReserve + pageTrailerLength
}

func (b *pageBuilder) planColumns(columns []column, firstRow, rowCount int) (length int) {
	for _, streams := range columns {
		previousCellCount := 0
		for _, stream := range streams {
			var flags byte
			cellCount := stream.selectCells(firstRow + rowCount)
			switch cellCount {
			case 0:
				continue
			case rowCount:
			case rowCount - previousCellCount:
				flags = flagComplement
			default:
				flags = flagPresenceBitmap
			}
			if previousCellCount > 0 {
				flags |= flagSamePosition
			}
			length += stream.planStream(flags, rowCount)
			b.pageStreams = append(b.pageStreams, stream)
			previousCellCount = cellCount
		}
	}
	return length
}

// appendPage appends the last planned page, with a zero CRC.
func (b *pageBuilder) appendPage(buffer []byte, firstRow, rowCount, unitCount int) []byte {
	end := len(buffer) + unitCount*UnitSize
	buffer = binary.AppendUvarint(slices.Grow(buffer, unitCount*UnitSize), uint64(len(b.pageStreams)))
	for _, stream := range b.pageStreams {
		buffer = stream.appendStream(buffer, firstRow, rowCount)
		stream.first = stream.end
	}
	buffer = appendZeros(buffer, end-pageTrailerLength-len(buffer))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(rowCount))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(b.pageKeyStreamCount))
	return appendZeros(buffer, crcLength)
}
