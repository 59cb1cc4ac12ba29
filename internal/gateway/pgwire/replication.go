package pgwire

import (
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// applyReplicationParameter takes the value of the startup parameter replication.
func (c *connection) applyReplicationParameter(value string) error {
	if value == "database" {
		return c.session.AcceptReplicationCommands()
	}
	isPhysical, err := types.ParseText(types.Bool, cmp.Or(value, "false"), &types.Environment{})
	switch {
	case err != nil:
		return sqlerror.Newf(pgerrcode.InvalidParameterValue, `invalid value for parameter "replication": "%s"`, value)
	case isPhysical.Bool():
		return sqlerror.NewUnsupported("physical replication").WithHint("Connect with replication=database.")
	}
	return nil
}

// The other methods implement publisher.Connection.

func (c *connection) BeginCopyBoth() {
	c.outputLimitBytes = session.MaxOutputBytes
	c.output.writeEncoded(&pgproto3.CopyBothResponse{})
	c.isStreaming.Store(true)
	c.TryFlush(math.MaxInt)
}

func (c *connection) EndCopyBoth(isComplete bool) {
	c.isStreaming.Store(false)
	if isComplete {
		c.EndCopyOut()
	}
}

func (c *connection) FlushWithin(timeout time.Duration) (isSent bool, err error) {
	_ = c.socket.SetWriteDeadline(time.Now().Add(timeout)) // A closed socket fails the write too.
	err = c.Flush()
	_ = c.socket.SetWriteDeadline(time.Time{})
	return len(c.socket.unsent) == 0, err
}

func (c *connection) PollCopyData() ([]byte, error) {
	// The end of the input counts only once all that precedes it has been read.
	isClosed := c.socket.isPeerClosed()
	header := c.peekArrivedInput(headerBytes)
	if header == nil || c.peekArrivedInput(min(1+int(binary.BigEndian.Uint32(header[1:])), inputBufferBytes)) == nil {
		if isClosed || c.terminationCause.Load() != nil {
			return nil, &fatalError{errDisconnected}
		}
		return nil, nil
	}
	switch messageType, err := c.input.readHeader(); {
	case err != nil:
		return nil, err
	case messageType == messageCopyData:
		return c.input.readBody(inputBufferBytes - headerBytes)
	case messageType == messageCopyDone:
		return nil, io.EOF
	case messageType == messageTerminate:
		return nil, &fatalError{errDisconnected}
	default:
		return nil, &fatalError{sqlerror.Newf(pgerrcode.ProtocolViolation, "unexpected message type 0x%02X during replication", messageType)}
	}
}

// peekArrivedInput returns the next byteCount bytes, or nil if it would have to wait for them.
func (c *connection) peekArrivedInput(byteCount int) []byte {
	if byteCount > c.input.reader.Buffered() {
		c.socket.setReadDeadline(expiredDeadline)
		defer c.socket.setReadDeadline(time.Time{})
	}
	data, err := c.input.reader.Peek(byteCount)
	if err != nil {
		return nil
	}
	return data
}
