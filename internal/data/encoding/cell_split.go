package encoding

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"ordex.invalid/ordex.git/internal/data/types"
)

// CellEnd is what ReadCells reports for a cursor that has no more cells. It is never stored.
const CellEnd = CellRemainder + 1

// Cursor is the unread part of a key or value, which may be any byte string, within a larger buffer.
type Cursor struct {
	offset, end uint32
	state       cursorState
}

// cursorState says which kinds of cell can come next.
type cursorState uint8

const (
	atKeyStart cursorState = iota
	afterIndexID
	atKeyColumn
	atFixedLow
	atValueStart
	atValueField
	atRemainder
)

// NewKeyCursor returns a cursor for the key from offset start up to end.
func NewKeyCursor(start, end uint32) Cursor { return Cursor{start, end, atKeyStart} }

// NewValueCursor returns a cursor for a value. Its cells are one for the version, and one for each field.
func NewValueCursor(start, end uint32) Cursor { return Cursor{start, end, atValueStart} }

// StopSplitting makes all unread bytes one CellRemainder.
func (c *Cursor) StopSplitting() { c.state = atRemainder }

// cellHeader is what the first byte of a cell determines.
type cellHeader struct {
	kind CellKind
	// length is 1 if the first byte does not determine it.
	length    uint8
	nextState cursorState
	// immediate is the payload of an integer cell of length 1.
	immediate int8
}

// cellHeaders is indexed by the cursor's state and the first byte.
var cellHeaders = func() (headers [atRemainder + 1][256]cellHeader) {
	for tag := range 256 {
		headers[atKeyStart][tag] = cellHeader{kind: cellIndexID, length: IndexIDLength, nextState: afterIndexID}
		headers[atKeyColumn][tag] = buildKeyHeader(byte(tag))
		headers[atFixedLow][tag] = cellHeader{kind: cellKeyFixedLow, length: fixedLength / 2, nextState: atKeyColumn}
		headers[atValueField][tag] = buildFieldHeader(byte(tag))
		headers[atRemainder][tag] = cellHeader{kind: CellRemainder}
	}
	headers[afterIndexID] = headers[atKeyColumn]
	headers[afterIndexID][tagBucket] = cellHeader{kind: cellBucket, length: BucketHeaderLength, nextState: atKeyColumn}
	headers[atValueStart] = headers[atRemainder]
	headers[atValueStart][valueVersion] = cellHeader{kind: cellValueVersion, length: 1, nextState: atValueField}
	return headers
}()

func buildKeyHeader(tag byte) cellHeader {
	mask := getDirectionMask(tag)
	header := cellHeader{kind: CellKind(mask & 1), length: 1, nextState: atKeyColumn}
	switch {
	case columnLengths[tag] == 0:
		header.kind = CellRemainder
	case tag^mask == tagNullFirst:
		header.kind += cellKeyNullFirst
	case tag^mask == tagTerminated:
		header.kind += cellKeyText
	case tag^mask == tagFixed:
		header.kind += cellKeyFixedHigh
		header.length += fixedLength / 2
		header.nextState = atFixedLow
	default:
		header.kind += cellKeyInteger
		header.length = columnLengths[tag]
		header.immediate = int8((tag ^ mask - tagSmallInteger) ^ mask)
	}
	return header
}

func buildFieldHeader(tag byte) cellHeader {
	field, length := types.ReadPacked([]byte{tag, 256: 0}, 0)
	switch {
	case field.IsNull():
		return cellHeader{kind: CellNull, length: 1, nextState: atValueField}
	case field.IsScalar():
		return cellHeader{kind: CellInteger, length: uint8(length), nextState: atValueField, immediate: int8(field.Int())}
	}
	return cellHeader{kind: CellBytes, length: 1, nextState: atValueField}
}

// ReadCells reads the next cell of each cursor into kinds and payloads, which are as long as cursors.
// A text's payload is its position, for GetCellText.
//
// The cells at one position of many rows mostly have one kind, which makes every branch predictable.
func ReadCells(data []byte, cursors []Cursor, kinds []CellKind, payloads []int64) {
	kinds, payloads = kinds[:len(cursors)], payloads[:len(cursors)]
	for index := range cursors {
		cursor := &cursors[index]
		if cursor.offset == cursor.end {
			kinds[index] = CellEnd
			continue
		}
		tag := data[cursor.offset]
		header := cellHeaders[cursor.state][tag]
		kind, payload := header.kind, int64(header.immediate)
		end := cursor.offset + uint32(header.length)
		switch {
		case end > cursor.end || kind.HasText():
			kinds[index], payloads[index] = cursor.readText(data, kind)
			continue
		case header.length > 1:
			// word ends with the cell's last byte, in its highest bits.
			var word uint64
			if start := int(end) - 8; start >= 0 {
				word = binary.LittleEndian.Uint64(data[start : start+8 : start+8])
			} else {
				word = loadShortWord(data[:end])
			}
			isCanonical := true
			switch unusedBits := (72 - 8*header.length) & 63; kind {
			case CellInteger:
				payload = int64(word) >> unusedBits
				isCanonical = types.GetPackedScalarLength(payload) == int(header.length)
			case cellKeyInteger, cellKeyIntegerDescending:
				mask := getDirectionMask(tag)
				sign := int64(int8((tag^mask-tagSmallInteger)^mask) >> 7)
				payload = int64(bits.ReverseBytes64(word^uint64(sign))<<unusedBits>>unusedBits) ^ sign
				isCanonical = payload>>63 == sign && getIntegerLength(payload^int64(int8(mask))) == int(header.length)
			case cellIndexID:
				payload = int64(bits.ReverseBytes32(uint32(word >> 32)))
			case cellBucket:
				payload = int64(word >> 56)
			default:
				payload = int64(bits.ReverseBytes64(word) ^ signBit)
			}
			if !isCanonical {
				kinds[index], payloads[index] = cursor.readText(data, CellRemainder)
				continue
			}
		}
		kinds[index], payloads[index] = kind, payload
		cursor.offset, cursor.state = end, header.nextState
	}
}

func loadShortWord(data []byte) (word uint64) {
	for _, octet := range data {
		word = word>>8 | uint64(octet)<<56
	}
	return word
}

// getIntegerLength returns the number of bytes that appendInteger appends.
func getIntegerLength(value int64) int {
	if uint64(value) <= maxSmallInteger {
		return 1
	}
	return (bits.Len64(uint64(value^value>>63)|1) + 15) >> 3
}

// readText reads a cell whose first byte suggests kind. Anything but a complete, canonical text is a CellRemainder.
func (c *Cursor) readText(data []byte, kind CellKind) (CellKind, int64) {
	start := c.offset
	rest := data[start:c.end]
	switch kind {
	case cellKeyText, cellKeyTextDescending:
		if length := bytes.IndexByte(rest, getDirectionMask(rest[0])); length > 0 {
			c.offset, c.state = start+uint32(length)+1, atKeyColumn
			return kind, packTextPosition(start+1, c.offset-1)
		}
	case CellBytes:
		var scratch [1 + binary.MaxVarintLen64]byte
		field, length := types.ReadPacked(rest, 0)
		text := field.Bytes()
		if headerLength := length - len(text); headerLength == 1 || headerLength == len(types.AppendPackedLength(scratch[:0], len(text))) {
			c.offset += uint32(length)
			if len(text) >= decimalHeaderLength && text[0] == 0 {
				if scaled, scale, ok := parseDecimal(text); ok {
					return cellValueDecimal + CellKind(scale), scaled
				}
			}
			return kind, packTextPosition(start+uint32(headerLength), c.offset)
		}
	}
	c.offset = c.end
	return CellRemainder, packTextPosition(start, c.end)
}

func packTextPosition(start, end uint32) int64 { return int64(start)<<32 | int64(end) }

// GetCellText returns the text of a cell that ReadCells has read from data.
func GetCellText(data []byte, payload int64) []byte { return data[payload>>32 : uint32(payload)] }

// SplitKey appends the cells of key, which may be any byte string. Those after the first maxCellCount become one.
func SplitKey(cells []Cell, key []byte, maxCellCount int) []Cell {
	cursor := [...]Cursor{NewKeyCursor(0, uint32(len(key)))}
	var kind [1]CellKind
	var payload [1]int64
	for cursor[0].offset < cursor[0].end {
		if len(cells) == maxCellCount {
			cursor[0].StopSplitting()
		}
		ReadCells(key, cursor[:], kind[:], payload[:])
		cells = append(cells, Cell{kind[0], payload[0]})
	}
	return cells
}
