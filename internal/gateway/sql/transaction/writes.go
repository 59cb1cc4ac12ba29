package transaction

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// A transaction is bulk work above bulkWriteBytes, and may then pause after every pacedRowCount rows.
const bulkWriteBytes, pacedRowCount = 256 << 10, 64

// writeSet describes the rows that a transaction has written or locked. Their keys are in its kv.Transaction.
type writeSet struct {
	// tables has the versions of a table that statements have used, without those that addTable has replaced.
	tables              []*catalog.Table
	sizeBytes, rowCount int
	published           publishedWrites
}

func (s *writeSet) hasTable(tableID uint32) bool {
	return slices.ContainsFunc(s.tables, func(table *catalog.Table) bool { return table.ID == tableID })
}

// addTable adds a version of a table. It replaces the last one, unless that is the first or has an index that table lacks,
// so that a migration does not keep a descriptor for each of its steps. Savepoints share the previous slice.
func (s *writeSet) addTable(table *catalog.Table) {
	if slices.Contains(s.tables, table) {
		return
	}
	firstIndex := slices.IndexFunc(s.tables, func(other *catalog.Table) bool { return other.ID == table.ID })
	for index := len(s.tables) - 1; firstIndex >= 0 && index > firstIndex; index-- {
		if last := s.tables[index]; last.ID != table.ID {
			continue
		} else if !slices.ContainsFunc(last.Indexes, func(old *catalog.Index) bool { return table.FindIndexByID(old.ID) == nil }) {
			s.tables = slices.Concat(s.tables[:index], s.tables[index+1:])
		}
		break
	}
	s.tables = append(s.tables, table)
}

// findTable returns the table that has the index of key, or nil.
func (s *writeSet) findTable(key []byte) *catalog.Table {
	for _, table := range s.tables {
		if table.FindIndexByID(encoding.GetIndexID(key)) != nil {
			return table
		}
	}
	return nil
}

// HasWritten implements ddl.Host.
func (t *Transaction) HasWritten(tableID uint32) bool { return t.effects.written.hasTable(tableID) }

// GetWrites returns the write buffer, which it creates on first use.
func (t *Transaction) GetWrites() *kv.Transaction {
	if t.writes == nil {
		t.writes = t.services.Client.BeginTransaction(t.reader)
		t.writes.UseAdvisoryLocks(t.advisoryLocks)
		t.writes.TrackAccess(t.access)
		t.id.Store(t.writes.GetID())
	}
	return t.writes
}

func (t *Transaction) saveWrites(saved kv.Savepoint) restoreFunc {
	effects := t.effects
	return func(ctx context.Context) error {
		t.effects = effects
		t.access.ReleaseLocks()
		if t.writes == nil {
			return nil
		}
		return t.writes.RollBackTo(ctx, saved)
	}
}

// CheckWritable refuses command in a read-only transaction.
func (t *Transaction) CheckWritable(command string) error {
	if t.importedTimestamp != 0 {
		return sqlerror.NewUnsupported(command + " after SET TRANSACTION SNAPSHOT")
	}
	if t.isReadingPast() {
		return sqlerror.Newf(pgerrcode.ReadOnlySQLTransaction, "cannot execute %s while ordex.read_time is set", command)
	}
	if t.settings.Current.IsReadOnly || t.IsOnStandby() {
		return sqlerror.Newf(pgerrcode.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

// UseTable locks a table whose rows the statement writes or, unless isWritten, locks, and makes the commit depend on its version.
// If the snapshot may lack a schema change, it returns kv.ErrRestartStatement where the statement can run again under the new catalog.
func (t *Transaction) UseTable(ctx context.Context, table *catalog.Table, use TableUse, isWritten bool) error {
	if err := table.CheckVerified(); err != nil {
		return err
	}
	mode := metapb.ModeRowShare
	if isWritten {
		if err := table.CheckWritable(); err != nil {
			return err
		}
		mode = metapb.ModeRowExclusive
	}
	if needsNewSnapshot, err := t.lockTable(ctx, table.ID, mode); needsNewSnapshot || err != nil {
		return cmp.Or(err, kv.ErrRestartStatement)
	}
	if hasWaited, err := t.waitForUpdatePause(ctx, table, use, isWritten); hasWaited && t.MayChangeSnapshot() || err != nil {
		return cmp.Or(err, kv.ErrRestartStatement)
	}
	if isWritten {
		if err := t.checkPublications(ctx, table); err != nil {
			return err
		}
	}
	if use != AddsRows {
		t.statement.lockedTableIDs = appendUnique(t.statement.lockedTableIDs, table.ID)
		t.lockedTableIDs = appendUnique(t.lockedTableIDs, table.ID)
	}
	t.effects.written.addTable(table)
	switch {
	case t.HasChangedTable(table):
	case isWritten || t.services.Client.Node.GetClusterVersion() < version.Correctness:
		t.GetWrites().UseTable(table.ID, table.Version)
	default:
		t.GetWrites().Require(metapb.PreconditionKind_PRECONDITION_KIND_LOCKED_TABLE, uint64(table.ID), table.Version)
	}
	return nil
}

func appendUnique[T comparable](values []T, added T) []T {
	if slices.Contains(values, added) {
		return values
	}
	return append(values, added)
}

// AccountWrites follows the writes of a row. It bounds the transaction's size and its buffers, and counts
// those against the gateway's memory.
func (t *Transaction) AccountWrites(ctx context.Context, byteCount int) error {
	t.effects.written.rowCount++
	t.effects.written.sizeBytes += byteCount
	if t.effects.written.sizeBytes > t.settings.Current.MaxTransactionBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded,
			"the transaction's writes exceed ordex.max_transaction_size (%d bytes)", t.settings.Current.MaxTransactionBytes).
			WithHint("Use several transactions, or raise the setting.")
	}
	if t.effects.written.sizeBytes > bulkWriteBytes && t.effects.written.rowCount%pacedRowCount == 0 {
		wait.PauseBulkWork(ctx)
	}
	if t.hasWriteEstimate {
		t.hasWriteEstimate = false
		t.writeMemory.ShrinkTo(t.services.Pool, t.getWriteBufferBytes())
	}
	if err := t.ReserveWriteMemory(ctx, 0); err != nil {
		return err
	}
	if t.writes.NeedsLargerBuffer() && t.services.Pool.GetReservedBytes() < t.services.Pool.GetLimitBytes()/4 {
		return nil
	}
	return t.writes.FlushIfFull(ctx)
}

// ReserveWriteMemory grows writeMemory to the size of the buffers. Before it fills more than half of the pool, it waits for
// the running flushes and reuses their memory, which waiting for the pool would never free. pendingBytes is an estimate for the rest
// of the row. It raises the reservation to at most 3/8 of the pool, so that it does not refuse a row that fits.
func (t *Transaction) ReserveWriteMemory(ctx context.Context, pendingBytes int) error {
	pool := t.services.Pool
	t.hasWriteEstimate = t.hasWriteEstimate || pendingBytes > 0
	getRequiredBytes := func() int {
		usedBytes := t.getWriteBufferBytes()
		return max(usedBytes, min(usedBytes+pendingBytes, int(pool.GetLimitBytes()*3/8)))
	}
	missingBytes := getRequiredBytes() - t.writeMemory.GetReservedBytes()
	if missingBytes > 0 && pool.GetReservedBytes()+int64(missingBytes) > pool.GetLimitBytes()/2 {
		if err := t.writes.WaitForFlushes(ctx); err != nil {
			return err
		}
	}
	return t.writeMemory.GrowTo(ctx, pool, getRequiredBytes())
}

func (t *Transaction) getWriteBufferBytes() int {
	return t.writes.GetSizeBytes() + t.keyChanges.GetSizeBytes() + t.effects.foreignKeys.GetSizeBytes() + t.statement.expectedEntries.sizeBytes
}

// EndWrites locks the keys of the statement's writes and the parents of its rows, and makes the writes visible to the next statement.
func (t *Transaction) EndWrites(ctx context.Context) error {
	if t.HasExpectedEntries() {
		if err := t.LogWrites(ctx); err != nil {
			return err
		}
	}
	// The rows of an action may change again before they are checked.
	if t.keyChanges == nil || t.keyStatement != nil {
		return t.writes.EndStatement(ctx)
	}
	return t.effects.foreignKeys.LockParents(foreignKeyHost{t, ctx}, t.keyChanges)
}

// LogWrites sends the deferred writes to the stores, where a reader that outlives its statement finds them.
func (t *Transaction) LogWrites(ctx context.Context) error {
	if t.writes == nil {
		return nil
	}
	return t.ConvertWriteError(t.writes.LogDeferredWrites(ctx))
}

// FindLockLoss is kv.Transaction.FindLockLoss.
func (t *Transaction) FindLockLoss(ctx context.Context) error {
	if t.writes == nil {
		return nil
	}
	return t.writes.FindLockLoss(ctx)
}

// HasLostClaims reports whether err stands for a loss of locks, which may include some of SKIP LOCKED.
func (t *Transaction) HasLostClaims(err error) bool {
	return t.writes != nil && t.writes.HasLostClaims(err)
}

// HasChanges reports whether a commit has anything to write.
func (t *Transaction) HasChanges() bool { return t.writes != nil || t.schemaChanges != nil }

// CommitChanges makes the writes and schema changes durable, and releases the snapshot. No query is open.
func (t *Transaction) CommitChanges(ctx context.Context) error {
	// The commit validates only the reads that have begun.
	if t.access != nil && t.HasChanges() {
		if err := t.portals.ReadHeldAfter(t.lastCommittedPortalNumber); err != nil {
			return err
		}
	}
	if t.effects.foreignKeys.HasDeferredChecks() {
		if err := t.checkDeferredConstraints(ctx); err != nil {
			return err
		}
	}
	if err := t.checkNetEffects(ctx); err != nil {
		return err
	}
	if t.schemaChanges != nil {
		if err := t.schemaChanges.PrepareCommit(ctx); err != nil {
			return err
		}
		if err := t.writeTableEvents(ctx); err != nil {
			return err
		}
	}
	if t.writes != nil {
		for _, used := range t.usedSequenceLockEntries {
			t.writes.Require(metapb.PreconditionKind_PRECONDITION_KIND_SEQUENCE, uint64(used.TableId), used.Version)
		}
		for _, lock := range t.locks.ListPreconditions() {
			t.writes.Require(lock.Kind, lock.Id, lock.Version)
		}
		err := t.writes.Commit(ctx)
		t.recordReadConflict(err)
		if sqlerror.HasCode(err, pgerrcode.SerializationFailure) && t.schemaChanges != nil && t.schemaChanges.RequiresNoWrites() {
			return sqlerror.Convert(err).WithHint("This schema change needs a table that nobody else writes to until the commit. " +
				"CREATE INDEX outside a transaction block does not.")
		}
		if err != nil {
			return t.ConvertWriteError(err)
		}
		t.services.Estimates.RecordWrites(t.effects.written.tables, t.effects.written.rowCount)
	}
	if t.writes == nil || !t.writes.HasCommitRecord() {
		if err := t.confirmLocks(ctx); err != nil {
			return err
		}
	}
	t.schemaChanges, t.locks.needsConfirmation = nil, false
	t.ReleaseSnapshot()
	return nil
}
