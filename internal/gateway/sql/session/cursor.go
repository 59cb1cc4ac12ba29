package session

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// The bits of DeclareCursorStmt.Options.
const (
	cursorOptionBinary = 0x1
	cursorOptionScroll = 0x2
	cursorOptionHold   = 0x20
)

// runDeclare starts the query in a portal with the cursor's name.
func (s *Session) runDeclare(p *portal, prepared *preparedStatement, node *pg.DeclareCursorStmt, isLast bool) error {
	if node.Options&(cursorOptionBinary|cursorOptionScroll|cursorOptionHold) != 0 {
		return sqlerror.NewUnsupported("a BINARY, SCROLL or WITH HOLD cursor")
	}
	if isLast {
		return sqlerror.New(pgerrcode.NoActiveSQLTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	}
	plan, err := s.getExecutablePlan(p, prepared)
	if err != nil {
		return err
	}
	description := &preparedStatement{text: prepared.text, isQuery: true, columns: getResultColumns(plan.Statement)}
	cursor, err := s.openPortal([]byte(node.Portalname), description)
	if err != nil {
		return err
	}
	// The cursor outlives p, whose buffers the next statement reuses.
	cursor.context, cursor.parameterMemory, cursor.isStarted = p.context, p.parameterMemory, true
	p.context.Parameters, p.parameterData, p.parameterMemory = nil, nil, reservation{}
	if err = s.startQuery(cursor, plan, false); err == nil {
		err = s.admitClientWait(cursor)
	}
	if err != nil {
		// Without its parameters the statement cannot be retried.
		p.isFinal = true
		return err
	}
	p.command = "DECLARE CURSOR"
	return nil
}

func (s *Session) findCursor(name string) (*portal, error) {
	if cursor := s.portals[name]; cursor != nil && cursor.prepared != nil && cursor.prepared.isQuery {
		return cursor, nil
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidCursorName, `cursor "%s" does not exist`, name)
}

func (s *Session) runFetch(p *portal, node *pg.FetchStmt) error {
	cursor, err := s.findCursor(node.Portalname)
	if err != nil {
		return err
	}
	if node.Direction != pg.FetchDirection_FETCH_FORWARD || node.HowMany <= 0 {
		return sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "cursor can only scan forward")
	}
	p.kind, p.cursor, p.fetchCount = kindRead, cursor, node.HowMany
	if !cursor.isStarted {
		if err := s.startPortal(cursor, false); err != nil {
			return err
		}
	}
	if !node.Ismove {
		p.command, p.columns, p.countsSentRows = "FETCH", cursor.columns, true
		return nil
	}
	p.command = "MOVE"
	return s.discardRows(&p.result)
}

func (s *Session) runClose(p *portal, name string) error {
	if name == "" {
		p.command = "CLOSE CURSOR ALL"
		s.closePortals()
		return nil
	}
	p.command = "CLOSE CURSOR"
	_, err := s.findCursor(name)
	s.ClosePortal([]byte(name))
	return err
}
