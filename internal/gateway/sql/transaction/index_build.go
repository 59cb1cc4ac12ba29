package transaction

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// indexBuild identifies an index that another transaction is building.
type indexBuild struct{ tableID, indexID uint32 }

// DeferDuplicate follows the error of a statement whose writes to table have failed. It returns err, unless a key exists in an
// index that is being built. The result is then kv.ErrRestartStatement, and the restart waits for the build, or else 40001.
func (t *Transaction) DeferDuplicate(table *catalog.Table, err error) error {
	duplicate, isDuplicate := errors.AsType[*kv.KeyExistsError](t.writes.GetError())
	if !isDuplicate {
		return err
	}
	index := table.FindIndexByID(encoding.GetIndexID(duplicate.Key))
	if index == nil || index.State != catalog.IndexBuilding {
		return err
	}
	// The build waits for the table's earlier writers, and may need a table lock of this transaction.
	if t.statement.effects.written.hasTable(table.ID) || t.schemaChanges != nil || !t.writes.RestartsOnConflict() {
		return sqlerror.Newf(pgerrcode.SerializationFailure, `a row conflicts in index "%s", which a concurrent transaction is building`, index.Name)
	}
	t.statement.awaitedBuild = &indexBuild{table.ID, index.ID}
	return kv.ErrRestartStatement
}

func (t *Transaction) waitForIndexBuild(ctx context.Context) error {
	build := t.statement.awaitedBuild
	if build == nil {
		return nil
	}
	t.statement.awaitedBuild = nil
	t.ResumeUpdates()
	// Other writers of the table must not wait for this statement's rows until the build ends.
	if err := t.writes.RollBackTo(ctx, t.writes.GetSavepoint()); err != nil {
		return err
	}
	t.locks.RollBackTo(t.statement.locks)
	ctx, cancel := t.writes.WithLockTimeout(ctx)
	defer cancel()
	return t.services.Schemas.WaitForIndexBuild(ctx, t, build.tableID, build.indexID)
}
