package session

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

const maxSavepointCount = 10_000

// savepoint is what ROLLBACK TO restores. The snapshot is not part of it.
type savepoint struct {
	name string
	// lastPortalNumber is that of the last portal that was opened before it.
	lastPortalNumber                 uint64
	pendingSettings, currentSettings *settings
	writes                           kv.Savepoint
	writtenTableCount, writtenBytes  int
	// schemaChanges is nil if the transaction had none.
	schemaChanges *ddl.Savepoint
}

// runSavepointStatement runs SAVEPOINT, RELEASE or ROLLBACK TO.
func (s *Session) runSavepointStatement(p *portal, node *pg.TransactionStmt) error {
	if s.GetStatus() == StatusIdle {
		return sqlerror.New(pgerrcode.NoActiveSQLTransaction, "savepoints can only be used in transaction blocks")
	}
	if node.Kind == pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT {
		p.command = "SAVEPOINT"
		return s.addSavepoint(node.SavepointName)
	}
	t := &s.transaction
	for index, found := range slices.Backward(t.savepoints) {
		switch {
		case found.name != node.SavepointName:
		case node.Kind == pg.TransactionStmtKind_TRANS_STMT_RELEASE:
			p.command, t.savepoints = "RELEASE", t.savepoints[:index]
			return nil
		default:
			p.command, t.savepoints = "ROLLBACK", t.savepoints[:index+1]
			return s.rollBackTo(found)
		}
	}
	return sqlerror.Newf(pgerrcode.InvalidSavepointSpecification, `savepoint "%s" does not exist`, node.SavepointName)
}

func (s *Session) addSavepoint(name string) (err error) {
	t := &s.transaction
	if len(t.savepoints) >= maxSavepointCount {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a transaction can have at most %d unreleased savepoints", maxSavepointCount)
	}
	added := savepoint{
		name: name, lastPortalNumber: s.lastPortalNumber, pendingSettings: s.settings.pending, currentSettings: s.settings.current,
		writtenTableCount: len(t.writtenTables), writtenBytes: t.writtenBytes,
	}
	if t.writes != nil {
		added.writes = t.writes.GetSavepoint()
	}
	if t.schemaChanges != nil {
		if added.schemaChanges, err = t.schemaChanges.TakeSavepoint(s.activity.ctx); err != nil {
			return err
		}
	}
	t.savepoints = append(t.savepoints, added)
	return nil
}

// rollBackTo restores target. After an error the block is failed, and it can be called again.
func (s *Session) rollBackTo(target savepoint) (err error) {
	t := &s.transaction
	s.restorePortalsAndSettings(target)
	t.writtenTables, t.writtenBytes = t.writtenTables[:target.writtenTableCount], target.writtenBytes
	if t.writes != nil {
		if t.writes, err = t.writes.RollBackTo(s.activity.ctx, target.writes); err != nil {
			return err
		}
	}
	if err := s.restoreSchema(target.schemaChanges); err != nil {
		return err
	}
	s.setStatus(StatusInBlock)
	return nil
}

// restorePortalsAndSettings also follows an error, so that a timeout which was set after target does not
// apply to ROLLBACK TO.
func (s *Session) restorePortalsAndSettings(target savepoint) {
	s.closePortalsAfter(target.lastPortalNumber)
	s.settings.pending, s.settings.current = target.pendingSettings, target.currentSettings
}

func (s *Session) restoreSchema(target *ddl.Savepoint) error {
	switch t := &s.transaction; {
	case target != nil:
		t.schemaChanges.RollBackTo(target)
		t.schema = t.schemaChanges.GetCatalog()
	case t.schemaChanges != nil:
		t.schemaChanges.Rollback()
		t.schemaChanges = nil
		return s.loadCatalog()
	}
	return nil
}
