package pgwire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// maxOutputBufferBytes keeps the length of a message within its 31 bits.
const maxOutputBufferBytes = math.MaxInt32

// This file and copy.go implement session.Client, which documents the methods.

func (c *connection) BeginRows(columns []planner.ResultColumn, formats []types.Format, environment *types.Environment) {
	if c.isSimpleQuery {
		c.output.writeRowDescription(columns, formats)
	}
	c.encoders = c.encoders[:0]
	c.columns, c.environment = columns, environment
	c.hasArrayColumn = false
	c.outputLimitBytes = c.session.GetOutputLimitBytes()
	for i := range columns {
		c.encoders = append(c.encoders, types.GetOutputFunc(columns[i].Type, session.GetFormat(formats, i)))
		c.hasArrayColumn = c.hasArrayColumn || columns[i].Type.IsArray
	}
}

func (c *connection) SendRow(row []types.Datum, isReserved bool) (isFull bool, err error) {
	o := &c.output
	o.acquireBlock()
	lengthOffset := len(o.buffer) + 1
	buffer := append(o.buffer, messageDataRow, 0, 0, 0, 0, byte(len(c.encoders)>>8), byte(len(c.encoders)))
	for i, encode := range c.encoders {
		buffer = append(buffer, 0xff, 0xff, 0xff, 0xff) // The length -1 means NULL.
		value, start := row[i], len(buffer)
		if value.IsNull() {
			continue
		}
		valueBytes := session.OutputBytesPerValueByte * len(value.Bytes())
		if c.hasArrayColumn && c.columns[i].Type.IsArray {
			valueBytes = session.EstimateOutputBytes(c.columns[i].Type, value)
		}
		// Growing the buffer needs the old and the new one at once.
		if neededBytes := 2*cap(buffer) + valueBytes; neededBytes > o.reservedBytes && !isReserved {
			if err := c.ReserveOutput(neededBytes); err != nil {
				return false, err
			}
		}
		buffer = encode(buffer, value, c.environment)
		binary.BigEndian.PutUint32(buffer[start-lengthBytes:], uint32(len(buffer)-start))
	}
	o.buffer = buffer
	o.endMessage(lengthOffset)
	return len(buffer) >= c.outputLimitBytes, nil
}

func (c *connection) ReserveOutput(byteCount int) error {
	if byteCount <= c.output.reservedBytes {
		return nil
	}
	if byteCount > maxOutputBufferBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the output of a row needs %d bytes, which exceeds the limit of %d bytes", byteCount, maxOutputBufferBytes)
	}
	pool, priority := c.input.pool, exec.PriorityOrdinary
	if byteCount <= pool.GetBriefBytes() {
		priority = exec.PrioritySmall
	}
	err := c.output.memory.GrowWith(c.session.GetBackend().GetContext(), pool, priority, byteCount)
	if err == nil {
		c.output.reservedBytes = byteCount
	}
	return err
}

func (c *connection) releaseOutputMemory() {
	c.output.memory.Release(c.input.pool)
	c.output.reservedBytes = freeOutputBytes
}

func (c *connection) Flush() error {
	if err := c.output.flush(); err != nil || len(c.socket.unsent) == 0 {
		return err
	}
	if _, err := c.socket.Write(nil); err != nil {
		c.output.err = &fatalError{errDisconnected}
	}
	return c.output.err
}

func (c *connection) TryFlush(maxBytes int) (byteCount int, isSent bool) {
	byteCount = len(c.output.buffer)
	if byteCount > maxBytes {
		return byteCount, false
	}
	c.socket.isNonblocking = true
	err := c.output.flush()
	c.socket.isNonblocking = false
	return byteCount, err == nil && len(c.socket.unsent) == 0
}

func (c *connection) SendCompletion(command string, rowCount int64) error {
	if command == "" {
		c.output.writeMessage(messageEmptyQuery)
	} else {
		c.output.writeCommandComplete(command, rowCount)
	}
	return c.output.flushIfFull()
}

func (c *connection) SendSuspension() { c.output.writeMessage(messagePortalSuspended) }

func (c *connection) SendNotice(severity string, notice *sqlerror.Error) {
	c.output.writeEncoded((*pgproto3.NoticeResponse)(newErrorResponse(severity, notice)))
	_ = c.output.flushIfFull() // The next flush returns the error, and the monitor cancels the statement.
}

func (c *connection) SendSetting(name, value string) {
	c.output.writeEncoded(&pgproto3.ParameterStatus{Name: name, Value: value})
}

func (c *connection) BeginWait() { c.isOutputParked = c.output.park() }

func (c *connection) EndWait() {
	if c.isOutputParked {
		c.output.unpark()
	}
}

func (c *connection) SetInterrupted(isInterrupted bool) {
	if isInterrupted {
		c.socket.setDeadline(expiredDeadline)
	} else {
		c.socket.setDeadline(time.Time{})
	}
}

func (c *connection) Disconnect() { c.terminate(errTerminated) }
