package workload

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	connectTimeout = 10 * time.Second
	// postgresEpoch is 2000-01-01 in Unix microseconds, the zero of binary timestamps.
	postgresEpoch = 946_684_800_000_000
	timeLayout    = "2006-01-02 15:04:05.999999-07"
)

// connect opens a connection whose session time zone is UTC.
func connect(ctx context.Context, dsn string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["timezone"] = "UTC"
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return pgconn.ConnectConfig(ctx, config)
}

// argument is a parameter value: text, or else an integer or a time in Unix microseconds.
type argument struct {
	number int64
	text   string
}

// client sends statements and hands out result rows without copying or allocating. It uses
// prepared statements with binary values, or literal SQL with text values.
type client struct {
	connection   net.Conn
	frontend     *pgproto3.Frontend
	isLiteral    bool
	isBroken     bool
	stopWatching func() bool

	bind    pgproto3.Bind
	buffer  []byte // parameter values, or the queued literal SQL
	current row
}

var binaryFormat = []int16{pgtype.BinaryFormatCode}

// dialClient connects and prepares statements. The connection closes when ctx ends.
func dialClient(ctx context.Context, dsn string, isLiteral bool, statements []*statement) (*client, error) {
	connection, err := connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	hijacked, err := prepareAndHijack(ctx, connection, isLiteral, statements)
	if err != nil {
		_ = connection.Conn().Close()
		return nil, err
	}
	c := &client{connection: hijacked.Conn, frontend: pgproto3.NewFrontend(hijacked.Conn, hijacked.Conn), isLiteral: isLiteral}
	c.current.isText = isLiteral
	c.stopWatching = context.AfterFunc(ctx, func() { _ = c.connection.Close() })
	return c, nil
}

func prepareAndHijack(ctx context.Context, connection *pgconn.PgConn, isLiteral bool, statements []*statement) (*pgconn.HijackedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if !isLiteral {
		for _, s := range statements {
			if _, err := connection.Prepare(ctx, s.name, s.sql, s.parameterTypes); err != nil {
				return nil, fmt.Errorf("prepare %s: %w", s.name, err)
			}
		}
	}
	if err := connection.SyncConn(ctx); err != nil {
		return nil, err
	}
	return connection.Hijack()
}

func (c *client) close() {
	c.stopWatching()
	c.isBroken = true
	_ = c.connection.Close()
}

// setTimeout bounds the following calls together.
func (c *client) setTimeout(now time.Time, timeout time.Duration) {
	_ = c.connection.SetDeadline(now.Add(timeout)) // fails only on a closed connection, as the next call will
}

// queue adds a statement to the next execute.
func (c *client) queue(s *statement, arguments ...argument) {
	if c.isLiteral {
		c.buffer = append(s.appendLiteralSQL(c.buffer, arguments), ';')
		return
	}
	c.buffer, c.bind.Parameters = c.buffer[:0], c.bind.Parameters[:0]
	for index, value := range arguments {
		start := len(c.buffer)
		c.buffer = appendBinaryValue(c.buffer, s.parameterTypes[index], value)
		c.bind.Parameters = append(c.bind.Parameters, c.buffer[start:])
	}
	c.bind.PreparedStatement = s.name
	c.bind.ParameterFormatCodes = binaryFormat
	c.bind.ResultFormatCodes = binaryFormat
	c.frontend.SendBind(&c.bind)
	c.frontend.SendExecute(&pgproto3.Execute{})
}

func appendBinaryValue(buffer []byte, oid uint32, value argument) []byte {
	switch oid {
	case pgtype.TextOID:
		return append(buffer, value.text...)
	case pgtype.Int4OID:
		return binary.BigEndian.AppendUint32(buffer, uint32(value.number))
	case pgtype.TimestamptzOID:
		return binary.BigEndian.AppendUint64(buffer, uint64(value.number-postgresEpoch))
	default:
		return binary.BigEndian.AppendUint64(buffer, uint64(value.number))
	}
}

// execute sends the queued statements in one round trip, passes each result row to handleRow, and
// returns the sum of the statements' row counts. Any error but a server's breaks the client.
func (c *client) execute(handleRow func(*row) error) (rowCount int64, err error) {
	if c.isLiteral {
		c.frontend.SendQuery(&pgproto3.Query{String: string(c.buffer)})
		c.buffer = c.buffer[:0]
	} else {
		c.frontend.SendSync(&pgproto3.Sync{})
	}
	return c.receiveResults(handleRow)
}

// executeWrites is execute for statements that must change expectedRowCount rows. Another count closes the
// client, since its transaction may be open.
func (c *client) executeWrites(expectedRowCount int64) error {
	rowCount, err := c.execute(rejectRow)
	if err != nil {
		return err
	}
	return c.checkRowCount(rowCount, expectedRowCount)
}

func (c *client) checkRowCount(rowCount, expectedRowCount int64) error {
	if rowCount == expectedRowCount {
		return nil
	}
	c.close()
	return newWrongAnswer(fmt.Sprintf("the statements affected %d rows; expected %d", rowCount, expectedRowCount))
}

// executeSQL runs a statement that returns no rows.
func (c *client) executeSQL(sql string) error {
	c.frontend.SendQuery(&pgproto3.Query{String: sql})
	_, err := c.receiveResults(rejectRow)
	return err
}

func rejectRow(*row) error { return newWrongAnswer("a statement without a result returned a row") }

func (c *client) receiveResults(handleRow func(*row) error) (rowCount int64, err error) {
	var serverError error
	for err = c.frontend.Flush(); err == nil; {
		var message pgproto3.BackendMessage
		message, err = c.frontend.Receive()
		switch message := message.(type) {
		case *pgproto3.DataRow:
			c.current.values = message.Values
			err = handleRow(&c.current)
		case *pgproto3.CommandComplete:
			if space := bytes.LastIndexByte(message.CommandTag, ' '); space >= 0 {
				rowCount += parseInteger(message.CommandTag[space+1:])
			}
		case *pgproto3.ErrorResponse:
			serverError = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			if serverError != nil && message.TxStatus != 'I' && c.executeSQL("ROLLBACK") != nil {
				c.close()
			}
			return rowCount, serverError
		}
	}
	c.close()
	if serverError != nil {
		// Not wrapped: an error that ends the session does not say whether a commit took effect.
		return 0, fmt.Errorf("%w after %s", err, serverError.Error())
	}
	return 0, err
}

// row is a result row, valid until the next one arrives. Its getters return invalidNumber for
// NULL and malformed values, which then fail the comparison with the expected value.
type row struct {
	values [][]byte
	isText bool
}

const invalidNumber = math.MinInt64

func (r *row) getInt64(column int) int64 {
	switch value := r.values[column]; {
	case r.isText:
		return parseInteger(value)
	case len(value) == 8:
		return int64(binary.BigEndian.Uint64(value))
	}
	return invalidNumber
}

func (r *row) getInt32(column int) int64 {
	switch value := r.values[column]; {
	case r.isText:
		return parseInteger(value)
	case len(value) == 4:
		return int64(int32(binary.BigEndian.Uint32(value)))
	}
	return invalidNumber
}

// getTime returns Unix microseconds.
func (r *row) getTime(column int) int64 {
	if !r.isText {
		return r.getInt64(column) + postgresEpoch
	}
	parsed, err := time.Parse(timeLayout, string(r.values[column]))
	if err != nil {
		return invalidNumber
	}
	return parsed.UnixMicro()
}

func (r *row) String() string { return fmt.Sprintf("%q", r.values) }

func parseInteger(text []byte) int64 {
	number, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return invalidNumber
	}
	return number
}
