package session

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

var errTransactionFailed = sqlerror.New(pgerrcode.InFailedSQLTransaction,
	"current transaction is aborted, commands ignored until end of transaction block")

// Sync commits the implicit transaction, if there is one.
func (s *Session) Sync() error {
	if s.transaction.GetStatus() != transaction.StatusIdle {
		return nil
	}
	if s.transaction.HasChanges() || s.transaction.IsSnapshotUsed() && s.transaction.HoldsExplicitLocks() {
		s.backend.BeginStatement("COMMIT", s.settings.Current)
		defer s.backend.EndStatement()
	}
	return s.commit()
}

func isAllowedInFailedBlock(node *pg.Node) bool {
	kind := node.GetTransactionStmt().GetKind()
	return kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT || kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK ||
		kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO
}

func (p *portal) runTransactionStatement(node *pg.TransactionStmt) error {
	switch node.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		p.command = "BEGIN"
		return p.beginBlock(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_START:
		p.command = "START TRANSACTION"
		return p.beginBlock(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return p.endBlock(node)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg.TransactionStmtKind_TRANS_STMT_RELEASE, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return p.runSavepointStatement(node)
	}
	return sqlerror.NewUnsupported("a prepared transaction")
}

func (p *portal) beginBlock(modes []*pg.Node) error {
	if p.transaction.GetStatus() == transaction.StatusInBlock {
		p.sendWarning(pgerrcode.ActiveSQLTransaction, "there is already a transaction in progress")
	}
	if err := p.settings.SetTransactionModes(modes, true); err != nil {
		return err
	}
	p.transaction.BeginBlock()
	return nil
}

func (p *portal) endBlock(node *pg.TransactionStmt) error {
	if node.Chain {
		return sqlerror.NewUnsupported("AND CHAIN")
	}
	if p.transaction.GetStatus() == transaction.StatusIdle {
		p.sendWarning(pgerrcode.NoActiveSQLTransaction, "there is no transaction in progress")
	}
	if node.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK || p.transaction.GetStatus() == transaction.StatusFailed {
		p.command = "ROLLBACK"
		p.transaction.Rollback()
		return nil
	}
	// The transaction ends whatever the outcome, so nothing can be retried.
	p.command, p.isFinal = "COMMIT", true
	return p.commit()
}

// runSavepointStatement runs SAVEPOINT, RELEASE or ROLLBACK TO.
func (p *portal) runSavepointStatement(node *pg.TransactionStmt) error {
	if p.transaction.GetStatus() == transaction.StatusIdle {
		return sqlerror.New(pgerrcode.NoActiveSQLTransaction, "savepoints can only be used in transaction blocks")
	}
	switch node.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		p.command = "SAVEPOINT"
		if err := p.startBoundLocks(); err != nil {
			return err
		}
		// Such a portal outlasts ROLLBACK TO, which would undo a later flush of the writes that it reads.
		if p.portals.hasBoundOthers(p) {
			if err := p.transaction.LogWrites(p.getContext()); err != nil {
				return err
			}
		}
		if err := p.transaction.AddSavepoint(p.getContext(), node.SavepointName); err != nil {
			return err
		}
		return p.reserveState(0)
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		p.command = "RELEASE"
		return p.transaction.ReleaseSavepoint(node.SavepointName)
	}
	p.command = "ROLLBACK"
	return p.transaction.RollBackTo(p.getContext(), node.SavepointName)
}
