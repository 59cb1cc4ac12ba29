package session

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/plancache"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// ExecuteText runs the statements of a query string, and commits its implicit transaction.
func (s *Session) ExecuteText(text string) error {
	if s.acceptsReplicationCommands {
		if isCommand, err := s.executeReplicationCommand(text); isCommand {
			return err
		}
	}
	s.statements.remove("")
	parsed, err := s.parseText(text)
	if err != nil {
		return convertPosition(err, text)
	}
	defer func() {
		s.releaseText()
		s.portals.unnamed.close()
		s.textStatement = preparedStatement{}
	}()
	if len(parsed) == 0 {
		err = s.client.SendCompletion("", NoRowCount)
	}
	for i := 0; i < len(parsed) && err == nil; i++ {
		var p *portal
		err = s.textStatement.initialize(text, parsed[i])
		if err == nil {
			p, err = s.portals.open(nil, &s.textStatement)
		}
		if err == nil {
			// Several statements form a transaction block, in which even the last can declare a cursor or lock a table.
			needsBlock := s.textStatement.utility.GetDeclareCursorStmt() != nil || s.textStatement.utility.GetLockStmt() != nil
			err = p.execute(0, i == len(parsed)-1 && (i == 0 || !needsBlock), i == len(parsed)-1)
		}
	}
	if err != nil {
		return err
	}
	return s.Sync()
}

// parseText returns statements whose trees and plans stay in memory, and are paid for, until releaseText.
func (s *Session) parseText(text string) (_ []plancache.Statement[*compiledPlan], err error) {
	s.releaseText()
	s.parsedStatements, err = s.engine.plans.Parse(s.parsedStatements, text, &s.textMemory)
	return s.parsedStatements, err
}

func (s *Session) releaseText() {
	clear(s.parsedStatements)
	s.parsedStatements = s.parsedStatements[:0]
	if cap(s.parsedStatements) > maxReusedStatementCount {
		s.parsedStatements = nil
	}
	s.textMemory.release()
}

// Execute sends up to maxRowCount rows of a portal, or all of them if it is 0.
func (s *Session) Execute(portalName []byte, maxRowCount int64) error {
	p, err := s.portals.find(portalName)
	if err != nil {
		return err
	}
	return p.execute(maxRowCount, p.isLastBeforeSync(), !s.client.HasQueuedRequest())
}

// isLastBeforeSync reports whether an implicit transaction can commit, and be retried, with the portal's statement.
func (p *portal) isLastBeforeSync() bool {
	prepared := p.prepared
	// COPY FROM ignores a Sync that precedes its data.
	if p.isStarted || p.transaction.GetStatus() != transaction.StatusIdle || prepared.utility.GetCopyStmt().GetIsFrom() {
		return false
	}
	switch {
	case p.transaction.IsSnapshotUsed():
		return p.client.IsSyncNext(false)
	case prepared.isQuery:
		return p.client.IsSyncNext(prepared.isWriting)
	case prepared.utility.GetIndexStmt().GetConcurrent():
		// As in PostgreSQL, it commits by itself whatever follows.
		return true
	}
	return p.client.IsSyncNext(prepared.utility != nil && prepared.utility.GetCopyStmt() == nil)
}

// Description is the shape of a statement or portal.
type Description struct {
	ParameterTypes []types.Type
	// Columns is nil if no rows are returned.
	Columns       []planner.ResultColumn
	ResultFormats []types.Format
}

// Prepare handles a Parse message.
func (s *Session) Prepare(name, text string, declaredTypes []types.Type) error {
	s.backend.BeginStatement(text, s.settings.Current)
	defer s.backend.EndStatement()
	if name == "" {
		s.statements.remove(name)
	}
	parsed, err := s.parseText(text)
	prepared := &preparedStatement{}
	switch {
	case err != nil:
	case len(parsed) > 1:
		err = sqlerror.New(pgerrcode.SyntaxError, "cannot insert multiple commands into a prepared statement")
	case len(parsed) == 1:
		err = prepared.initialize(text, parsed[0])
	}
	prepared.declaredTypes, prepared.hasHiddenTypes = declaredTypes, true
	if err == nil {
		err = s.statements.add(name, prepared)
	}
	return convertPosition(err, text)
}

// DescribeStatement handles a Describe message for a prepared statement.
func (s *Session) DescribeStatement(name []byte) (Description, error) {
	prepared, err := s.statements.find(name)
	if err != nil {
		return Description{}, err
	}
	prepared.hasHiddenTypes = false
	return Description{ParameterTypes: prepared.parameterTypes, Columns: prepared.columns}, nil
}

// CloseStatement removes a prepared statement, if it exists.
func (s *Session) CloseStatement(name []byte) { s.statements.remove(string(name)) }

// DescribePortal handles a Describe message for a portal.
func (s *Session) DescribePortal(name []byte) (Description, error) {
	p, err := s.portals.find(name)
	if err != nil {
		return Description{}, err
	}
	return Description{Columns: p.prepared.columns, ResultFormats: p.resultFormats}, nil
}

// ClosePortal removes a portal, if it exists.
func (s *Session) ClosePortal(name []byte) { s.portals.remove(name) }
