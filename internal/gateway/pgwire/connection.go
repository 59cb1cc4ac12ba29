package pgwire

import (
	"bufio"
	"errors"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/publisher"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// fatalErrorTimeout bounds the attempt to tell a client why its connection ends.
const fatalErrorTimeout = time.Second

var (
	errDisconnected = sqlerror.New(pgerrcode.ConnectionFailure, "connection to the client was lost")
	errTerminated   = sqlerror.New(pgerrcode.AdminShutdown, "terminating connection due to administrator command")
	errIdleTimeout  = sqlerror.New(pgerrcode.IdleInTransactionSessionTimeout,
		"terminating connection due to idle-in-transaction timeout")
)

// fatalError ends the connection. Any other error ends only the statement and its transaction.
type fatalError struct{ cause *sqlerror.Error }

func (e *fatalError) Error() string { return e.cause.Error() }
func (e *fatalError) Unwrap() error { return e.cause }

// The values of connection.state.
const (
	// stateBusy means that the connection is processing input.
	stateBusy = iota
	// stateBusyAtTick is stateBusy since before the monitor's last tick.
	stateBusyAtTick
	// stateReading means that the connection waits for input within a transaction or a pipeline.
	stateReading
	// stateIdle means that the connection waits for input, and that ending it would lose no work.
	stateIdle
	// stateDrained follows stateIdle when the server shuts down.
	stateDrained
)

// connection is one client connection. It implements session.Client.
type connection struct {
	server *Server
	socket socket
	// stream is the socket, or TLS over it.
	stream  net.Conn
	input   input
	output  output
	session *session.Session
	state   atomic.Int32
	// isStreaming is set in the mode CopyBoth.
	isStreaming atomic.Bool
	// terminationCause is set once another goroutine has ended the connection.
	terminationCause atomic.Pointer[sqlerror.Error]

	// isReady is set from ReadyForQuery until the next message.
	isReady bool
	// isSkippingToSync is set from an error in an extended-protocol message until the next Sync.
	isSkippingToSync bool
	isSimpleQuery    bool
	isOutputParked   bool

	binding session.Binding
	// The remaining fields describe the rows that are being sent.
	encoders         []columnEncoder
	columns          []planner.ResultColumn
	environment      *types.Environment
	outputLimitBytes int
}

func newConnection(server *Server, tcp *net.TCPConn) *connection {
	c := &connection{server: server, socket: socket{TCPConn: tcp}}
	c.input = input{reader: bufio.NewReaderSize(c, inputBufferBytes), pool: server.engine.GetMemoryPool()}
	c.setStream(&c.socket)
	c.output.reservedBytes = freeOutputBytes
	return c
}

func (c *connection) setStream(stream net.Conn) { c.stream, c.output.writer = stream, stream }

func (c *connection) serve() {
	defer c.close()
	if c.socket.open() != nil {
		return
	}
	err := c.startUp()
	for err == nil {
		err = c.handleMessage()
	}
	if cause := c.terminationCause.Load(); cause != nil && c.session != nil {
		err = cause
	}
	if !errors.Is(err, errDisconnected) {
		c.socket.setDeadline(time.Now().Add(fatalErrorTimeout))
		c.output.writeEncoded(newErrorResponse("FATAL", sqlerror.Convert(err)))
		_ = c.output.flush() // The connection ends either way.
	}
}

// terminate makes the connection send cause and end, once the caller has canceled its statement. Any goroutine may call it.
func (c *connection) terminate(cause *sqlerror.Error) {
	if c.terminationCause.CompareAndSwap(nil, cause) {
		_ = c.socket.CloseRead() // It fails only on a closed socket.
		// A client that does not read would block the next write.
		time.AfterFunc(fatalErrorTimeout, c.socket.shutDown)
	}
}

// close releases the connection. A panic ends only this connection, since a gateway's other clients
// share no mutable statement state with it.
func (c *connection) close() {
	if value := recover(); value != nil {
		slog.Error("panic in a client connection", "value", value, "stack", string(debug.Stack()))
	}
	c.socket.release()
	c.input.releaseBody()
	c.releaseOutputMemory()
	if c.session != nil {
		c.session.Close()
	}
}

// Read fills the input buffer. Its errors are fatal, except for the cancellation of a statement.
func (c *connection) Read(destination []byte) (int, error) {
	waitState, idleTimeout := int32(stateReading), time.Duration(0)
	if c.session != nil {
		c.session.ReleaseUnusedSnapshot()
		if c.isReady && c.session.GetStatus() == transaction.StatusIdle {
			waitState = stateIdle
		} else if c.isReady {
			idleTimeout = c.session.GetIdleTransactionTimeout()
		}
	}
	if idleTimeout > 0 {
		c.socket.setReadDeadline(time.Now().Add(idleTimeout))
		defer c.socket.setReadDeadline(time.Time{})
	}
	c.state.Store(waitState)
	byteCount, err := c.stream.Read(destination)
	switch {
	case !c.state.CompareAndSwap(waitState, stateBusy):
		return 0, &fatalError{errShutdown}
	case byteCount > 0 || err == nil:
		return byteCount, nil
	case !errors.Is(err, os.ErrDeadlineExceeded) || c.session == nil:
		return 0, &fatalError{errDisconnected}
	case idleTimeout > 0:
		return 0, &fatalError{errIdleTimeout}
	}
	if cause := c.session.GetBackend().GetCancellation(); cause != nil {
		return 0, cause
	}
	return 0, &fatalError{errDisconnected}
}

// handleMessage processes one message, and returns only the errors that end the connection.
func (c *connection) handleMessage() error {
	if c.output.reservedBytes > freeOutputBytes {
		if err := c.Flush(); err != nil {
			return err
		}
		c.releaseOutputMemory()
	}
	messageType, err := c.input.readHeader()
	if err != nil {
		return err
	}
	c.isReady = false
	switch {
	case (messageType == messageQuery || messageType == messageExecute) && c.terminationCause.Load() != nil:
		return errDisconnected
	case messageType == messageTerminate:
		return errDisconnected
	case messageType == messageSync:
		c.isSkippingToSync = false
	case c.isSkippingToSync:
		return c.flushErrorUnlessInputFollows(messageType)
	}
	err = c.dispatchMessage(messageType)
	if err != nil {
		// Any other outcome, such as that of a commit, is reported as usual. The next read ends the connection.
		if c.terminationCause.Load() != nil && (errors.Is(err, errDisconnected) || sqlerror.HasCode(err, pgerrcode.AdminShutdown)) {
			return errDisconnected
		}
		if _, isFatal := errors.AsType[*fatalError](err); isFatal || errors.Is(err, publisher.ErrClientTimeout) {
			return err
		}
		c.output.writeEncoded(newErrorResponse("ERROR", c.session.FailTransaction(err)))
	}
	switch {
	case messageType == messageSync || messageType == messageQuery || messageType == messageFunctionCall:
		return c.sendReady()
	case err != nil:
		c.isSkippingToSync = true
		return c.flushErrorUnlessInputFollows(messageType)
	}
	return c.output.flushIfFull()
}

// flushErrorUnlessInputFollows lets an error share one write with the ReadyForQuery of a Sync that has
// arrived, which halves the cost of a refusal.
func (c *connection) flushErrorUnlessInputFollows(messageType byte) error {
	if messageType != messageFlush && c.input.reader.Buffered() > c.input.unreadBytes {
		return nil
	}
	return c.output.flush()
}

func (c *connection) dispatchMessage(messageType byte) error {
	var handle func(*connection, []byte) error
	switch messageType {
	case messageBind:
		handle = (*connection).handleBind
	case messageExecute:
		handle = (*connection).handleExecute
	case messageQuery:
		handle = (*connection).handleQuery
	case messageParse:
		handle = (*connection).handleParse
	case messageDescribe:
		handle = (*connection).handleDescribe
	case messageClose:
		handle = (*connection).handleClose
	case messageSync:
		if err := c.session.StartBoundQueries(); err != nil {
			return err
		}
		return c.session.Sync()
	case messageFlush:
		if err := c.session.StartBoundQueries(); err != nil {
			return err
		}
		return c.output.flush()
	case messageCopyData, messageCopyDone, messageCopyFail:
		// The client sent these before it saw that its COPY had failed.
		c.isReady = true
		return nil
	case messageFunctionCall:
		return sqlerror.NewUnsupported("the function call protocol")
	default:
		return &fatalError{sqlerror.Newf(pgerrcode.ProtocolViolation, "invalid frontend message type %d", messageType)}
	}
	body, err := c.input.readBody(maxMessageBytes)
	if err != nil {
		return err
	}
	return handle(c, body)
}

func (c *connection) sendReady() error {
	c.session.PrepareForIdle()
	c.output.writeMessage(messageReadyForQuery, byte(c.session.GetStatus()))
	c.isReady = true
	return c.output.flush()
}

func (c *connection) handleQuery(body []byte) error {
	d := decoder{data: body}
	text := d.readString()
	if err := d.finish(); err != nil {
		return err
	}
	c.isSimpleQuery = true
	return c.session.ExecuteText(string(text))
}

func (c *connection) handleParse(body []byte) error {
	name, text, parameterTypes, err := decodeParse(body)
	if err == nil {
		err = c.session.Prepare(name, text, parameterTypes)
	}
	if err == nil {
		c.output.writeMessage(messageParseComplete)
	}
	return err
}

func (c *connection) handleBind(body []byte) error {
	err := decodeBind(body, &c.binding)
	if err == nil {
		err = c.session.Bind(&c.binding)
	}
	if err == nil {
		c.output.writeMessage(messageBindComplete)
	}
	if len(body) > inputBufferBytes {
		c.binding = session.Binding{} // It must not keep a body whose reservation ends.
	}
	return err
}

func (c *connection) handleDescribe(body []byte) error {
	isPortal, name, err := decodeTarget(body)
	if err != nil {
		return err
	}
	var description session.Description
	if isPortal {
		description, err = c.session.DescribePortal(name)
	} else {
		description, err = c.session.DescribeStatement(name)
	}
	if err != nil {
		return err
	}
	if !isPortal {
		oids := make([]uint32, len(description.ParameterTypes))
		for i, parameterType := range description.ParameterTypes {
			oids[i] = parameterType.OID()
		}
		c.output.writeEncoded(&pgproto3.ParameterDescription{ParameterOIDs: oids})
	}
	if description.Columns == nil {
		c.output.writeMessage(messageNoData)
	} else {
		c.output.writeRowDescription(description.Columns, description.ResultFormats)
	}
	return nil
}

func (c *connection) handleExecute(body []byte) error {
	d := decoder{data: body}
	portalName, maxRowCount := d.readString(), d.readInt32()
	if err := d.finish(); err != nil {
		return err
	}
	c.isSimpleQuery = false
	return c.session.Execute(portalName, int64(maxRowCount))
}

func (c *connection) handleClose(body []byte) error {
	isPortal, name, err := decodeTarget(body)
	if err != nil {
		return err
	}
	if isPortal {
		c.session.ClosePortal(name)
	} else {
		c.session.CloseStatement(name)
	}
	c.output.writeMessage(messageCloseComplete)
	return nil
}
