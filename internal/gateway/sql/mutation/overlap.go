package mutation

import (
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// The parts of a statement with writes in WITH all read the rows from before the statement. One Execution runs them all, so that
// writtenKeys tells a part what the earlier ones have done to its table.

var errVacatedByOtherPart = sqlerror.NewUnsupported("ON CONFLICT on a key that another part of the statement has removed")

// recordOverlap records all unique keys of a changed row, if a later part needs them. oldRow or newRow may be nil.
func (e *Execution) recordOverlap(mutation *planner.Mutation, oldRow, newRow []types.Datum) {
	if mutation.PrecedesOverlap && oldRow != nil {
		e.recordKeys(mutation.Table.Indexes, oldRow, false)
	}
	if mutation.PrecedesOverlap && newRow != nil {
		e.recordKeys(mutation.Table.Indexes, newRow, true)
	}
}

// isChangedByOtherPart reports whether an UPDATE or a DELETE must skip oldRow, as PostgreSQL does.
func (e *Execution) isChangedByOtherPart(mutation *planner.Mutation, oldRow []types.Datum) bool {
	if !mutation.FollowsOverlap {
		return false
	}
	e.encodeUniqueKey(mutation.Table.GetPrimaryIndex(), oldRow)
	_, isKnown := e.writtenKeys[string(e.key)]
	return isKnown
}

func (e *Execution) checkNotVacatedByOtherPart(mutation *planner.Mutation, arbiter *catalog.Index, proposedRow []types.Datum) error {
	if mutation.FollowsOverlap && e.IsKeyVacated(arbiter, proposedRow) {
		return errVacatedByOtherPart
	}
	return nil
}
