package transaction

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// Require adds a precondition of the commit. A rollback to an earlier savepoint removes it.
func (t *Transaction) Require(kind metapb.PreconditionKind, id, version uint64) {
	isSame := func(other *metapb.Precondition) bool {
		return other.Kind == kind && other.Id == id && other.Version == version
	}
	if !slices.ContainsFunc(t.preconditions, isSame) {
		t.preconditions = append(t.preconditions, &metapb.Precondition{Kind: kind, Id: id, Version: version})
	}
}

// UseTable makes the commit fail with 40001 unless writers of this version of the table may commit.
func (t *Transaction) UseTable(id uint32, version uint64) {
	t.Require(metapb.PreconditionKind_PRECONDITION_KIND_TABLE, uint64(id), version)
}

// ForgetStatementTables removes the preconditions of the current statement, which has neither written nor locked a key.
func (t *Transaction) ForgetStatementTables() {
	t.preconditions = t.preconditions[:t.statement.start.preconditionCount]
}

// CheckTableVersions fails with 40001 if the catalog of the reader's snapshot rules out the commit. Its indexes may
// lack the transaction's writes.
func (t *Transaction) CheckTableVersions() error {
	for _, used := range t.preconditions {
		if used.Kind != metapb.PreconditionKind_PRECONDITION_KIND_TABLE && used.Kind != metapb.PreconditionKind_PRECONDITION_KIND_LOCKED_TABLE {
			continue
		}
		table := t.reader.Snapshot().Catalog.GetTable(uint32(used.Id))
		isOutdated := table == nil || used.Version < table.GetOldestAcceptedVersion(used.Kind)
		if isOutdated && len(t.groups.listPositions())+len(t.deferred.writes) > 0 {
			return errTableChanged
		}
	}
	return nil
}

// listPreconditions returns those of ctx, of the session's advisory locks and of the statements. Meta reports the first that fails.
func (t *Transaction) listPreconditions(ctx context.Context) []*metapb.Precondition {
	first := route.ListPreconditions(ctx)
	if locks := t.advisoryLocks.Load(); locks != nil && locks.IsInUse() {
		first = []*metapb.Precondition{locks.NewOwnerPrecondition()}
	}
	return slices.Concat(first, t.preconditions)
}
