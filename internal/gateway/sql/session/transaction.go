package session

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// Status is the transaction status that ReadyForQuery reports.
type Status byte

const (
	// StatusIdle means no transaction, or an implicit one.
	StatusIdle Status = 'I'
	// StatusInBlock means that BEGIN has run.
	StatusInBlock Status = 'T'
	// StatusFailed means that a block has had an error, and awaits ROLLBACK or ROLLBACK TO.
	StatusFailed Status = 'E'
)

var errTransactionFailed = sqlerror.New(pgerrcode.InFailedSQLTransaction,
	"current transaction is aborted, commands ignored until end of transaction block")

// transaction is the state of the current transaction, implicit or not.
type transaction struct {
	// status is 0 before the first BEGIN, which means StatusIdle. sharedStatus is its copy for the
	// activity listing.
	status       Status
	sharedStatus atomic.Uint32
	// startTime is the value of now(), or 0 before the first statement.
	startTime int64
	// schema is the catalog of the snapshot, with the transaction's changes. It is nil without a snapshot.
	schema *catalog.Catalog
	// isSnapshotUsed reports that a statement has run on the snapshot, and not merely been planned.
	isSnapshotUsed bool
	// isTentative and confirmationError are set only within startFirstQuery.
	isTentative       bool
	confirmationError error
	// writes and schemaChanges are nil until they are needed.
	writes        *kv.Transaction
	writtenTables []*catalog.Table
	schemaChanges *ddl.Transaction
	// writeMemory covers the buffers of writes.
	writeMemory                   reservation
	writtenBytes, writtenRowCount int
	// savepoints is in the order of creation.
	savepoints []savepoint
}

// GetStatus returns the transaction status.
func (s *Session) GetStatus() Status {
	if s.transaction.status == 0 {
		return StatusIdle
	}
	return s.transaction.status
}

func (s *Session) setStatus(status Status) {
	if s.transaction.status != status {
		s.transaction.status = status
		s.transaction.sharedStatus.Store(uint32(status))
	}
}

func (s *Session) getTransactionTime() int64 {
	if s.transaction.startTime == 0 {
		s.transaction.startTime = types.ConvertFromTime(time.Now())
	}
	return s.transaction.startTime
}

// getCatalog returns the transaction's catalog. It takes the snapshot if there is none.
func (s *Session) getCatalog() (schema *catalog.Catalog, err error) {
	if s.transaction.schema == nil {
		if err = s.reader.Begin(s.activity.ctx); err == nil {
			err = s.loadCatalog()
		}
	}
	return s.transaction.schema, err
}

func (s *Session) loadCatalog() (err error) {
	if s.transaction.schema, err = s.engine.schemas.LoadCatalog(s.reader.Snapshot()); err != nil {
		s.reader.End()
	}
	return err
}

// useSnapshot must precede a statement's first read or write, and follow getCatalog.
func (s *Session) useSnapshot() error {
	if s.transaction.isSnapshotUsed = true; s.transaction.schemaChanges == nil {
		return nil
	}
	return s.transaction.schemaChanges.StageIndexes(s.activity.ctx)
}

// ReleaseUnusedSnapshot must be called before more input is read. A snapshot that was taken for
// planning may serve only the statements that had already arrived (I1).
func (s *Session) ReleaseUnusedSnapshot() {
	if t := &s.transaction; t.schema != nil && !t.isSnapshotUsed {
		s.releaseSnapshot()
	}
}

// releaseSnapshot discards the uncommitted writes and schema changes, and unpins the snapshot.
func (s *Session) releaseSnapshot() {
	t := &s.transaction
	if t.writes != nil {
		t.writes.Rollback()
		t.writeMemory.release(s.engine.pool)
		clear(t.writtenTables)
		t.writes, t.writtenTables, t.writtenBytes, t.writtenRowCount = nil, t.writtenTables[:0], 0, 0
	}
	if t.schemaChanges != nil {
		t.schemaChanges.Rollback()
		t.schemaChanges = nil
	}
	if t.schema != nil {
		s.reader.End()
		t.schema, t.isSnapshotUsed = nil, false
	}
}

func (s *Session) getWrites() *kv.Transaction {
	if s.transaction.writes == nil {
		if s.transaction.writes = s.reader.BeginTransaction(); s.GetStatus() == StatusInBlock {
			s.transaction.writes.KeepHistory(s.settings.current.memoryBudgetBytes)
		}
	}
	return s.transaction.writes
}

func (s *Session) checkWritable(command string) error {
	if s.settings.current.isReadOnly {
		return sqlerror.Newf(pgerrcode.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

// useTable makes the commit depend on the version of a table that the transaction writes.
func (s *Session) useTable(table *catalog.Table) {
	t := &s.transaction
	if writes := s.getWrites(); !slices.Contains(t.writtenTables, table) {
		if t.writtenTables = append(t.writtenTables, table); t.schemaChanges == nil || !t.schemaChanges.HasChanged(table) {
			writes.UseTable(table.ID, table.Version)
		}
	}
}

// accountWrites follows the writes of a row. It bounds the transaction's size and its buffers, and counts
// those against the gateway's memory.
func (s *Session) accountWrites(byteCount int) error {
	t := &s.transaction
	t.writtenRowCount++
	if t.writtenBytes += byteCount; t.writtenBytes > s.settings.current.maxTransactionBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded,
			"the transaction's writes exceed ordex.max_transaction_size (%d bytes)", s.settings.current.maxTransactionBytes).
			WithHint("Use several transactions, or raise the setting.")
	}
	if err := t.writeMemory.growTo(s.activity.ctx, s.engine.pool, t.writes.GetSizeBytes()); err != nil {
		return err
	}
	if t.writes.NeedsLargerBuffer() && s.engine.pool.GetReservedBytes() < s.engine.config.PoolBytes/4 {
		return nil
	}
	return t.writes.FlushIfFull(s.activity.ctx)
}

// convertWriteError turns a duplicate key into the violation of its index.
func (s *Session) convertWriteError(err error) error {
	if duplicate, isDuplicate := errors.AsType[*kv.KeyExistsError](err); isDuplicate {
		for _, table := range s.transaction.writtenTables {
			if table.FindIndexByID(encoding.GetIndexID(duplicate.Key)) != nil {
				return mutation.NewUniqueViolation(table, duplicate.Key)
			}
		}
	}
	return err
}

func (t *transaction) hasChanges() bool { return t.writes != nil || t.schemaChanges != nil }

// commitChanges makes the writes and schema changes durable, and releases the snapshot. No query is open.
func (s *Session) commitChanges() error {
	t := &s.transaction
	if t.schemaChanges != nil {
		if err := t.schemaChanges.PrepareCommit(); err != nil {
			return err
		}
	}
	if t.writes != nil {
		err := t.writes.Commit(s.activity.ctx)
		if sqlerror.HasCode(err, pgerrcode.SerializationFailure) && t.schemaChanges != nil && t.schemaChanges.RequiresNoWrites() {
			return sqlerror.Convert(err).WithHint("This schema change needs a table that nobody else writes to until the commit. " +
				"CREATE INDEX outside a transaction block does not.")
		}
		if err != nil {
			return s.convertWriteError(err)
		}
		s.engine.estimates.RecordWrites(t.writtenTables, t.writtenRowCount)
	}
	t.schemaChanges = nil
	s.releaseSnapshot()
	return nil
}

// commitTransaction ends the transaction, whether or not the commit succeeds.
func (s *Session) commitTransaction() error {
	s.closePortals()
	err := s.commitChanges()
	s.endTransaction(err == nil)
	return err
}

func (s *Session) endTransaction(isCommitted bool) {
	s.closePortals()
	s.releaseSnapshot()
	s.settings.endTransaction(isCommitted)
	s.transaction.startTime, s.transaction.savepoints = 0, nil
	s.setStatus(StatusIdle)
}

// Sync commits the implicit transaction, if there is one.
func (s *Session) Sync() error {
	if s.GetStatus() != StatusIdle {
		return nil
	}
	if s.transaction.hasChanges() {
		s.beginStatement("COMMIT")
		defer s.endStatement()
	}
	return s.commitTransaction()
}

func isAllowedInFailedBlock(node *pg.Node) bool {
	kind := node.GetTransactionStmt().GetKind()
	return kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT || kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK ||
		kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO
}

func (s *Session) runTransactionStatement(p *portal, node *pg.TransactionStmt) error {
	switch node.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		p.command = "BEGIN"
		return s.beginBlock(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_START:
		p.command = "START TRANSACTION"
		return s.beginBlock(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return s.endBlock(p, node)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg.TransactionStmtKind_TRANS_STMT_RELEASE, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return s.runSavepointStatement(p, node)
	}
	return sqlerror.NewUnsupported("a prepared transaction")
}

func (s *Session) beginBlock(modes []*pg.Node) error {
	if s.GetStatus() == StatusInBlock {
		s.sendWarning(pgerrcode.ActiveSQLTransaction, "there is already a transaction in progress")
	}
	if err := s.setTransactionModes(modes, true); err != nil {
		return err
	}
	s.setStatus(StatusInBlock)
	return nil
}

func (s *Session) endBlock(p *portal, node *pg.TransactionStmt) error {
	if node.Chain {
		return sqlerror.NewUnsupported("AND CHAIN")
	}
	if s.GetStatus() == StatusIdle {
		s.sendWarning(pgerrcode.NoActiveSQLTransaction, "there is no transaction in progress")
	}
	if node.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK || s.GetStatus() == StatusFailed {
		p.command = "ROLLBACK"
		s.endTransaction(false)
		return nil
	}
	p.command = "COMMIT"
	return s.commitTransaction()
}

// schemaHost implements ddl.Host.
type schemaHost struct{ session *Session }

func (h schemaHost) SendNotice(notice *sqlerror.Error) { h.session.sendNotice("NOTICE", notice) }
func (h schemaHost) GetReader() *kv.Reader             { return h.session.reader }
func (h schemaHost) GetWrites() *kv.Transaction        { return h.session.getWrites() }

func (s *Session) runSchemaStatement(p *portal, node *pg.Node, isLast bool) error {
	if err := s.checkWritable(p.command); err != nil {
		return err
	}
	schema, err := s.getCatalog()
	if err != nil {
		return err
	}
	t := &s.transaction
	isAlone := isLast && !t.isSnapshotUsed
	if t.isSnapshotUsed = true; t.schemaChanges == nil {
		t.schemaChanges = s.engine.schemas.Begin(schemaHost{s}, schema)
	}
	s.detachPortals(p)
	err = t.schemaChanges.Execute(s.activity.ctx, node, &p.context, isAlone)
	// A retry would scan the table again, only to meet the same writers.
	t.schema, p.isFinal = t.schemaChanges.GetCatalog(), t.schemaChanges.RequiresNoWrites()
	return err
}
