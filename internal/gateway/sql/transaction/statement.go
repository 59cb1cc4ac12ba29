package transaction

import (
	"context"
	"time"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/foreignkey"
	"ordex.invalid/ordex.git/internal/gateway/sql/objectlock"
)

// A statement may use 1/rowDigestPoolDivisor of the memory pool to avoid writing its rows again after a restart.
const rowDigestPoolDivisor = 8

// statementEffects is the part of a transaction's state that a restart or ROLLBACK TO undoes together with the writes. A copy
// is a savepoint, since its slices are only appended to.
type statementEffects struct {
	reads       readSet
	written     writeSet
	foreignKeys foreignkey.Queue
}

// statementStart is the state of the transaction before the current statement.
type statementStart struct {
	// isFirst reports that no earlier statement has used a snapshot.
	isFirst bool
	effects statementEffects
	locks   objectlock.Savepoint
	// isFirstWrite reports that the transaction had no kv.Transaction, and hasBegunWrites that an attempt has called BeginWrites.
	isFirstWrite, hasBegunWrites bool
	// hasKeptLocks reports a restart. The later attempts write only at confirmed snapshots.
	hasKeptLocks bool
	// expectedEntries and awaitedBuild belong to the current attempt of a statement that writes.
	expectedEntries expectedEntries
	awaitedBuild    *indexBuild
	// queryRead describes the current attempt of a query.
	queryRead *ddl.QueryRead
	// The other fields accumulate over the statement's attempts. lockedTableIDs has the tables that it uses with ChangesRows.
	lockedTableIDs              []uint32
	conflictCount, starvedCount int
	firstConflictTime           time.Duration
}

// BeginStatement precedes the first attempt of a statement.
func (t *Transaction) BeginStatement() {
	t.statement = statementStart{lockedTableIDs: t.statement.lockedTableIDs[:0]}
	t.saveStatementStart()
	t.keyChanges = nil
}

// saveStatementStart records the state that a restart of the statement returns to.
func (t *Transaction) saveStatementStart() {
	s := &t.statement
	s.isFirstWrite, s.hasBegunWrites, s.hasKeptLocks = t.writes == nil, false, false
	s.isFirst, s.effects, s.locks = !t.isSnapshotUsed, t.effects, t.locks.GetSavepoint()
}

// EndStatement follows a statement, whatever its outcome. Its query is closed, or has detached its reader.
func (t *Transaction) EndStatement() {
	t.ResumeUpdates()
	t.statement.expectedEntries = expectedEntries{}
	t.SettleAdvisoryCounts()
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
	options.MaxRowDigestBytes = int(t.services.Pool.GetLimitBytes() / rowDigestPoolDivisor)
	t.statement.expectedEntries, t.keyChanges = expectedEntries{}, nil
	t.statement.hasBegunWrites = true
	t.GetWrites().BeginStatement(options)
}

// RestartStatement follows kv.ErrRestartStatement, and precedes the next attempt. The statement's query is closed.
func (t *Transaction) RestartStatement(ctx context.Context) error {
	if err := t.pauseUpdatesIfStarved(ctx); err != nil {
		return err
	}
	t.effects, t.statement.hasKeptLocks = t.statement.effects, t.statement.hasBegunWrites
	if t.MayChangeSnapshot() {
		t.dropSnapshot()
	}
	if err := t.writes.RestartStatement(ctx); err != nil {
		return err
	}
	return t.waitForIndexBuild(ctx)
}
