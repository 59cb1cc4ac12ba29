package copyformat

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
)

// requireBinary is require for input that must not end.
func (r *Reader) requireBinary(length int) error {
	isAvailable, err := r.input.require(length)
	if !isAvailable && err == nil {
		return newFormatError("unexpected EOF in COPY data")
	}
	return err
}

func (r *Reader) readBinaryHeader() error {
	const headerLength = len(binarySignature) + 8
	isAvailable, err := r.input.require(headerLength)
	if err != nil {
		return err
	}
	if !isAvailable || string(r.input.consume(len(binarySignature))) != binarySignature {
		return newFormatError("COPY file signature not recognized")
	}
	if flags := binary.BigEndian.Uint32(r.input.consume(4)); flags>>16 != 0 {
		return newFormatError("unrecognized critical flags in COPY file header")
	}
	extensionLength := int(binary.BigEndian.Uint32(r.input.consume(4)))
	if err := r.requireBinary(extensionLength); err != nil {
		return err
	}
	r.input.consume(extensionLength)
	return nil
}

// readBinaryRow consumes one row of the binary format, and sets fields.
func (r *Reader) readBinaryRow() ([]byte, error) {
	r.lineNumber++
	if len(r.input.unread) < 2 {
		if hasRow, err := r.input.require(1); !hasRow {
			return nil, cmp.Or(err, io.EOF) // The trailer is optional.
		}
		if err := r.requireBinary(2); err != nil {
			return nil, err
		}
	}
	if fieldCount := int(int16(binary.BigEndian.Uint16(r.input.unread))); fieldCount != len(r.fields) || fieldCount == 0 {
		if err := r.setBinaryFieldCount(fieldCount); err != nil {
			return nil, err
		}
	}
	for {
		// Reading more input moves the buffer, so the row is then divided again.
		rowLength, err := divideBinaryRow(r.input.unread, r.fields)
		if err == nil && rowLength <= min(len(r.input.unread), r.input.maxRowBytes) {
			return r.input.consume(rowLength), nil
		}
		if err := cmp.Or(err, r.input.checkRowLength(rowLength)); err != nil {
			return nil, err
		}
		if err := r.requireBinary(rowLength); err != nil {
			return nil, err
		}
	}
}

func (r *Reader) setBinaryFieldCount(fieldCount int) error {
	if fieldCount == -1 {
		r.input.consume(2)
		return r.input.checkEnd()
	}
	if fieldCount != len(r.parsers) && !r.acceptsAnyFieldCount {
		return newFormatError(fmt.Sprintf("row field count is %d, expected %d", fieldCount, len(r.parsers)))
	}
	r.fields = make([]field, max(fieldCount, 0))
	return nil
}

// divideBinaryRow sets fields from the row at the start of data. If data ends early, rowLength exceeds its length.
func divideBinaryRow(data []byte, fields []field) (rowLength int, err error) {
	rowLength = 2
	for index := range fields {
		start := rowLength + 4
		if start > len(data) {
			return start, nil
		}
		length := int(int32(binary.BigEndian.Uint32(data[rowLength:start])))
		fields[index].isNull = length < 0
		if length < 0 {
			if length != -1 {
				return 0, newFormatError(fmt.Sprintf("invalid field size %d", length))
			}
			length = 0
		}
		rowLength = start + length
		if rowLength > len(data) {
			return rowLength, nil
		}
		fields[index].data = data[start:rowLength]
	}
	return rowLength, nil
}
