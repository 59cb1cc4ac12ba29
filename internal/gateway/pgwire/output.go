package pgwire

import (
	"encoding/binary"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// The types of the backend messages that are encoded here and not by pgproto3.
const (
	messageParseComplete   = '1'
	messageBindComplete    = '2'
	messageCloseComplete   = '3'
	messageCommandComplete = 'C'
	messageDataRow         = 'D'
	messageEmptyQuery      = 'I'
	messageRowDescription  = 'T'
	messageReadyForQuery   = 'Z'
	messageNoData          = 'n'
	messagePortalSuspended = 's'
)

// outputBlock has capacity for the row that crosses the flush threshold.
type outputBlock [session.MaxOutputBytes + 8<<10]byte

// freeOutputBytes is the size up to which an output buffer is part of the cost of a connection.
const freeOutputBytes = 3 * session.MaxOutputBytes

var outputBlocks = sync.Pool{New: func() any { return new(outputBlock) }}

// output buffers backend messages. It holds a block only between a message and the next flush, so an
// idle connection has none.
type output struct {
	writer io.Writer
	block  *outputBlock
	buffer []byte
	// memory pays for a buffer of reservedBytes, which is at least freeOutputBytes.
	memory        exec.Reservation
	reservedBytes int
	// err is the first write error. Later output is dropped.
	err error
	// isParked is set while the connection waits for storage with buffered output. The goroutine that
	// clears it may flush; if that is the monitor's, it holds handover until it has finished.
	isParked atomic.Bool
	handover sync.Mutex
}

func (o *output) acquireBlock() {
	if o.block == nil {
		o.block = outputBlocks.Get().(*outputBlock)
		o.buffer = o.block[:0]
	}
}

// flush blocks until the socket has taken the buffer or the write is interrupted.
func (o *output) flush() error {
	if o.block == nil {
		return o.err
	}
	if o.err == nil {
		if _, err := o.writer.Write(o.buffer); err != nil {
			o.err = &fatalError{errDisconnected}
		}
	}
	outputBlocks.Put(o.block)
	o.block, o.buffer = nil, nil
	return o.err
}

func (o *output) flushIfFull() error {
	if len(o.buffer) < session.MaxOutputBytes {
		return nil
	}
	return o.flush()
}

// park lets the monitor flush the buffer, and reports whether unpark must follow.
func (o *output) park() bool {
	hasOutput := o.block != nil
	if hasOutput {
		o.isParked.Store(true)
	}
	return hasOutput
}

func (o *output) unpark() {
	if !o.isParked.CompareAndSwap(true, false) {
		o.handover.Lock()
		defer o.handover.Unlock()
	}
}

// flushIfParked starts a flush on a new goroutine, since the client may not be reading.
func (o *output) flushIfParked(goroutines *sync.WaitGroup) {
	if !o.isParked.Load() || !o.handover.TryLock() {
		return
	}
	if !o.isParked.CompareAndSwap(true, false) {
		o.handover.Unlock()
		return
	}
	goroutines.Go(func() {
		defer o.handover.Unlock()
		_ = o.flush() // The connection's next flush returns the error.
	})
}

// beginMessage appends a header, and returns the offset that endMessage needs to set its length.
func (o *output) beginMessage(messageType byte) (lengthOffset int) {
	o.acquireBlock()
	o.buffer = append(o.buffer, messageType, 0, 0, 0, 0)
	return len(o.buffer) - lengthBytes
}

func (o *output) endMessage(lengthOffset int) {
	binary.BigEndian.PutUint32(o.buffer[lengthOffset:], uint32(len(o.buffer)-lengthOffset))
}

func (o *output) writeMessage(messageType byte, body ...byte) {
	lengthOffset := o.beginMessage(messageType)
	o.buffer = append(o.buffer, body...)
	o.endMessage(lengthOffset)
}

// writeEncoded appends a message that is not on the path of a page query.
func (o *output) writeEncoded(message pgproto3.BackendMessage) {
	o.acquireBlock()
	if buffer, err := message.Encode(o.buffer); err != nil {
		o.err = &fatalError{sqlerror.Convert(err)}
	} else {
		o.buffer = buffer
	}
}

func getTypeOID(column *planner.ResultColumn) uint32 {
	if column.IsJSON {
		return pgtype.JSONOID
	}
	return column.Type.OID()
}

func (o *output) writeRowDescription(columns []planner.ResultColumn, formats []types.Format) {
	lengthOffset := o.beginMessage(messageRowDescription)
	buffer := binary.BigEndian.AppendUint16(o.buffer, uint16(len(columns)))
	for i := range columns {
		column := &columns[i]
		buffer = append(buffer, column.Name...)
		var tableOID, columnNumber int
		if column.Table != nil {
			tableOID, columnNumber = int(pgcatalog.ConvertIDToOID(column.Table.ID)), column.Table.GetColumnNumber(column.ColumnIndex)
		}
		buffer = binary.BigEndian.AppendUint32(append(buffer, 0), uint32(tableOID))
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(columnNumber))
		buffer = binary.BigEndian.AppendUint32(buffer, getTypeOID(column))
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(column.Type.Size()))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(column.Type.Modifier()))
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(session.GetFormat(formats, i)))
	}
	o.buffer = buffer
	o.endMessage(lengthOffset)
}

func (o *output) writeCommandComplete(command string, rowCount int64) {
	lengthOffset := o.beginMessage(messageCommandComplete)
	o.buffer = append(o.buffer, command...)
	if rowCount != session.NoRowCount {
		o.buffer = strconv.AppendInt(append(o.buffer, ' '), rowCount, 10)
	}
	o.buffer = append(o.buffer, 0)
	o.endMessage(lengthOffset)
}

// newErrorResponse converts err. Messages may quote bad input, which must not corrupt the response.
func newErrorResponse(severity string, err *sqlerror.Error) *pgproto3.ErrorResponse {
	sanitize := func(text string) string {
		return strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", `\0`), "\uFFFD")
	}
	response := &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: err.Code,
		Message: sanitize(err.Message), Detail: sanitize(err.Detail), Hint: sanitize(err.Hint), Where: sanitize(err.Where),
		Position:  int32(err.Position),
		TableName: err.TableName, ColumnName: err.ColumnName, ConstraintName: err.ConstraintName, Routine: err.Routine,
	}
	if err.Message == "" {
		// The field is mandatory, but pgproto3 omits an empty Message.
		response.UnknownFields = map[byte]string{'M': ""}
	}
	return response
}
