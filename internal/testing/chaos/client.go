package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

// documentedSQLStates are the errors that any request may get while the cluster is disturbed.
var documentedSQLStates = []string{
	pgerrcode.SerializationFailure, pgerrcode.StatementCompletionUnknown, pgerrcode.DeadlockDetected,
	pgerrcode.InsufficientResources, pgerrcode.OutOfMemory, pgerrcode.QueryCanceled, pgerrcode.AdminShutdown,
	pgerrcode.CannotConnectNow, pgerrcode.SystemError, "72000",
}

// action is one kind of request. Its function fills the event and returns the request's error.
type action struct {
	name    string
	run     func(*client, context.Context, *history.Event) error
	timeout time.Duration
	// expectedSQLStates are errors that the action provokes.
	expectedSQLStates []string
}

// client performs actions on one connection to one gateway, and records them.
type client struct {
	*load
	name       string
	gateway    int
	random     *rand.Rand
	connection *pgconn.PgConn
	// statementNames holds the connection's prepared statements by SQL text.
	statementNames map[string]string
	prepareCount   int
	// isFinal marks events as final, and turns off timeouts and budgets that are meant to fail.
	isFinal bool
}

func (c *client) connect(ctx context.Context) (err error) {
	if c.connection == nil {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		c.connection, err = pgconn.Connect(ctx, c.dsns[c.gateway])
		c.statementNames = map[string]string{}
	}
	return err
}

func (c *client) disconnect() {
	if c.connection != nil {
		_ = c.connection.Conn().Close()
		c.connection = nil
	}
}

// perform runs an action and records it, unless the client cannot connect.
func (c *client) perform(ctx context.Context, a action) error {
	if err := c.connect(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	event := &history.Event{Client: c.name, Action: a.name, Gateway: c.gateway, IsFinal: c.isFinal, Start: c.history.GetTime(), Outcome: history.Succeeded}
	err := a.run(c, ctx, event)
	if err != nil {
		recordError(event, err, c.listAcceptedSQLStates(a))
	}
	c.history.Add(event)
	if c.connection.TxStatus() != 'I' {
		_, _ = c.execute(ctx, "ROLLBACK") // a failure closes the connection
	}
	if c.connection.IsClosed() || c.connection.TxStatus() != 'I' {
		c.disconnect()
	}
	if slices.Contains(a.expectedSQLStates, event.SQLState) {
		return nil
	}
	return err
}

// listAcceptedSQLStates returns the errors that a may get besides documentedSQLStates.
func (c *client) listAcceptedSQLStates(a action) []string {
	if c.hasFilledDisks != nil && !c.hasFilledDisks.Load() {
		return a.expectedSQLStates
	}
	return append([]string{pgerrcode.DiskFull}, a.expectedSQLStates...)
}

func recordError(event *history.Event, err error, expectedSQLStates []string) {
	event.Outcome, event.Error = history.Failed, err.Error()
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if isServerError {
		event.SQLState = serverError.Code
		if serverError.Detail != "" {
			event.Error += ": " + serverError.Detail
		}
		if !slices.Contains(documentedSQLStates, event.SQLState) && !slices.Contains(expectedSQLStates, event.SQLState) {
			event.AddViolation(history.Stability, "undocumented error: "+event.Error)
		}
	}
	isDefinite := isServerError && serverError.Severity == "ERROR" && serverError.Code != pgerrcode.StatementCompletionUnknown
	if event.CommitStart != 0 && !isDefinite {
		event.Outcome = history.Unknown
	}
}

// row is a result row in text format.
type row struct {
	fields []pgconn.FieldDescription
	values [][]byte
}

// get returns a column by name, and whether the result has it.
func (r row) get(name string) (value []byte, ok bool) {
	for index := range r.fields {
		if r.fields[index].Name == name {
			return r.values[index], true
		}
	}
	return nil, false
}

// getNumber returns -1, which no column holds, for a NULL, malformed or absent value.
func (r row) getNumber(name string) int64 {
	value, _ := r.get(name)
	number, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		return -1
	}
	return number
}

// query runs a statement with integer parameters, and returns the row count of its command tag.
// It picks one of the protocol's three ways at random, since they take snapshots at different points.
func (c *client) query(ctx context.Context, handleRow func(row), sql string, numbers ...int64) (int64, error) {
	var parameters [][]byte
	var replacements []string
	for index, number := range numbers {
		text := strconv.FormatInt(number, 10)
		parameters, replacements = append(parameters, []byte(text)), append(replacements, "$"+strconv.Itoa(index+1), text)
	}
	switch way := c.random.IntN(4); {
	case way == 0:
		results := c.connection.Exec(ctx, strings.NewReplacer(replacements...).Replace(sql))
		var rowCount int64
		for results.NextResult() {
			rowCount, _ = readResult(results.ResultReader(), handleRow) // Close repeats the error
		}
		return rowCount, results.Close()
	case way == 1 || strings.Contains(sql, "'"): // text with inlined values does not recur
		return readResult(c.connection.ExecParams(ctx, sql, parameters, nil, nil, nil), handleRow)
	}
	name, isPrepared := c.statementNames[sql]
	if !isPrepared {
		c.prepareCount++
		name = "statement_" + strconv.Itoa(c.prepareCount)
		if _, err := c.connection.Prepare(ctx, name, sql, nil); err != nil {
			return 0, err
		}
		c.statementNames[sql] = name
	}
	return readResult(c.connection.ExecPrepared(ctx, name, parameters, nil, nil), handleRow)
}

func readResult(reader *pgconn.ResultReader, handleRow func(row)) (int64, error) {
	for reader.NextRow() {
		handleRow(row{reader.FieldDescriptions(), reader.Values()})
	}
	tag, err := reader.Close()
	return tag.RowsAffected(), err
}

func (c *client) execute(ctx context.Context, sql string, numbers ...int64) (int64, error) {
	return c.query(ctx, func(row) {}, sql, numbers...)
}

// errInconsistent ends a transaction whose snapshot has been shown to be wrong.
var errInconsistent = errors.New("the snapshot is inconsistent")

// executeExactly runs a write whose row count the transaction's snapshot determines.
func (c *client) executeExactly(ctx context.Context, event *history.Event, expectedCount int64, sql string, numbers ...int64) error {
	rowCount, err := c.execute(ctx, sql, numbers...)
	if err == nil && rowCount != expectedCount {
		event.AddViolation(history.Snapshot, fmt.Sprintf("%.100s with %v affected %d rows; expected %d", sql, numbers, rowCount, expectedCount))
		return errInconsistent
	}
	return err
}

func (c *client) copyRows(ctx context.Context, table string, data io.Reader) error {
	_, err := c.connection.CopyFrom(ctx, data, "COPY "+table+" FROM STDIN")
	return err
}

func (c *client) begin(ctx context.Context) error {
	_, err := c.execute(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ")
	return err
}

func (c *client) commit(ctx context.Context, event *history.Event) error {
	event.CommitStart = c.history.GetTime()
	_, err := c.execute(ctx, "COMMIT")
	return err
}

// sleepRandomly waits for up to limit, and reports whether ctx is still active.
func sleepRandomly(ctx context.Context, random *rand.Rand, limit time.Duration) bool {
	return wait.Sleep(ctx, time.Duration(random.Int64N(int64(limit)))) == nil
}
