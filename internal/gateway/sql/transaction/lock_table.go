package transaction

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/objectlock"
)

// LockTables runs LOCK TABLE. It does not fix the snapshot of the transaction.
func (t *Transaction) LockTables(ctx context.Context, node *pg.LockStmt) error {
	if t.isAtVersion3() {
		return ddl.NewUpgradeRequiredError("LOCK TABLE")
	}
	// The parser numbers the modes as metapb.ObjectLockMode does.
	request := objectlock.Request{Mode: metapb.ObjectLockMode(node.Mode), IsNowait: node.Nowait}
	if request.Mode > metapb.ModeRowExclusive && t.services.Client.IsStandby() {
		return sqlerror.New(pgerrcode.ReadOnlySQLTransaction, "cannot execute LOCK TABLE in a mode above ROW EXCLUSIVE on a standby")
	}
	for _, relation := range node.Relations {
		if err := t.lockRelation(ctx, relation.GetRangeVar(), request); err != nil {
			return err
		}
	}
	t.locks.retained, t.locks.needsConfirmation = t.locks.GetSavepoint(), true
	return nil
}

// LockImportedTable implements jobs.ImportHost. The mode lets the writers of the table's parents continue.
func (t *Transaction) LockImportedTable(ctx context.Context, tableID uint32) (context.Context, error) {
	if t.isAtVersion3() {
		return ctx, nil
	}
	err := t.LockObjects(ctx, metapb.ModeShareUpdateExclusive, tableID)
	t.locks.retained = t.locks.GetSavepoint()
	return route.WithAdvisoryOwner(ctx, t.advisoryLocks.GetOwnerID()), err
}

// lockRelation resolves name again after each lock, since its previous holder may have renamed or replaced the relation.
func (t *Transaction) lockRelation(ctx context.Context, name *pg.RangeVar, request objectlock.Request) error {
	for initial := t.locks.GetSavepoint(); ; {
		objectIDs, err := t.resolveLockedObjects(ctx, name, request.Mode)
		if err != nil || slices.Equal(objectIDs, request.ObjectIDs) {
			return err
		}
		t.locks.RollBackTo(initial)
		request.ObjectIDs = objectIDs
		if err := t.acquireLocks(ctx, request); errors.Is(err, objectlock.ErrNotAvailable) {
			return sqlerror.Newf(pgerrcode.LockNotAvailable, `could not obtain lock on relation "%s"`, name.Relname)
		} else if err != nil {
			return err
		}
		if err := t.RenewSnapshot(ctx); err != nil {
			return err
		}
	}
}

// resolveLockedObjects returns the sorted IDs of the table or view with the name, and of the tables and views under it.
func (t *Transaction) resolveLockedObjects(ctx context.Context, name *pg.RangeVar, mode metapb.ObjectLockMode) ([]uint32, error) {
	schema, err := t.GetCatalog(ctx)
	if err := cmp.Or(err, catalog.CheckDatabase(name.Catalogname)); err != nil {
		return nil, err
	}
	entry, err := schema.ResolveRelation(name.Schemaname, name.Relname)
	if err != nil {
		return nil, err
	}
	if !isLockable(entry) {
		return nil, sqlerror.Newf(pgerrcode.WrongObjectType, `cannot lock relation "%s"`, name.Relname)
	}
	objectIDs := map[uint32]bool{}
	err = cmp.Or(schema.CheckSchemaUsage(t.GetPrincipal(), entry), collectLockedObjects(schema, t.GetPrincipal(), entry, mode, objectIDs))
	return slices.Sorted(maps.Keys(objectIDs)), err
}

func isLockable(entry catalog.Entry) bool {
	return entry != nil && (entry.GetKind() == catalog.KindTable || entry.GetKind() == catalog.KindView)
}

// collectLockedObjects adds entry, which principal must be allowed to lock, to objectIDs. The owner of a view locks what is under it.
func collectLockedObjects(schema *catalog.Catalog, principal *catalog.Principal, entry catalog.Entry, mode metapb.ObjectLockMode, objectIDs map[uint32]bool) error {
	if err := principal.CheckAny(entry, getLockPrivileges(mode)); err != nil || objectIDs[entry.GetID()] {
		return err
	}
	objectIDs[entry.GetID()] = true
	view, isView := entry.(*catalog.Object)
	if !isView {
		return nil
	}
	owner := schema.NewPrincipal(view.GetOwnerID())
	for _, dependency := range view.Dependencies {
		if used := schema.GetEntry(dependency.ID); isLockable(used) {
			if err := collectLockedObjects(schema, owner, used, mode, objectIDs); err != nil {
				return err
			}
		}
	}
	return nil
}

// getLockPrivileges returns the privileges of which LOCK TABLE in mode needs one.
func getLockPrivileges(mode metapb.ObjectLockMode) catalog.Privileges {
	privileges := catalog.Maintain | catalog.Update | catalog.Delete | catalog.Truncate
	if mode.IsWeak() {
		privileges |= catalog.Insert
	}
	if mode == metapb.ModeAccessShare {
		privileges |= catalog.Select
	}
	return privileges
}
