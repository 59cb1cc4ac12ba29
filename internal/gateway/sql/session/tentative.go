package session

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// startFirstQuery starts a query that has no snapshot yet. A read runs up to its first
// row at the gateway's latest timestamp while the snapshot call is in flight, which saves a round trip.
// So does a write that reads no row, or only the one that it locks.
// Its outcome, an error included, stands only if the snapshot confirms it (I1); otherwise it runs again.
func (p *portal) startFirstQuery(prepared *preparedStatement, isLast bool) error {
	if err := p.transaction.BeginTentative(p.getContext(), prepared.isWriting); err != nil {
		return err
	}
	plan, err := p.getExecutablePlan(prepared)
	needsSnapshot := false
	if err == nil && isWriting(plan) {
		readsTable := plan.Parts != nil || slices.ContainsFunc(plan.Plan.Steps, mayReadTable)
		if !readsTable {
			p.transaction.SkipConfirmation()
		}
		dependsOnRows := plan.Compiled.singleRowKind == 0 && (readsTable || !isPlainInsert(plan))
		needsSnapshot = dependsOnRows || !p.transaction.MayWriteTentatively(plan.Kind == planner.Insert) || p.portals.hasBoundOthers(p)
	}
	if err == nil && !needsSnapshot {
		err = p.runToFirstRow(plan, isLast)
	}
	err = cmp.Or(p.transaction.EndTentative(p.getContext(), p.releaseResult), err)
	if err != nil || !needsSnapshot {
		return err
	}
	return p.runToFirstRow(plan, isLast)
}

func mayReadTable(step plan.Step) bool {
	switch step.(type) {
	case *plan.Values, *plan.Generate, *plan.Project, *plan.Filter:
		return false
	}
	return true
}
