package transaction

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// GetWrites returns the write buffer, which it creates on first use.
func (t *Transaction) GetWrites() *kv.Transaction {
	if t.writes == nil {
		t.writes = t.services.Client.BeginTransaction(t.reader)
		t.writes.UseAdvisoryLocks(t.advisoryLocks)
		t.id.Store(t.writes.GetID())
	}
	return t.writes
}

// CheckWritable refuses command in a read-only transaction.
func (t *Transaction) CheckWritable(command string) error {
	if t.settings.Current.IsReadOnly {
		return sqlerror.Newf(pgerrcode.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

// UseTable makes the commit depend on the version of a table that the transaction writes. If it has waited for a schema
// change, it returns kv.ErrRestartStatement where the statement can run again under the new catalog.
func (t *Transaction) UseTable(ctx context.Context, table *catalog.Table, use TableUse) error {
	if hasWaited, err := t.waitForFence(ctx, table, use); err != nil {
		return err
	} else if hasWaited && t.MayChangeSnapshot() {
		return kv.ErrRestartStatement
	}
	if use != AddsRows {
		t.statement.lockedTableIDs = appendUnique(t.statement.lockedTableIDs, table.ID)
		t.lockedTableIDs = appendUnique(t.lockedTableIDs, table.ID)
	}
	t.writtenTables = appendUnique(t.writtenTables, table)
	if t.schemaChanges == nil || !t.schemaChanges.HasChanged(table) {
		t.GetWrites().UseTable(table.ID, table.Version)
		t.statement.usedTableIDs = appendUnique(t.statement.usedTableIDs, table.ID)
		// A restart of the statement would keep only the values of earlier statements.
		if len(t.ListUsedSequenceIDs()) == 0 {
			t.reportWrittenTables()
		}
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
	t.writtenRowCount++
	t.writtenBytes += byteCount
	if t.writtenBytes > t.settings.Current.MaxTransactionBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded,
			"the transaction's writes exceed ordex.max_transaction_size (%d bytes)", t.settings.Current.MaxTransactionBytes).
			WithHint("Use several transactions, or raise the setting.")
	}
	if err := t.ReserveWriteMemory(ctx); err != nil {
		return err
	}
	if t.writes.NeedsLargerBuffer() && t.services.Pool.GetReservedBytes() < t.services.Pool.GetLimitBytes()/4 {
		return nil
	}
	return t.writes.FlushIfFull(ctx)
}

// ReserveWriteMemory grows writeMemory to the size of the buffers. Before it fills more than half of the pool, it waits for
// the running flushes and reuses their memory, which waiting for the pool would never free.
func (t *Transaction) ReserveWriteMemory(ctx context.Context) error {
	pool, keyBytes := t.services.Pool, t.keyChanges.GetSizeBytes()+t.foreignKeys.GetSizeBytes()+t.statement.expectedEntries.sizeBytes
	missingBytes := t.writes.GetSizeBytes() + keyBytes - t.writeMemory.GetReservedBytes()
	if missingBytes > 0 && pool.GetReservedBytes()+int64(missingBytes) > pool.GetLimitBytes()/2 {
		if err := t.writes.WaitForFlushes(ctx); err != nil {
			return err
		}
	}
	return t.writeMemory.GrowTo(ctx, pool, t.writes.GetSizeBytes()+keyBytes)
}

// ConvertWriteError turns an error about a key into one about its table or index.
func (t *Transaction) ConvertWriteError(err error) error {
	if duplicate, isDuplicate := errors.AsType[*kv.KeyExistsError](err); isDuplicate {
		if table := t.findWrittenTable(duplicate.Key); table != nil && t.isDuplicateInDoubt(table, encoding.GetIndexID(duplicate.Key)) {
			return sqlerror.Newf(pgerrcode.SerializationFailure, `table "%s" was changed by a concurrent transaction`, table.Name)
		} else if table != nil {
			return mutation.NewUniqueViolation(table, duplicate.Key, duplicate.Value)
		}
	}
	if locked, isLocked := errors.AsType[*kv.LockUnavailableError](err); isLocked {
		return sqlerror.Newf(pgerrcode.LockNotAvailable, `could not obtain lock on row in relation "%s"`, t.findWrittenTable(locked.Key).Name)
	}
	if violation, isSQLError := errors.AsType[*sqlerror.Error](err); isSQLError && violation.Code == pgerrcode.CheckViolation && t.isCheckInDoubt(violation) {
		return sqlerror.Newf(pgerrcode.SerializationFailure, `a row violates constraint "%s", which a concurrent transaction has not finished adding`, violation.ConstraintName)
	}
	return err
}

// hasMetLock reports whether the transaction may hold the lock of table, or have waited for it.
func (t *Transaction) hasMetLock(table *catalog.Table) bool {
	return len(t.awaitedFences) > 0 || t.schemaChanges != nil && t.schemaChanges.HasChanged(table)
}

// isDuplicateInDoubt reports whether a retry of the transaction may meet no duplicate in an index of table. The lock of a table
// defers the removal of an index whose build has failed.
func (t *Transaction) isDuplicateInDoubt(table *catalog.Table, indexID uint32) bool {
	return t.isIndexReplaced(table, indexID) || t.hasOutdatedSequenceUse() ||
		table.FindIndexByID(indexID).State == catalog.IndexBuilding && t.hasMetLock(table)
}

// isCheckInDoubt reports whether the constraint of violation is pending, and its statement may have failed. The lock of a table defers
// the removal of such a constraint.
func (t *Transaction) isCheckInDoubt(violation *sqlerror.Error) bool {
	return slices.ContainsFunc(t.writtenTables, func(table *catalog.Table) bool {
		check := table.FindCheck(violation.ConstraintName)
		if table.Name != violation.TableName || check == nil || !check.IsPending() {
			return false
		}
		if check.Builder.TransactionID == 0 {
			return t.hasMetLock(table)
		}
		ctx, cancel := context.WithTimeout(t.services.Client.Context(), t.services.Client.UnavailableTimeout)
		defer cancel()
		isAbandoned, err := t.services.Schemas.IsCheckAbandoned(ctx, t.reader.Snapshot(), *check)
		return isAbandoned || err != nil
	})
}

// isIndexReplaced reports whether another transaction has dropped an index of table, whose entries then prove no duplicate.
func (t *Transaction) isIndexReplaced(table *catalog.Table, indexID uint32) bool {
	if t.schemaChanges != nil && t.schemaChanges.HasChanged(table) {
		return false
	}
	latest := t.services.Client.Mirror.GetLatestView().Catalog.GetTable(table.ID)
	return !slices.ContainsFunc(latest.GetIndexes(), func(index *metapb.Index) bool { return index.Id == indexID })
}

func (t *Transaction) findWrittenTable(key []byte) *catalog.Table {
	for _, table := range t.writtenTables {
		if table.FindIndexByID(encoding.GetIndexID(key)) != nil {
			return table
		}
	}
	return nil
}

// HasChanges reports whether a commit has anything to write.
func (t *Transaction) HasChanges() bool { return t.writes != nil || t.schemaChanges != nil }

// CommitChanges makes the writes and schema changes durable, and releases the snapshot. No query is open.
func (t *Transaction) CommitChanges(ctx context.Context) error {
	if t.foreignKeys.HasDeferredChecks() {
		if err := t.checkDeferredConstraints(ctx); err != nil {
			return err
		}
	}
	if err := t.checkUsedSequences(ctx); err != nil {
		return err
	}
	if t.schemaChanges != nil {
		if err := t.schemaChanges.PrepareCommit(); err != nil {
			return err
		}
	}
	if t.writes != nil {
		err := t.writes.Commit(ctx)
		if sqlerror.HasCode(err, pgerrcode.SerializationFailure) && t.schemaChanges != nil && t.schemaChanges.RequiresNoWrites() {
			return sqlerror.Convert(err).WithHint("This schema change needs a table that nobody else writes to until the commit. " +
				"CREATE INDEX outside a transaction block does not.")
		}
		if err != nil {
			return t.ConvertWriteError(err)
		}
		t.services.Estimates.RecordWrites(t.writtenTables, t.writtenRowCount)
	}
	t.schemaChanges = nil
	t.ReleaseSnapshot()
	return nil
}
