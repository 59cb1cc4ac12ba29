package readwire

import (
	"encoding/binary"
	"errors"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/varint"
)

// One-way messages. A store sends MethodReply on the connection that carried the MethodRequest.
const (
	MethodRequest transport.Method = 80
	MethodReply   transport.Method = 81
	// MethodCancel carries the IDs, as u64, of abandoned requests of its connection. The store may omit their replies.
	MethodCancel transport.Method = 200
)

// ErrMalformed reports a message that this package did not encode.
var ErrMalformed = errors.New("malformed read message")

const maxCount = 1<<31 - 1

func appendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(min(max(count, 0), maxCount)))
}

func readCount(input *varint.Reader) int { return int(input.ReadAtMost(maxCount)) }
