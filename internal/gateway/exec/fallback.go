package exec

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// fallbackExpansion is a plan.Alternatives with IsFallback.
type fallbackExpansion struct{ *alternativesExpansion }

// fallbackState is that of a query's only fallbackExpansion.
type fallbackState struct {
	// isPending is set until the first branch gives a row or fails.
	isPending bool
	// volatileCallCount is that of the query's context at the start of the branch.
	volatileCallCount int
}

func (q *Query) canFallBack() bool {
	return q.fallback.isPending && q.context.VolatileCallCount == q.fallback.volatileCallCount
}

func (f fallbackExpansion) start() error {
	f.inputRow.save(f.query.row)
	f.query.fallback = fallbackState{isPending: true, volatileCallCount: f.query.context.VolatileCallCount}
	f.startBranch(0, 0)
	f.chooseWinner(0)
	return nil
}

func (f fallbackExpansion) next(isRequired bool) (event, error) {
	q := f.query
	e, err := f.winner.pipeline.next(isRequired)
	fallsBack := err != nil && q.canFallBack() && (sqlerror.HasCode(err, pgerrcode.OutOfMemory) || sqlerror.HasCode(err, pgerrcode.ProgramLimitExceeded))
	if err != nil || e != eventPending {
		q.fallback.isPending = false
	}
	if !fallsBack {
		return e, err
	}
	f.stop()
	// Only the first branch has started, and its shared results would keep their memory until the query ends.
	for _, state := range q.states {
		if result, isShared := state.(*sharedResult); isShared {
			result.close()
		}
	}
	clearWrittenSlots(q.row, f.stage.branches[0])
	f.inputRow.restore(q.row)
	f.startBranch(1, 0)
	f.chooseWinner(1)
	return f.winner.pipeline.next(isRequired)
}
