package session

import (
	"cmp"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/activity"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

const (
	// maxReusedParameterBytes is the largest parameter buffer that the unnamed portal keeps.
	maxReusedParameterBytes = 4 << 10
)

var errPortalFinished = sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the portal cannot be run again")

var errPortalFailed = sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the portal cannot be run after its error")

// portal is one execution of a statement. Its remaining rows are those of held, then those of query
// or cursor, and then finalError or the end.
type portal struct {
	*components
	// prepared is nil once the portal is closed.
	prepared *preparedStatement
	// number orders the portals of a session by the time of their opening.
	number uint64
	// context starts with the parameterCount parameters of the client, whose bytes are in parameterData.
	context        expr.Context
	parameterCount int
	// parameterTypes has the types by which a client's parameters were parsed.
	parameterTypes  []types.Type
	parameterInputs []parameterInput
	parameterData   []byte
	parameterMemory exec.Reservation
	resultFormats   []types.Format
	isStarted       bool
	// counters are those of the running statement, or nil.
	counters *activity.StatementCounters
	// isHoldable marks a cursor WITH HOLD.
	isHoldable bool
	// openTime is set for a named portal.
	openTime time.Time
	// isInternal marks a statement that enforces a foreign key. Its own changes join those of the client's.
	isInternal bool
	// doDepth counts the DO statements inside which the portal runs.
	doDepth                 int
	planMemory, valueMemory statementMemory
	// sizeBytes is the part of the session's state that a named portal is charged.
	sizeBytes int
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
	// analyzedParts is nil unless EXPLAIN ANALYZE collects the queries of the parts in it.
	analyzedParts map[*planner.Part]*exec.Query
	// reader is that of query, once the transaction has gone on with another.
	reader *kv.Reader
	// queryRead is the transaction's GetQueryRead for query.
	queryRead *ddl.QueryRead
	// cursor is the portal from which a FETCH takes up to fetchCount rows.
	cursor     *portal
	fetchCount int64
	// unfetchedRowCount is what remains of the count of a FETCH that was closed before its last row. The cursor skips these rows.
	unfetchedRowCount int64
	// position is the number of rows that the portal has given, plus 1 once it has found their end.
	position   int64
	isAtEnd    bool
	finalError error

	kind    statementKind
	command string
	// rowCount is the count of the command tag. If countsSentRows is set, it is the number of rows sent.
	rowCount       int64
	countsSentRows bool
	// mayWaitForClient reports that admitClientWait has accepted the statement.
	mayWaitForClient bool
	sentBytes        int
	// isFinal reports that the statement has consumed input or sent output, so that it cannot be retried.
	isFinal bool
	// isCommitted reports that the statement's writes are durable, so that it must no longer fail.
	isCommitted bool
}

func (p *portal) initialize(owner *components) {
	p.components = owner
	p.planMemory, p.valueMemory = owner.newPlanMemory(), owner.newValueMemory()
	p.context.Session, p.context.Memory = functionHost{owner}, &p.valueMemory
	p.context.Interrupter = functionHost{owner}
}

// fail keeps a portal that outlives its error, through a savepoint, from resuming with rows missing.
func (p *portal) fail() {
	if p.cursor != nil {
		p.cursor.fail()
	}
	p.releaseResult()
	p.isStarted, p.finalError = true, errPortalFailed
}

// close releases the portal's memory. It keeps the command tag, since COMMIT closes its own portal.
func (p *portal) close() {
	if p.prepared == nil {
		return
	}
	if p.cursor != nil && p.fetchCount > 0 {
		p.cursor.unfetchedRowCount = p.fetchCount
	}
	p.releaseResult()
	p.prepared = nil
	p.parameterMemory.Release(p.engine.pool)
	p.planMemory.release()
	// Literals point into the text of their statement.
	clear(p.context.Parameters)
	clear(p.parameterInputs)
	if cap(p.parameterData)+cap(p.context.Parameters)*types.DatumSize > maxReusedParameterBytes {
		p.parameterData, p.parameterInputs, p.context.Parameters = nil, nil, nil
	}
}

func (p *portal) releaseResult() {
	p.closeQuery()
	p.held.release(p.engine.pool)
	p.valueMemory.release()
	p.firstRow, p.cursor = nil, nil
}

func (p *portal) closeQuery() {
	if p.query != nil {
		p.keyCount += p.query.Close()
		p.query = nil
	}
	if p.reader != nil {
		p.reader.End()
		p.reader = nil
	}
}

// readRow returns the portal's next row, or nil at the end or with an error.
func (p *portal) readRow() ([]types.Datum, error) {
	row, err := p.takeRow()
	if !p.isAtEnd {
		p.position++
	}
	p.isAtEnd = row == nil
	return row, err
}

func (p *portal) takeRow() (row []types.Datum, err error) {
	switch {
	case p.firstRow != nil:
		row, p.firstRow = p.firstRow, nil
		return row, nil
	case len(p.held.rows) > 0:
		row, p.held.rows = p.held.rows[0], p.held.rows[1:]
		return row, nil
	case p.held.overflow.hasUnreadRow():
		return p.held.overflow.readRow()
	case p.query != nil:
		if p.reader != nil {
			defer p.transaction.SetQueryRead(p.transaction.GetQueryRead())
			p.transaction.SetQueryRead(p.queryRead)
		}
		row, p.finalError = p.query.Next(p.getContext())
		// A query that has read ahead may have deferred the cancellation, which must not fail a later statement instead.
		if row != nil {
			if p.finalError = p.backend.GetCancellation(); p.finalError == nil {
				return row, nil
			}
		}
		p.closeQuery()
	case p.cursor != nil && p.fetchCount > 0:
		p.fetchCount--
		if p.cursor.prepared == nil {
			return nil, sqlerror.New(pgerrcode.InvalidCursorName, "the cursor was closed during a FETCH")
		}
		row, err = p.cursor.readRow()
		if row == nil {
			p.fetchCount = 0
		}
		return row, err
	}
	return nil, p.finalError
}

// startIfBound starts a read that has been bound and not yet executed.
func (p *portal) startIfBound() {
	if prepared := p.prepared; prepared != nil && !p.isStarted && prepared.isQuery && !prepared.isWriting {
		p.finalError = cmp.Or(p.start(false), p.detachReader())
		p.transaction.SettleAdvisoryCounts()
	}
}

// detachReader lets the portal's query, if it has one, go on at its snapshot while other statements run.
func (p *portal) detachReader() error {
	if p.query == nil || p.reader != nil {
		return nil
	}
	if err := p.transaction.LogWrites(p.getContext()); err != nil {
		p.fail()
		return err
	}
	p.reader = p.transaction.DetachReader()
	return nil
}
