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
	c.outputLimitBytes = c.session.GetOutputLimitBytes()
	for i := range columns {
		c.encoders = append(c.encoders, newColumnEncoder(columns[i].Type, session.GetFormat(formats, i)))
	}
}

type columnEncoder struct {
	appendValue types.OutputFunc
	outputCopy  types.OutputCopy
	isArray     bool
}

func newColumnEncoder(t types.Type, format types.Format) columnEncoder {
	return columnEncoder{types.GetOutputFunc(t, format), types.GetOutputCopy(t, format), t.IsArray}
}

func (c *connection) SendRow(row []types.Datum, isReserved bool) (isFull bool, err error) {
	const nullLength = math.MaxUint32
	o, encoders := &c.output, c.encoders
	o.acquireBlock()
	lengthOffset := len(o.buffer) + 1
	buffer := append(o.buffer, messageDataRow, 0, 0, 0, 0, byte(len(encoders)>>8), byte(len(encoders)))
	for i, value := range row[:len(encoders)] {
		switch outputCopy := encoders[i].outputCopy; {
		case value.IsNull():
			buffer = binary.BigEndian.AppendUint32(buffer, nullLength)
		case outputCopy == types.CopiesScalar64:
			buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, 8), uint64(value.Int()))
		case outputCopy == types.CopiesScalar32:
			buffer = binary.BigEndian.AppendUint64(buffer, 4<<32|uint64(uint32(value.Int())))
		case outputCopy == types.CopiesBytes && lengthBytes+value.Length() <= cap(buffer)-len(buffer):
			buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(value.Length())), value.Bytes()...)
		default:
			if buffer, err = c.appendColumn(buffer, i, value, isReserved); err != nil {
				return false, err
			}
		}
	}
	o.buffer = buffer
	o.endMessage(lengthOffset)
	return len(buffer) >= c.outputLimitBytes, nil
}

// appendColumn appends the length and the output of a value that is not NULL, and reserves the memory for that.
func (c *connection) appendColumn(buffer []byte, index int, value types.Datum, isReserved bool) ([]byte, error) {
	encoder, valueBytes := &c.encoders[index], session.OutputBytesPerValueByte*value.Length()
	if encoder.isArray {
		valueBytes = session.EstimateOutputBytes(c.columns[index].Type, value)
	}
	// Growing the buffer needs the old and the new one at once.
	if neededBytes := 2*cap(buffer) + valueBytes; neededBytes > c.output.reservedBytes && !isReserved {
		if err := c.ReserveOutput(neededBytes); err != nil {
			return nil, err
		}
	}
	lengthOffset := len(buffer)
	buffer = encoder.appendValue(append(buffer, 0, 0, 0, 0), value, c.environment)
	binary.BigEndian.PutUint32(buffer[lengthOffset:], uint32(len(buffer)-lengthOffset-lengthBytes))
	return buffer, nil
}

func (c *connection) ReserveOutput(byteCount int) error {
	if byteCount <= c.output.reservedBytes {
		return nil
	}
	if byteCount > maxOutputBufferBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the output of a row needs %d bytes, which exceeds the limit of %d bytes", byteCount, maxOutputBufferBytes)
	}
	pool, priority := c.input.pool, exec.PriorityOrdinary
	if byteCount <= pool.GetShortStatementBytes() {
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
