package session

import (
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

const (
	maxPortalCount = 1000
	// maxReusedParameterBytes is the largest parameter buffer that the unnamed portal keeps.
	maxReusedParameterBytes = 4 << 10
)

var errPortalFailed = sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the portal cannot be run after its error")

// portal is one execution of a statement. Its remaining rows are those of held, then those of query
// or cursor, and then finalError or the end.
type portal struct {
	// prepared is nil once the portal is closed.
	prepared *preparedStatement
	// number orders the portals of a session by the time of their opening.
	number uint64
	// context starts with the parameterCount parameters of the client, whose bytes are in parameterData.
	context         expr.Context
	parameterCount  int
	parameterData   []byte
	parameterMemory reservation
	resultFormats   []types.Format
	isStarted       bool
	result
}

// result is the part of a portal that starting it sets.
type result struct {
	// columns is nil if the statement returns no rows.
	columns []planner.ResultColumn
	// firstRow is a row that query has returned and that precedes all others, or nil.
	firstRow []types.Datum
	held     heldRows
	query    *exec.Query
	// cursor is the portal from which a FETCH takes up to fetchCount rows.
	cursor     *portal
	fetchCount int64
	finalError error

	kind    statementKind
	command string
	// rowCount is the count of the command tag. If countsSentRows is set, it is the number of rows sent.
	rowCount       int64
	countsSentRows bool
	// mayWaitForClient reports that admitClientWait has accepted the statement.
	mayWaitForClient bool
	// isFinal reports that the statement has consumed input or sent output, so that it cannot be retried.
	isFinal bool
	// isCommitted reports that the statement's writes are durable, so that it must no longer fail.
	isCommitted bool
}

// Binding holds the fields of a Bind message. A nil parameter is NULL.
type Binding struct {
	PortalName, StatementName       []byte
	Parameters                      [][]byte
	ParameterFormats, ResultFormats []types.Format
}

// Bind creates a portal. It keeps no reference to binding.
func (s *Session) Bind(binding *Binding) error {
	prepared, err := s.findStatement(binding.StatementName)
	if err != nil {
		return err
	}
	if err := s.checkNotFailed(prepared); err != nil {
		return err
	}
	if err := checkBinding(binding, prepared); err != nil {
		return err
	}
	p, err := s.openPortal(binding.PortalName, prepared)
	if err != nil {
		return err
	}
	p.resultFormats = append(p.resultFormats, binding.ResultFormats...)
	return s.bindParameters(p, binding)
}

func checkBinding(binding *Binding, prepared *preparedStatement) error {
	parameterCount, formatCount := len(binding.Parameters), len(binding.ParameterFormats)
	switch {
	case parameterCount != len(prepared.parameterTypes):
		return sqlerror.Newf(pgerrcode.ProtocolViolation, `bind message supplies %d parameters, but prepared statement "%s" requires %d`,
			parameterCount, string(binding.StatementName), len(prepared.parameterTypes))
	case formatCount > 1 && formatCount != parameterCount:
		return sqlerror.Newf(pgerrcode.ProtocolViolation, "bind message has %d parameter formats but %d parameters", formatCount, parameterCount)
	case len(binding.ResultFormats) > 1 && len(binding.ResultFormats) != len(prepared.columns):
		return sqlerror.Newf(pgerrcode.ProtocolViolation, "bind message has %d result formats but query has %d columns",
			len(binding.ResultFormats), len(prepared.columns))
	}
	return nil
}

func (s *Session) bindParameters(p *portal, binding *Binding) error {
	sizeBytes := 0
	for _, data := range binding.Parameters {
		sizeBytes += len(data)
	}
	if sizeBytes > maxReusedParameterBytes {
		if err := p.parameterMemory.growTo(s.activity.ctx, s.engine.pool, sizeBytes); err != nil {
			return err
		}
	}
	if cap(p.parameterData) < sizeBytes {
		p.parameterData = make([]byte, 0, sizeBytes)
	}
	// The input 'now' needs the time before the statement has begun.
	p.context.Environment = types.Environment{Location: s.settings.current.location, TransactionTime: s.getTransactionTime()}
	for i, data := range binding.Parameters {
		value := types.Null
		if data != nil {
			start := len(p.parameterData)
			p.parameterData = append(p.parameterData, data...)
			parse := types.GetInputFunc(p.prepared.parameterTypes[i], GetFormat(binding.ParameterFormats, i))
			var err error
			if value, err = parse(p.parameterData[start:len(p.parameterData):len(p.parameterData)], &p.context.Environment); err != nil {
				return addParameterContext(err, i)
			}
		}
		p.context.Parameters = append(p.context.Parameters, value)
	}
	p.parameterCount = len(binding.Parameters)
	return nil
}

func addParameterContext(err error, index int) error {
	cause, isSQLError := errors.AsType[*sqlerror.Error](err)
	if !isSQLError {
		return err
	}
	result := *cause
	result.Where = fmt.Sprintf("portal parameter $%d", index+1)
	return &result
}

// openPortal returns a portal without parameters. The empty name replaces the unnamed portal.
func (s *Session) openPortal(name []byte, prepared *preparedStatement) (*portal, error) {
	p := &s.unnamedPortal
	switch {
	case len(name) == 0:
		s.closePortal(p)
	case s.portals[string(name)] != nil:
		return nil, sqlerror.Newf(pgerrcode.DuplicateCursor, `cursor "%s" already exists`, string(name))
	case len(s.portals) >= maxPortalCount:
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a session can have at most %d open portals", maxPortalCount)
	default:
		p = &portal{}
		s.portals[string(name)] = p
	}
	s.lastPortalNumber++
	p.prepared, p.number, p.isStarted, p.parameterCount, p.context.Session = prepared, s.lastPortalNumber, false, 0, s
	p.parameterData, p.context.Parameters, p.resultFormats = p.parameterData[:0], p.context.Parameters[:0], p.resultFormats[:0]
	return p, nil
}

func (s *Session) findPortal(name []byte) (*portal, error) {
	p := &s.unnamedPortal
	if len(name) > 0 {
		p = s.portals[string(name)]
	}
	switch {
	case p != nil && p.prepared != nil:
		return p, nil
	case s.transaction.status == StatusFailed:
		return nil, errTransactionFailed
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidCursorName, `portal "%s" does not exist`, string(name))
}

// DescribePortal handles a Describe message for a portal.
func (s *Session) DescribePortal(name []byte) (Description, error) {
	p, err := s.findPortal(name)
	if err != nil {
		return Description{}, err
	}
	return Description{Columns: p.prepared.columns, ResultFormats: p.resultFormats}, nil
}

// ClosePortal removes a portal, if it exists.
func (s *Session) ClosePortal(name []byte) {
	if p, err := s.findPortal(name); err == nil {
		s.closePortal(p)
		delete(s.portals, string(name))
	}
}

func (s *Session) closePortals() { s.closePortalsAfter(0) }

func (s *Session) closePortalsAfter(number uint64) {
	if s.unnamedPortal.number > number {
		s.closePortal(&s.unnamedPortal)
	}
	if len(s.portals) == 0 {
		return
	}
	for name, p := range s.portals {
		if p.number > number {
			s.closePortal(p)
			delete(s.portals, name)
		}
	}
}

// failPortal keeps a portal that outlives its error, through a savepoint, from resuming with rows missing.
func (s *Session) failPortal(p *portal) {
	if p.cursor != nil {
		s.failPortal(p.cursor)
	}
	s.releaseResult(&p.result)
	p.isStarted, p.finalError = true, errPortalFailed
}

// closePortal releases the portal's memory. It keeps the command tag, since COMMIT closes its own portal.
func (s *Session) closePortal(p *portal) {
	if p.prepared == nil {
		return
	}
	s.releaseResult(&p.result)
	p.prepared = nil
	p.parameterMemory.release(s.engine.pool)
	if cap(p.parameterData)+cap(p.context.Parameters)*types.DatumSize > maxReusedParameterBytes {
		p.parameterData, p.context.Parameters = nil, nil
	}
}

func (s *Session) releaseResult(r *result) {
	r.closeQuery()
	r.held.release(s.engine.pool)
	r.firstRow, r.cursor = nil, nil
}

func (r *result) closeQuery() {
	if r.query != nil {
		r.query.Close()
		r.query = nil
	}
}

// readRow returns the portal's next row, or nil at the end or with an error.
func (s *Session) readRow(r *result) (row []types.Datum, err error) {
	switch {
	case r.firstRow != nil:
		row, r.firstRow = r.firstRow, nil
		return row, nil
	case len(r.held.rows) > 0:
		row, r.held.rows = r.held.rows[0], r.held.rows[1:]
		return row, nil
	case r.query != nil:
		if row, r.finalError = r.query.Next(s.activity.ctx); row != nil {
			return row, nil
		}
		r.closeQuery()
	case r.cursor != nil && r.fetchCount > 0:
		if r.fetchCount--; r.cursor.prepared == nil {
			return nil, sqlerror.New(pgerrcode.InvalidCursorName, "the cursor was closed during a FETCH")
		}
		return s.readRow(&r.cursor.result)
	}
	return nil, r.finalError
}

// detachPortals runs the open queries of all portals but current into memory. It precedes a write,
// which they must not see. A query whose rows do not fit ends in an error after those that do.
func (s *Session) detachPortals(current *portal) {
	detach := func(p *portal) {
		if prepared := p.prepared; prepared != nil && !p.isStarted && prepared.isQuery && !isWriting(prepared.describedPlan) {
			p.finalError = s.startPortal(p, false)
		}
		for p != current && p.query != nil {
			row, err := p.firstRow, error(nil)
			if p.firstRow = nil; row == nil {
				row, err = p.query.Next(s.activity.ctx)
			}
			if row != nil {
				err = s.holdRow(&p.held, row[:len(p.columns)])
			}
			if p.finalError = err; row == nil || err != nil {
				p.closeQuery()
			}
		}
	}
	detach(&s.unnamedPortal)
	for _, p := range s.portals {
		detach(p)
	}
}
