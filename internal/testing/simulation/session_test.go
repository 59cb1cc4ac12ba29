package simulation

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

var errDisconnected = sqlerror.New(pgerrcode.ConnectionFailure, "the gateway is down")

// row has the values of a result row. One that is NULL or no integer is noInteger.
type row = []int

const noInteger = math.MinInt

// result is the reply to one request. rows has those of all statements, also before an error, and the rest describes the last.
type result struct {
	rows     []row
	command  string
	rowCount int
}

// protocol is a way to send a statement. Each takes its snapshot at another point.
type protocol string

const (
	simpleQuery      protocol = "simple"
	unnamedStatement protocol = "unnamed"
	namedStatement   protocol = "named"
)

// sqlSession drives a session.Session as package pgwire does. It implements session.Client, except for COPY.
type sqlSession struct {
	session.Client
	process *process
	server  *session.Session
	// statementNames has the prepared statements by their parameter count and text.
	statementNames map[string]string

	columns     []planner.ResultColumn
	environment *types.Environment
	isSyncNext  bool
	result      result
}

func openSession(gateway *node, settings map[string]string) (*sqlSession, error) {
	s := &sqlSession{process: gateway.getProcess(), statementNames: map[string]string{}}
	engine := s.process.acquireEngine()
	if engine == nil {
		return nil, errDisconnected
	}
	login, err := engine.FindLogin("ordex")
	if err == nil {
		s.server, err = engine.OpenSession(s, login, "", settings)
	}
	if err != nil {
		s.process.sessions.Done()
		return nil, s.convertError(err)
	}
	return s, nil
}

func (s *sqlSession) close() {
	s.server.Close()
	s.process.sessions.Done()
}

// convertError hides the outcome that a dead gateway can no longer send.
func (s *sqlSession) convertError(err error) error {
	if s.process.isDead() {
		return errDisconnected
	}
	return err
}

// send runs the statements of sql, which ";" separates, as one query string or pipeline. All have the same bigint parameters.
func (s *sqlSession) send(way protocol, sql string, parameters ...int) (result, error) {
	if s.process.isDead() {
		return result{}, errDisconnected
	}
	s.result = result{}
	var err error
	if way == simpleQuery {
		for index, parameter := range parameters {
			sql = strings.ReplaceAll(sql, fmt.Sprint("$", index+1), fmt.Sprintf("(%d)", parameter))
		}
		err = s.failOnError(s.server.ExecuteText(sql))
	} else {
		err = s.sendPipeline(way, strings.Split(sql, ";"), parameters)
	}
	s.server.PrepareForIdle()
	s.server.ReleaseUnusedSnapshot()
	return s.result, s.convertError(err)
}

func (s *sqlSession) failOnError(err error) error {
	if err == nil {
		return nil
	}
	return s.server.FailTransaction(err)
}

func (s *sqlSession) sendPipeline(way protocol, statements []string, parameters []int) (err error) {
	for index := 0; index < len(statements) && err == nil; index++ {
		s.isSyncNext = index == len(statements)-1
		err = s.failOnError(s.bindAndExecute(way, statements[index], parameters))
	}
	if syncError := s.failOnError(s.server.Sync()); err == nil {
		return syncError
	}
	return err
}

func (s *sqlSession) bindAndExecute(way protocol, sql string, parameters []int) error {
	key := fmt.Sprint(len(parameters), sql)
	name, isPrepared := s.statementNames[key]
	if way == unnamedStatement {
		name, isPrepared = "", false
	} else if !isPrepared {
		name = fmt.Sprint("statement", len(s.statementNames))
	}
	if !isPrepared {
		if err := s.server.Prepare(name, sql, slices.Repeat([]types.Type{types.Int8}, len(parameters))); err != nil {
			return err
		}
	}
	if way == namedStatement {
		s.statementNames[key] = name
	}
	binding := &session.Binding{StatementName: []byte(name)}
	for _, parameter := range parameters {
		binding.Parameters = append(binding.Parameters, fmt.Append(nil, parameter))
	}
	if err := s.server.Bind(binding); err != nil {
		return err
	}
	return s.server.Execute(nil, 0)
}

func (s *sqlSession) BeginRows(columns []planner.ResultColumn, _ []types.Format, environment *types.Environment) {
	s.columns, s.environment = columns, environment
}

func (s *sqlSession) SendRow(values []types.Datum, _ bool) (isFull bool, err error) {
	received := slices.Repeat(row{noInteger}, len(s.columns))
	for index, column := range s.columns {
		if values[index].IsNull() {
			continue
		}
		text := types.GetOutputFunc(column.Type, types.TextFormat)(nil, values[index], s.environment)
		if number, err := strconv.Atoi(string(text)); err == nil {
			received[index] = number
		}
	}
	s.result.rows = append(s.result.rows, received)
	return false, nil
}

func (s *sqlSession) SendCompletion(command string, rowCount int64) error {
	s.result.command, s.result.rowCount = command, int(rowCount)
	return nil
}

func (s *sqlSession) IsSyncNext(bool) bool             { return s.isSyncNext }
func (s *sqlSession) HasQueuedRequest() bool           { return !s.isSyncNext }
func (*sqlSession) BeginWait()                         {}
func (*sqlSession) EndWait()                           {}
func (*sqlSession) SetInterrupted(bool)                {}
func (*sqlSession) ReserveOutput(int) error            { return nil }
func (*sqlSession) TryFlush(int) (int, bool)           { return 0, true }
func (*sqlSession) Flush() error                       { return nil }
func (*sqlSession) SendNotice(string, *sqlerror.Error) {}
func (*sqlSession) SendSetting(_, _ string)            {}
