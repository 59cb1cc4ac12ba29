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

// ConvertWriteError turns an error about a key into one about its table or index.
func (t *Transaction) ConvertWriteError(err error) error {
	if duplicate, isDuplicate := errors.AsType[*kv.KeyExistsError](err); isDuplicate {
		if table := t.effects.written.findTable(duplicate.Key); table != nil && t.isDuplicateInDoubt(table, encoding.GetIndexID(duplicate.Key)) {
			return sqlerror.Newf(pgerrcode.SerializationFailure, `table "%s" was changed by a concurrent transaction`, table.Name)
		} else if table != nil {
			return mutation.NewUniqueViolation(table, duplicate.Key, duplicate.Value)
		}
	}
	if locked, isLocked := errors.AsType[*kv.LockUnavailableError](err); isLocked {
		return sqlerror.Newf(pgerrcode.LockNotAvailable, `could not obtain lock on row in relation "%s"`, t.effects.written.findTable(locked.Key).Name)
	}
	if violation, isSQLError := errors.AsType[*sqlerror.Error](err); isSQLError && violation.Code == pgerrcode.CheckViolation && t.isCheckInDoubt(violation) {
		return sqlerror.Newf(pgerrcode.SerializationFailure, `a row violates constraint "%s", which a concurrent transaction has not finished adding`, violation.ConstraintName)
	}
	return err
}

// mayHaveDeferredUndo reports whether the transaction may hold the lock of table, or have waited for it.
// That lock defers the removal of an index or a constraint whose statement has failed.
func (t *Transaction) mayHaveDeferredUndo(table *catalog.Table) bool {
	return t.locks.hasConflicted || t.schemaChanges != nil && t.schemaChanges.HasChanged(table)
}

// isDuplicateInDoubt reports whether a retry of the transaction may meet no duplicate in an index of table.
func (t *Transaction) isDuplicateInDoubt(table *catalog.Table, indexID uint32) bool {
	return t.isIndexReplaced(table, indexID) || table.FindIndexByID(indexID).State == catalog.IndexBuilding && t.mayHaveDeferredUndo(table)
}

// isCheckInDoubt reports whether the constraint of violation is pending, and its statement may have failed.
func (t *Transaction) isCheckInDoubt(violation *sqlerror.Error) bool {
	return slices.ContainsFunc(t.effects.written.tables, func(table *catalog.Table) bool {
		check := table.FindCheck(violation.ConstraintName)
		if table.Name != violation.TableName || check == nil || !check.IsPending() {
			return false
		}
		if check.Builder.TransactionID == 0 {
			return t.mayHaveDeferredUndo(table)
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
