package transaction

import (
	"context"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/foreignkey"
)

// statementStart is the state of the transaction before the current statement.
type statementStart struct {
	// isFirst reports that no earlier statement has used a snapshot.
	isFirst                       bool
	writtenBytes, writtenRowCount int
	writtenTableIDCount           int
	copiedTables                  []copiedTable
	foreignKeys                   foreignkey.Queue
	// usedTableCount is the length of writtenTables.
	usedTableCount int
	// expectedEntries and awaitedBuild belong to the current attempt of a statement that writes.
	expectedEntries expectedEntries
	awaitedBuild    *indexBuild
	// These two describe the current attempt of a query. The lock is that of a table or a sequence.
	queryRead        *ddl.QueryRead
	hasWaitedForLock bool
	// The other fields accumulate over the statement's attempts. lockedTableIDs has the tables that it uses with ChangesRows,
	// and usedTableIDs all that it writes or locks.
	lockedTableIDs, usedTableIDs []uint32
	bulkRestartCount             int
}

// BeginStatement precedes the first attempt of a statement.
func (t *Transaction) BeginStatement() {
	t.statement = statementStart{lockedTableIDs: t.statement.lockedTableIDs[:0], usedTableIDs: t.statement.usedTableIDs[:0]}
	t.saveStatementStart()
	t.keyChanges = nil
}

// saveStatementStart records the state that a restart of the statement returns to.
func (t *Transaction) saveStatementStart() {
	s := &t.statement
	s.isFirst, s.writtenBytes, s.writtenRowCount = !t.isSnapshotUsed, t.writtenBytes, t.writtenRowCount
	s.copiedTables, s.foreignKeys = t.copiedTables, t.foreignKeys
	s.usedTableCount, s.writtenTableIDCount = len(t.writtenTables), len(t.writtenTableIDs.list())
}

// EndStatement follows a statement, whatever its outcome. Its query is closed, or has detached its reader.
func (t *Transaction) EndStatement() {
	t.ResumeUpdates()
	t.statement.expectedEntries = expectedEntries{}
	t.settleWrittenTables()
	if read := t.statement.queryRead; read != nil && t.schemaChanges != nil {
		t.schemaChanges.RecordFinishedRead(read)
	}
	if t.advisoryLocks != nil {
		t.advisoryLocks.ReleaseUnused()
	}
	if t.writes != nil {
		t.writeMemory.ShrinkTo(t.services.Pool, t.writes.GetSizeBytes())
	}
	t.dropStatementSnapshot()
}

func (t *Transaction) dropStatementSnapshot() {
	if t.isSnapshotUsed && t.hasSnapshotPerStatement() {
		t.dropSnapshot()
	}
}

func (t *Transaction) hasSnapshotPerStatement() bool { return t.settings.Current.IsReadCommitted() }

// IsReadCommitted implements ddl.Host and foreignkey.Host.
func (t *Transaction) IsReadCommitted() bool { return t.hasSnapshotPerStatement() }

// MayChangeSnapshot reports whether the current statement can run again at a later snapshot.
func (t *Transaction) MayChangeSnapshot() bool {
	return t.statement.isFirst || t.hasSnapshotPerStatement()
}

// BeginWrites precedes UseTable and the writes of each attempt of a statement. It completes options with
// what the settings and the isolation level determine.
func (t *Transaction) BeginWrites(options kv.Statement) {
	options.MayChangeSnapshot, options.IsLastOfSnapshot = t.MayChangeSnapshot(), t.hasSnapshotPerStatement()
	options.LockTimeout = t.settings.Current.LockTimeout
	t.statement.expectedEntries = expectedEntries{}
	t.GetWrites().BeginStatement(options)
}

// RestartStatement follows kv.ErrRestartStatement, and precedes the next attempt. The statement's query is closed.
func (t *Transaction) RestartStatement(ctx context.Context) error {
	if err := t.pauseUpdatesIfStarved(ctx); err != nil {
		return err
	}
	t.writtenBytes, t.writtenRowCount = t.statement.writtenBytes, t.statement.writtenRowCount
	t.copiedTables, t.foreignKeys = t.statement.copiedTables, t.statement.foreignKeys
	if t.MayChangeSnapshot() {
		t.dropSnapshot()
	}
	if err := t.writes.RestartStatement(ctx); err != nil {
		return err
	}
	return t.waitForIndexBuild(ctx)
}
