package pgwire

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/exec"
)

const (
	inputBufferBytes = 4 << 10
	// maxMessageBytes limits every message but CopyData, which is streamed.
	maxMessageBytes = 32 << 20
	// headerBytes is the size of a message's type and length, and lengthBytes that of the length.
	headerBytes = 5
	lengthBytes = 4
)

// The types of frontend messages.
const (
	messageBind         = 'B'
	messageClose        = 'C'
	messageDescribe     = 'D'
	messageExecute      = 'E'
	messageFunctionCall = 'F'
	messageFlush        = 'H'
	messageParse        = 'P'
	messageQuery        = 'Q'
	messageSync         = 'S'
	messageTerminate    = 'X'
	messageCopyDone     = 'c'
	messageCopyData     = 'd'
	messageCopyFail     = 'f'
	messagePassword     = 'p'
)

// input splits the client's bytes into messages. A failed read consumes nothing that a later call
// needs, so reading can continue after an interruption.
type input struct {
	reader *bufio.Reader
	pool   *exec.MemoryPool
	// unreadBytes is the remaining length of the current message. readHeader skips it.
	unreadBytes int
	// reservedBytes is the pool reservation of a body that exceeds the buffer.
	reservedBytes int
}

// readHeader advances to the next message and returns its type. It invalidates the previous body.
func (in *input) readHeader() (messageType byte, err error) {
	in.releaseBody()
	if in.unreadBytes > 0 {
		skippedBytes, err := in.reader.Discard(in.unreadBytes)
		in.unreadBytes -= skippedBytes
		if err != nil {
			return 0, err
		}
	}
	header, err := in.reader.Peek(headerBytes)
	if err != nil {
		return 0, err
	}
	length := int(int32(binary.BigEndian.Uint32(header[1:])))
	if length < lengthBytes {
		return 0, &fatalError{sqlerror.Newf(pgerrcode.ProtocolViolation, "invalid message length %d", length)}
	}
	messageType, in.unreadBytes = header[0], length-lengthBytes
	_, err = in.reader.Discard(headerBytes)
	return messageType, err
}

// readBody returns the rest of the current message, or refuses it if it is longer than maxBytes.
func (in *input) readBody(maxBytes int) ([]byte, error) {
	length := in.unreadBytes
	if length > maxBytes {
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "message of %d bytes exceeds the limit of %d bytes", length, maxBytes)
	}
	if length <= inputBufferBytes {
		body, err := in.reader.Peek(length)
		if err != nil {
			return nil, err
		}
		in.unreadBytes = 0
		_, err = in.reader.Discard(length)
		return body, err
	}
	if err := in.pool.Reserve(context.Background(), length); err != nil {
		return nil, err
	}
	in.reservedBytes = length
	body := make([]byte, length)
	_, err := io.ReadFull(in, body)
	return body, err
}

// Read reads from the current message, and returns io.EOF at its end.
func (in *input) Read(destination []byte) (int, error) {
	if in.unreadBytes == 0 {
		return 0, io.EOF
	}
	byteCount, err := in.reader.Read(destination[:min(len(destination), in.unreadBytes)])
	in.unreadBytes -= byteCount
	return byteCount, err
}

func (in *input) releaseBody() {
	if in.reservedBytes > 0 {
		in.pool.Release(in.reservedBytes)
		in.reservedBytes = 0
	}
}
