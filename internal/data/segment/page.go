package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// FieldMask selects the fields of a value that are decoded. Bit i stands for field i, and bit 63 for
// all later fields too. Any other field may become NULL, or be dropped from the end.
type FieldMask uint64

// AllFields restores values exactly.
const AllFields = ^FieldMask(0)

// getOutputKind returns the kind that is produced for a stream of the value. Position 0 is not a field.
func (m FieldMask) getOutputKind(stream *streamReader) encoding.CellKind {
	if stream.position <= 0 || stream.kind == encoding.CellRemainder || m>>min(stream.position-1, 63)&1 != 0 {
		return stream.kind
	}
	return encoding.CellNull
}

var errMalformedPage = fmt.Errorf("%w: malformed page", ErrCorrupt)

// noStream precedes the first stream of the key and of the value.
var noStream = streamReader{position: -1}

// Page decodes one page at a time. It performs no I/O, and allocates nothing once its buffers have
// grown. No contents make it panic. The zero value is ready for Load.
type Page struct {
	data                     []byte
	rowCount, keyStreamCount int
	streams                  []streamReader
	paddingLength            int

	cells   []encoding.Cell
	values  []int64
	scratch []byte
}

// Load parses the stream headers of data, a page of index that has passed Index.VerifyPage. p retains data.
func (p *Page) Load(index *Index, data []byte) error {
	end := len(data) - pageTrailerLength
	p.data = data
	p.rowCount = int(binary.LittleEndian.Uint16(data[end:]))
	p.keyStreamCount = int(binary.LittleEndian.Uint16(data[end+2:]))
	parser := pageParser{Reader: varint.NewReader(data[:end]), page: data, rowCount: p.rowCount, models: index.models}
	streamCount := int(parser.ReadAtMost(uint64(min(end/2, 1<<16))))
	p.streams = slices.Grow(p.streams[:0], streamCount)[:streamCount]
	previous := &noStream
	for streamIndex := range p.streams {
		if streamIndex == p.keyStreamCount {
			previous = &noStream
		}
		p.streams[streamIndex].parseHeader(&parser, previous)
		previous = &p.streams[streamIndex]
	}
	if parser.Err() != nil || p.keyStreamCount > streamCount || p.rowCount == 0 || p.rowCount > maxPageRowCount {
		*p = Page{}
		return errMalformedPage
	}
	p.paddingLength = parser.Len()
	return nil
}

// RowCount returns the number of entries in the page.
func (p *Page) RowCount() int { return p.rowCount }

// Err reports whether a result of SeekKey or AppendValue since Load is invalid.
func (p *Page) Err() error {
	for index := range p.streams {
		if p.streams[index].isMalformed {
			return errMalformedPage
		}
	}
	return nil
}

// SeekKey returns the first row whose key is at least target, which may be any byte string, or RowCount.
func (p *Page) SeekKey(target []byte) (row int, isEqual bool) {
	// Leading integer columns narrow [low, high) without restoring any key.
	p.cells = encoding.SplitKey(p.cells[:0], target, maxKeyCellCount)
	low, high := 0, p.rowCount
	position := 0
	for ; position < min(len(p.cells), p.keyStreamCount) && low < high; position++ {
		stream, kind := &p.streams[position], p.cells[position].Kind
		if stream.kind != kind || stream.presenceStart != 0 || !kind.HasPayload() || kind.HasText() {
			break
		}
		low, high = stream.findEqualRows(p.data, low, high, p.cells[position].Integer)
	}
	if low == high || position == len(p.cells) && position == p.keyStreamCount {
		return low, low < high
	}
	compareKey := func(row int) int {
		p.scratch = p.appendCells(p.scratch[:0], p.streams[:p.keyStreamCount], row, AllFields)
		order := bytes.Compare(p.scratch, target)
		isEqual = isEqual || order == 0
		return order
	}
	switch {
	case position == len(p.cells): // The start bound of a prefix.
		return low, compareKey(low) == 0
	case compareKey(high-1) < 0: // Typically the end bound of a prefix.
		return high, false
	}
	row = low + sort.Search(high-1-low, func(index int) bool { return compareKey(low+index) >= 0 })
	return row, isEqual
}

// AppendValue appends the value of one row, and decodes no other row.
func (p *Page) AppendValue(buffer []byte, row int, fields FieldMask) []byte {
	return p.appendCells(buffer, p.selectValueStreams(fields), row, fields)
}

// selectValueStreams returns the streams of the value up to the last selected field.
func (p *Page) selectValueStreams(fields FieldMask) []streamReader {
	streams := p.streams[p.keyStreamCount:]
	for len(streams) > 0 {
		position := streams[len(streams)-1].position
		if position <= 0 || fields>>min(position-1, 63) != 0 {
			break
		}
		streams = streams[:len(streams)-1]
	}
	return streams
}

func (p *Page) appendCells(buffer []byte, streams []streamReader, row int, fields FieldMask) []byte {
	for index := range streams {
		switch stream := &streams[index]; {
		case !stream.hasCell(p.data, row):
		case fields.getOutputKind(stream) == encoding.CellNull:
			buffer = encoding.AppendScalarCell(buffer, encoding.CellNull, 0)
		default:
			buffer = stream.appendCell(buffer, p.data, row)
		}
	}
	return buffer
}

// DecodeRows replaces the contents of rows with the entries [firstRow, endRow).
func (p *Page) DecodeRows(rows *Rows, firstRow, endRow int, fields FieldMask) error {
	return p.decodeStreams(rows, p.selectValueStreams(fields), firstRow, endRow, fields)
}

// DecodeKeys replaces the contents of rows with all keys of the page, and empty values.
func (p *Page) DecodeKeys(rows *Rows) error { return p.decodeStreams(rows, nil, 0, p.rowCount, 0) }

func (p *Page) decodeStreams(rows *Rows, valueStreams []streamReader, firstRow, endRow int, fields FieldMask) error {
	keyStreams := p.streams[:p.keyStreamCount]
	p.values = p.values[:0]
	p.startScan(keyStreams, firstRow, endRow, AllFields)
	p.startScan(valueStreams, firstRow, endRow, fields)
	data, ends := rows.strings.data[:0], rows.strings.ends[:0]
	for row := firstRow; row < endRow; row++ {
		data = appendNextCells(data, keyStreams, p.data, p.values, row)
		keyEnd := len(data)
		data = appendNextCells(data, valueStreams, p.data, p.values, row)
		ends = append(ends, uint32(keyEnd), uint32(len(data)))
		if len(data) > maxPageLogicalSize {
			return errMalformedPage
		}
	}
	rows.strings = stringList{data: data, ends: ends}
	return p.Err()
}

func (p *Page) startScan(streams []streamReader, firstRow, endRow int, fields FieldMask) {
	for index := range streams {
		stream := &streams[index]
		stream.outputKind = fields.getOutputKind(stream)
		if stream.outputKind.HasPayload() {
			p.values = stream.startScan(p.values, p.data, firstRow, endRow)
		}
	}
}
