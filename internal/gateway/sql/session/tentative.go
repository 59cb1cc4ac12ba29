package session

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// startFirstQuery starts a query that has no snapshot yet. A read runs up to its first
// row at the gateway's latest timestamp while the snapshot call is in flight, which saves a round trip.
// Its outcome, an error included, stands only if the snapshot confirms it (I1); otherwise it runs again.
func (p *portal) startFirstQuery(prepared *preparedStatement, isLast bool) error {
	if err := p.transaction.BeginTentative(p.getContext()); err != nil {
		return err
	}
	plan, err := p.getExecutablePlan(prepared)
	hasOutcome := err != nil || !isWriting(plan)
	if err == nil && hasOutcome {
		err = p.runToFirstRow(plan, isLast)
	} else if err == nil && !slices.ContainsFunc(plan.Plan.Steps, mayReadTable) {
		p.transaction.SkipConfirmation()
	}
	isConfirmed, confirmationError := p.transaction.EndTentative(p.getContext(), func() {
		p.releaseResult()
		p.result = result{rowCount: NoRowCount}
	})
	switch {
	case confirmationError != nil:
		return confirmationError
	case isConfirmed && hasOutcome:
		return err
	}
	return p.startStatement(prepared, isLast)
}

func mayReadTable(step plan.Step) bool {
	switch step.(type) {
	case *plan.Values, *plan.Generate, *plan.Project, *plan.Filter:
		return false
	}
	return true
}
