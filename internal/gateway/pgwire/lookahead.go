package pgwire

import (
	"encoding/binary"
	"time"
)

// syncWaitTimeout bounds the wait for the message after an Execute. A client can expect no reply before
// it has sent Sync or Flush, but it may expect the statement to run.
const syncWaitTimeout = time.Second

// IsSyncNext implements session.Client.
func (c *connection) IsSyncNext(mayWait bool) bool { return c.peekRequestType(mayWait) == messageSync }

// HasQueuedRequest implements session.Client.
func (c *connection) HasQueuedRequest() bool {
	messageType := c.peekRequestType(false)
	return messageType != 0 && messageType != messageSync
}

// peekRequestType returns the type of the next message that can affect the transaction, or 0 if none has arrived.
// It looks past the messages that cannot fail.
func (c *connection) peekRequestType(mayWait bool) byte {
	for offset := 0; ; {
		header := c.peekInput(offset, headerBytes, mayWait)
		if header == nil {
			return 0
		}
		bodyBytes := int(binary.BigEndian.Uint32(header[1:])) - lengthBytes
		switch messageType := header[0]; messageType {
		case messageFlush:
			if bodyBytes != 0 {
				return messageType
			}
			mayWait = false
		case messageClose:
			if _, _, err := decodeTarget(c.peekInput(offset+headerBytes, max(bodyBytes, 0), mayWait)); err != nil {
				return messageType
			}
		default:
			return messageType
		}
		offset += headerBytes + bodyBytes
	}
}

// peekInput returns byteCount unread bytes from offset on, or nil. The next read repeats any error.
func (c *connection) peekInput(offset, byteCount int, mayWait bool) []byte {
	end := offset + byteCount
	if end > c.input.reader.Buffered() {
		if !mayWait || end > inputBufferBytes {
			return nil
		}
		c.socket.setReadDeadline(time.Now().Add(syncWaitTimeout))
		defer c.socket.setReadDeadline(time.Time{})
	}
	data, err := c.input.reader.Peek(end)
	if err != nil {
		return nil
	}
	return data[offset:]
}
