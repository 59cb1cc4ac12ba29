package session

import (
	"cmp"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

// The bits of DeclareCursorStmt.Options.
const (
	cursorOptionBinary = 0x1
	cursorOptionScroll = 0x2
	cursorOptionHold   = 0x20
)

// runDeclare starts the query in a portal with the cursor's name.
func (p *portal) runDeclare(prepared *preparedStatement, node *pg.DeclareCursorStmt, isLast bool) error {
	if node.Options&(cursorOptionBinary|cursorOptionScroll) != 0 {
		return sqlerror.NewUnsupported("a BINARY or SCROLL cursor")
	}
	isHoldable := node.Options&cursorOptionHold != 0
	if isLast && !isHoldable {
		return sqlerror.New(pgerrcode.NoActiveSQLTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	}
	plan, err := p.getExecutablePlan(prepared)
	if err != nil {
		return err
	}
	if changesRows(plan) {
		return sqlerror.NewUnsupported("a cursor with data-modifying statements in WITH")
	}
	if isHoldable && len(plan.Locks) > 0 {
		return sqlerror.NewUnsupported("a cursor WITH HOLD that locks rows")
	}
	schema, err := p.transaction.GetCatalog(p.getContext())
	if err != nil {
		return err
	}
	description := &preparedStatement{text: prepared.text, sizeBytes: prepared.sizeBytes, isQuery: true, columns: getResultColumns(plan.Statement)}
	cursor, err := p.portals.open([]byte(node.Portalname), description)
	if err != nil {
		return err
	}
	// The cursor outlives p, whose buffers the next statement reuses.
	cursor.context = p.context
	cursor.parameterMemory = p.parameterMemory
	cursor.isStarted, cursor.isHoldable = true, isHoldable
	cursor.context.Memory = &cursor.valueMemory
	if isHoldable {
		cursor.context.Session = &heldCursorHost{functionHost: functionHost{p.components}, declaredSchema: schema}
	}
	cursor.planMemory, p.planMemory = p.planMemory, cursor.planMemory
	p.context.Parameters = nil
	p.parameterData = nil
	p.parameterMemory = exec.Reservation{}
	err = cursor.startQuery(plan, false)
	if err == nil && isHoldable && (p.transaction.HasChanges() || plan.Plan.HasSessionEffect()) {
		// A function such as nextval must not run after its transaction.
		// A held cursor streams from its snapshot, in which the transaction's own writes are missing once it has committed.
		err = cursor.holdRemainingRows()
	}
	if err == nil {
		err = cursor.admitClientWait()
	}
	if err != nil {
		// A restart of the statement needs the parameters, and the name.
		p.context.Parameters, p.parameterMemory = cursor.context.Parameters, cursor.parameterMemory
		cursor.context.Parameters, cursor.parameterMemory = nil, exec.Reservation{}
		p.portals.remove([]byte(node.Portalname))
		return err
	}
	p.command = "DECLARE CURSOR"
	return cursor.detachReader()
}

func (p *portal) runFetch(node *pg.FetchStmt) error {
	cursor, err := p.portals.findCursor(node.Portalname)
	if err != nil {
		return err
	}
	if err := p.finishEarlierFetch(cursor); err != nil {
		return err
	}
	skipCount, fetchCount, err := cursor.planFetch(node)
	if err != nil {
		return err
	}
	p.kind = kindRead
	p.cursor, p.fetchCount = cursor, skipCount
	if !cursor.isStarted {
		if err := cmp.Or(cursor.start(false), cursor.detachReader()); err != nil {
			return err
		}
	}
	if err := p.discardRows(); err != nil {
		return err
	}
	p.fetchCount = fetchCount
	if !node.Ismove {
		p.command = "FETCH"
		p.columns = cursor.columns
		p.countsSentRows = true
		return nil
	}
	p.command = "MOVE"
	if fetchCount == 0 && cursor.isOnRow() {
		p.rowCount = 1
		return nil
	}
	return p.discardRows()
}

// finishEarlierFetch advances cursor by the whole count of a FETCH whose rows the client has taken only in part.
func (p *portal) finishEarlierFetch(cursor *portal) (err error) {
	p.portals.visitOthers(p, func(earlier *portal) {
		if earlier.cursor == cursor && err == nil {
			err = earlier.holdFetchedRows()
		}
	})
	if err != nil {
		cursor.fail()
		return err
	}
	p.cursor, p.fetchCount, cursor.unfetchedRowCount = cursor, cursor.unfetchedRowCount, 0
	err = p.discardRows()
	if err == nil {
		p.cursor = nil
	}
	return err
}

func (p *portal) holdFetchedRows() error {
	for ; p.fetchCount > 0; p.fetchCount-- {
		row, err := p.cursor.readRow()
		if row != nil {
			err = p.holdRow(row[:len(p.columns)])
		}
		if row == nil || err != nil {
			p.fetchCount, p.finalError = 0, err
			return err
		}
	}
	return nil
}

func (p *portal) isOnRow() bool { return p.position > 0 && !p.isAtEnd }

// planFetch returns the rows that a FETCH or MOVE on this cursor skips, and those that it then takes.
func (p *portal) planFetch(node *pg.FetchStmt) (skipCount, fetchCount int64, err error) {
	distance, isSingleRow := node.HowMany, node.Direction == pg.FetchDirection_FETCH_RELATIVE
	switch node.Direction {
	case pg.FetchDirection_FETCH_BACKWARD:
		distance = -distance
	case pg.FetchDirection_FETCH_ABSOLUTE:
		distance, isSingleRow = distance-p.position, true
	}
	repeatsRow := distance == 0 && (p.isOnRow() && !node.Ismove || p.position > 0 && node.Direction == pg.FetchDirection_FETCH_ABSOLUTE)
	switch {
	case distance < 0 || repeatsRow:
		return 0, 0, sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "cursor can only scan forward")
	case isSingleRow && distance > 0:
		return distance - 1, 1, nil
	}
	return 0, distance, nil
}

func (p *portal) runClose(name string) error {
	if name == "" {
		p.command = "CLOSE CURSOR ALL"
		p.portals.CloseAfter(0)
		return nil
	}
	p.command = "CLOSE CURSOR"
	_, err := p.portals.findCursor(name)
	p.portals.remove([]byte(name))
	return err
}

func (p *portal) holdRemainingRows() error {
	defer p.closeQuery()
	for {
		row, err := p.query.Next(p.getContext())
		if row == nil {
			return err
		}
		if err := p.holdRow(row[:len(p.columns)]); err != nil {
			return err
		}
	}
}

func (h functionHost) ListCursors() (cursors []pgcatalog.Cursor) {
	for name, p := range h.portals.byName {
		if p.prepared != nil {
			cursors = append(cursors, pgcatalog.Cursor{Name: name, Statement: p.prepared.text, IsHoldable: p.isHoldable, OpenTime: p.openTime})
		}
	}
	return cursors
}
