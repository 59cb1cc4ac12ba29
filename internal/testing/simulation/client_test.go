package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const (
	readCommitted  = "READ COMMITTED"
	repeatableRead = "REPEATABLE READ"
)

// faultSQLStates are the errors that any statement may get while the cluster is disturbed.
var faultSQLStates = []string{
	pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected, pgerrcode.StatementCompletionUnknown, pgerrcode.ConnectionFailure,
	pgerrcode.QueryCanceled, pgerrcode.LockNotAvailable, pgerrcode.SystemError, "72000",
}

// eventClock orders the events of all clients, of which many share one simulated instant.
var eventClock atomic.Int64

func getEventTime() int64 { return eventClock.Add(1) }

// client is what the actions of a workload run on. It connects when it needs to.
type client struct {
	cluster           *cluster
	random            *rand.Rand
	expectedSQLStates []string
	// hasTimeouts gives some sessions timeouts that interrupt ordinary statements.
	hasTimeouts bool
	gateway     *node
	session     *sqlSession
	// requestTime is the event time at which the last request was sent.
	requestTime int64
	// onAbort, unless nil, is called if the current action ends without a commit that may have succeeded.
	onAbort func()
}

// actionError is the panic value with which an error ends an action.
type actionError struct{ error }

func (c *cluster) newClient(random *rand.Rand, expectedSQLStates []string) *client {
	return &client{cluster: c, random: random, expectedSQLStates: expectedSQLStates, gateway: c.gateways[0]}
}

func (c *client) useGateway(gateway *node) {
	c.disconnect()
	c.gateway = gateway
}

func (c *client) connect() {
	var settings map[string]string
	if c.hasTimeouts {
		settings = map[string]string{"statement_timeout": draw(c.random, "0", "0", "3s", "100ms"), "lock_timeout": draw(c.random, "0", "0", "500ms")}
	}
	var err error
	c.session, err = openSession(c.gateway, settings)
	tracef("connects to %s with %v: %v", c.gateway, settings, err)
	c.abortOnError(err)
}

func (c *client) disconnect() {
	if c.session != nil {
		c.session.close()
		c.session = nil
	}
}

// perform runs action, rolls back what it leaves open, and returns the error that ended it.
func (c *client) perform(action func(*client)) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case actionError:
			err = value.error
		default:
			panic(value)
		}
		c.endTransaction()
	}()
	if c.session == nil {
		c.connect()
	}
	action(c)
	return nil
}

func (c *client) endTransaction() {
	isUsable := func() bool {
		return !c.session.process.isDead() && c.session.server.GetStatus() == transaction.StatusIdle
	}
	if c.session != nil && !isUsable() && c.random.IntN(4) > 0 {
		_, _ = c.send("ROLLBACK")
	}
	if c.session != nil && !isUsable() {
		c.disconnect()
	}
	if c.onAbort != nil {
		c.onAbort()
		c.onAbort = nil
	}
}

// send is sqlSession.send with a random protocol.
func (c *client) send(sql string, parameters ...int) (result, error) {
	way := draw(c.random, simpleQuery, unnamedStatement, namedStatement, namedStatement, namedStatement, namedStatement)
	tracef("> %s %v (%s)", whitespace.Replace(sql), parameters, way)
	c.requestTime = getEventTime()
	reply, err := c.session.send(way, sql, parameters...)
	if err != nil {
		tracef("< ERROR %s %v, after %v", sqlerror.Convert(err).Code, err, reply.rows)
	} else {
		tracef("< %s %d %v", reply.command, reply.rowCount, reply.rows)
	}
	return reply, err
}

var whitespace = strings.NewReplacer("\n", " ", "\t", "")

// abortOnError ends the action unless err is nil.
func (c *client) abortOnError(err error) {
	if c.checkError(err); err != nil {
		panic(actionError{err})
	}
}

func (c *client) checkError(err error) {
	if err != nil {
		code := sqlerror.Convert(err).Code
		c.check(slices.Contains(faultSQLStates, code) || slices.Contains(c.expectedSQLStates, code), stability, "unexpected error %s: %v", code, err)
	}
}

// succeeds runs sql, whose failure does not end the action.
func (c *client) succeeds(sql string, parameters ...int) bool {
	_, err := c.send(sql, parameters...)
	c.checkError(err)
	return err == nil
}

// query returns the rows of sql. An error ends the action.
func (c *client) query(sql string, parameters ...int) []row {
	reply, err := c.send(sql, parameters...)
	c.abortOnError(err)
	return reply.rows
}

// queryRow is query for a statement that must return one row.
func (c *client) queryRow(sql string, parameters ...int) row {
	rows := c.query(sql, parameters...)
	c.check(len(rows) == 1, completeness, "%s returned %d rows, expected 1", sql, len(rows))
	return rows[0]
}

// execute is query for a write, and returns the number of changed rows.
func (c *client) execute(sql string, parameters ...int) int {
	reply, err := c.send(sql, parameters...)
	c.abortOnError(err)
	return reply.rowCount
}

// changeRow is execute for a statement that must change one row.
func (c *client) changeRow(sql string, parameters ...int) {
	rowCount := c.execute(sql, parameters...)
	c.check(rowCount == 1, completeness, "%s changed %d rows, expected 1", sql, rowCount)
}

// failsWith reports whether sql fails with sqlState. Another error ends the action.
func (c *client) failsWith(sqlState, sql string, parameters ...int) bool {
	_, err := c.send(sql, parameters...)
	if !sqlerror.HasCode(err, sqlState) {
		c.abortOnError(err)
	}
	return err != nil
}

// begin starts a transaction at one of levels, and returns that.
func (c *client) begin(levels ...string) string {
	level := draw(c.random, levels...)
	c.query("BEGIN ISOLATION LEVEL " + level)
	return level
}

// pause lets other sessions and faults meet an open transaction. Few pauses are long.
func (c *client) pause() {
	time.Sleep(drawDuration(c.random, draw(c.random, 0, 0, 0, time.Millisecond, time.Millisecond, 20*time.Millisecond, 20*time.Millisecond, 300*time.Millisecond)))
}

// check fails the run unless isKept.
func (c *client) check(isKept bool, checked promise, format string, arguments ...any) {
	if !isKept {
		c.cluster.fail(checked, fmt.Sprintf(format, arguments...))
	}
}

// querySnapshot returns the rows of queries, which have two integer columns, at one snapshot that was requested at requestTime.
func (c *client) querySnapshot(queries ...string) (results [][]row, requestTime int64) {
	results, requestTime = make([][]row, len(queries)), getEventTime()
	if c.random.IntN(2) == 0 {
		c.begin(repeatableRead)
		for _, index := range c.random.Perm(len(queries)) {
			results[index] = c.query(queries[index])
			c.pause()
		}
		c.query("COMMIT")
		return results, requestTime
	}
	var branches []string
	for index, query := range queries {
		branches = append(branches, fmt.Sprintf("SELECT %d, * FROM (%s) q", index, query))
	}
	for _, tagged := range c.query(strings.Join(branches, " UNION ALL ")) {
		results[tagged[0]] = append(results[tagged[0]], tagged[1:])
	}
	return results, requestTime
}
