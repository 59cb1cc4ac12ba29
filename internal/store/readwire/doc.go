// Package readwire is the allocation-free codec of read requests and replies.
//
// A request and its reply are each one transport message, matched by a request ID. Replies may
// arrive in any order. A request is a header and a sequence of records:
//
//	header: id u64 | timestamp | route version | flags u8 | max bytes | [transaction u64 | sequence] | program
//	group:  0 | group ID u32 | required term u64 | required index u64
//	point:  1 | key
//	span:   2 | start | end | row limit
//
// A group record applies to the items after it, so one request can address every group of a store.
// A reply is the request ID, one result per item in request order, and the count of keys read:
//
//	reply:  id u64 | keys read u32 | result...
//	result: code u8 | [data] | [resume key | needed bytes]
//
// Fixed-width integers are little-endian, the others are uvarints, and byte strings have a uvarint
// length. Decoded slices are views into the message.
package readwire

import (
	"encoding/binary"
	"errors"

	"ordex/internal/transport"
)

// One-way messages. A store sends MethodReply on the connection that carried the MethodRequest.
const (
	MethodRequest transport.Method = 80
	MethodReply   transport.Method = 81
)

// ErrMalformed reports a message that this package did not encode.
var ErrMalformed = errors.New("malformed read message")

func appendBytes(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// cursor decodes fields from the front of data. After a failure data is empty and failed is set.
type cursor struct {
	data   []byte
	failed bool
}

func (c *cursor) fail() { c.data, c.failed = nil, true }

func (c *cursor) readByte() byte {
	if len(c.data) == 0 {
		c.fail()
		return 0
	}
	value := c.data[0]
	c.data = c.data[1:]
	return value
}

func (c *cursor) readUint64() uint64 {
	if len(c.data) < 8 {
		c.fail()
		return 0
	}
	value := binary.LittleEndian.Uint64(c.data)
	c.data = c.data[8:]
	return value
}

func (c *cursor) readUvarint() uint64 {
	value, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.fail()
		return 0
	}
	c.data = c.data[size:]
	return value
}

// readCount reads a uvarint that must fit a non-negative int32.
func (c *cursor) readCount() int {
	value := c.readUvarint()
	if value > maxCount {
		c.fail()
		return 0
	}
	return int(value)
}

const maxCount = 1<<31 - 1

func appendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(min(max(count, 0), maxCount)))
}

func (c *cursor) readBytes() []byte {
	data := c.data
	if len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		c.data = data[end:]
		return data[1:end:end]
	}
	length := c.readCount()
	if c.failed || length > len(c.data) {
		c.fail()
		return nil
	}
	field := c.data[:length:length]
	c.data = c.data[length:]
	return field
}
