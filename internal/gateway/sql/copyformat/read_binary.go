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

// readBinaryRow consumes one row of the binary format.
func (r *Reader) readBinaryRow() ([]byte, error) {
	r.lineNumber++
	if hasRow, err := r.input.require(1); !hasRow {
		return nil, cmp.Or(err, io.EOF) // The trailer is optional.
	}
	if err := r.requireBinary(2); err != nil {
		return nil, err
	}
	fieldCount := int(int16(binary.BigEndian.Uint16(r.input.unread)))
	if fieldCount == -1 {
		r.input.consume(2)
		return nil, r.input.checkEnd()
	}
	if fieldCount != len(r.parsers) && !r.acceptsAnyFieldCount {
		return nil, newFormatError(fmt.Sprintf("row field count is %d, expected %d", fieldCount, len(r.parsers)))
	}
	// Reading more input moves the buffer, so the row is measured before it is sliced.
	rowLength := 2
	for range fieldCount {
		if rowLength+4 > len(r.input.unread) {
			if err := r.requireBinary(rowLength + 4); err != nil {
				return nil, err
			}
		}
		length := int(int32(binary.BigEndian.Uint32(r.input.unread[rowLength:])))
		if length < -1 {
			return nil, newFormatError(fmt.Sprintf("invalid field size %d", length))
		}
		rowLength += 4 + max(length, 0)
	}
	if err := r.input.checkRowLength(rowLength); err != nil {
		return nil, err
	}
	if err := r.requireBinary(rowLength); err != nil {
		return nil, err
	}
	return r.input.consume(rowLength), nil
}

func (r *Reader) readBinaryFields() error {
	row, err := r.readBinaryRow()
	if err != nil {
		return err
	}
	row = row[2:]
	r.fields = r.fields[:0]
	for range r.parsers {
		length := int(int32(binary.BigEndian.Uint32(row)))
		end := 4 + max(length, 0)
		r.fields, row = append(r.fields, field{data: row[4:end], isNull: length < 0}), row[end:]
	}
	return nil
}
