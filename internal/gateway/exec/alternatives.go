package exec

import (
	"cmp"
	"math"

	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// headStartKeyCount is how many keys the preferred branch examines before the others start. It covers an
	// ordinary page. Concurrent input rows get less, since each would waste it. So does a part of a plan that was not preferred.
	headStartKeyCount, concurrentHeadStartKeyCount = 768, 96
)

var planChanges = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ordex_gateway_plan_changes_total", Help: "Times that a plan other than the planner's first choice gave the result.",
})

type branchState uint8

const (
	// branchWaiting starts when the preferred branch has used its head start.
	branchWaiting branchState = iota
	branchRunning
	// branchDeferred runs alone, once no other branch is left. It was short of memory while others ran.
	branchDeferred
	// branchEliminated has lost, or was short of memory alone.
	branchEliminated
)

// branch is one pipeline of a plan.Alternatives, with the rows that it has produced before any has won.
type branch struct {
	// pipeline is built when the branch first runs.
	pipeline  *pipeline
	state     branchState
	isEnded   bool
	meter     keyMeter
	rows      rowBuffer
	heldBytes int
	forecast
}

// competition is what the input rows of one plan.Alternatives learn for the later ones of the same execution.
type competition struct {
	lastWinnerIndex int
	// meanKeyCount is a moving average of the keys that winners have examined.
	meanKeyCount int
}

func (c *competition) close() { *c = competition{} }

// alternativesExpansion runs the branches of a plan.Alternatives for one input row (I25).
//
// Each running branch has a meter. When all have reached their limits, grantKeys raises them. No branch
// is restarted, except after it was short of memory.
type alternativesExpansion struct {
	*competition
	query    *Query
	stage    *stage
	account  *account
	demand   demand
	inputRow heldRow
	branches []branch
	// leader is the branch with the least predicted cost.
	leader            *branch
	headStartKeyCount int
	// winner is nil until it is known. Its held rows are emitted first, and emittedCount counts them.
	winner       *branch
	emittedCount int
}

func (a *alternativesExpansion) open(output demand) {
	a.demand = demand{totalRows: output.groupRows, groupRows: output.groupRows, exactRows: output.exactRows}
}

func (a *alternativesExpansion) start() error {
	a.inputRow.save(a.query.row)
	a.winner, a.emittedCount = nil, 0
	step := a.stage.step.(*plan.Alternatives)
	if step.Condition != nil {
		return a.startChosenBranch(step.Condition)
	}
	for i := range a.branches {
		a.branches[i].state = branchWaiting
	}
	headStart := max(headStartKeyCount-2*minSliceKeyCount*max(len(a.branches)-2, 0), headStartKeyCount/2)
	if meter := a.query.meter; a.query.isConcurrent || meter != nil && meter.isContested {
		headStart = concurrentHeadStartKeyCount
	}
	if maxRows := a.query.options.MaxBatchRows; maxRows > 0 {
		headStart = min(headStart, maxRows)
	}
	a.headStartKeyCount = headStart
	a.leader = &a.branches[a.lastWinnerIndex]
	a.startBranch(a.lastWinnerIndex, max(headStart, 2*a.meanKeyCount))
	return nil
}

func (a *alternativesExpansion) startChosenBranch(condition expr.Expr) error {
	isTrue, err := a.query.evaluatePredicate(condition)
	if err != nil {
		return err
	}
	index := 1
	if isTrue {
		index = 0
	}
	a.startBranch(index, 0)
	a.chooseWinner(index)
	return nil
}

func (a *alternativesExpansion) startBranch(index, limitKeyCount int) {
	b := &a.branches[index]
	if b.pipeline == nil {
		b.pipeline = a.query.buildPipeline(&a.inputRow, a.stage.branches[index])
	}
	b.state, b.isEnded = branchRunning, false
	b.meter = keyMeter{limitKeyCount: limitKeyCount}
	b.pipeline.open(a.demand)
}

func (a *alternativesExpansion) stopBranch(b *branch, state branchState) {
	if b.state == branchRunning {
		b.pipeline.close()
		b.rows.close()
		a.account.release(b.heldBytes)
	}
	b.state, b.heldBytes = state, 0
}

func (a *alternativesExpansion) countBranches(state branchState) (count int) {
	for i := range a.branches {
		if a.branches[i].state == state {
			count++
		}
	}
	return count
}

func (a *alternativesExpansion) next(isRequired bool) (event, error) {
	for a.winner == nil {
		if hasProgress, err := a.runRound(isRequired); !hasProgress || err != nil {
			return eventPending, err
		}
		a.inputRow.restore(a.query.row)
	}
	switch {
	case a.emittedCount < a.winner.rows.rowCount:
		a.winner.rows.restoreRow(a.emittedCount, a.query.row)
		a.emittedCount++
		return eventRow, nil
	case a.winner.isEnded:
		return eventQueryEnd, nil
	}
	return a.winner.pipeline.next(isRequired)
}

// runRound pulls each running branch until it waits. It reports whether another round can make progress.
func (a *alternativesExpansion) runRound(isRequired bool) (bool, error) {
	q := a.query
	areAllExhausted := true
	var awaitedPage *page
	for i := range a.branches {
		b := &a.branches[i]
		if b.state != branchRunning {
			continue
		}
		discardCount := q.budget.discardCount
		q.awaitedPage = nil
		hasWon, err := a.pullBranch(b, isRequired)
		switch isOnlyBranch := a.countBranches(branchRunning) == 1; {
		case hasWon:
			a.chooseWinner(i)
			return true, nil
		case err != nil && !sqlerror.HasCode(err, pgerrcode.OutOfMemory):
			return false, err
		case err != nil && isOnlyBranch:
			return true, a.eliminateBranch(b, err)
		case err != nil || q.budget.discardCount > discardCount && !isOnlyBranch:
			// Otherwise two branches could discard each other's replies forever.
			a.stopBranch(b, branchDeferred)
			return true, nil
		case q.isAwaitingPage():
			awaitedPage, areAllExhausted = q.awaitedPage, false
		case !b.meter.isExhausted:
			areAllExhausted = false
		}
	}
	q.awaitedPage = awaitedPage
	return areAllExhausted && a.grantKeys(), nil
}

// pullBranch holds the rows that b can produce without waiting, and reports whether it has won.
func (a *alternativesExpansion) pullBranch(b *branch, isRequired bool) (hasWon bool, err error) {
	q := a.query
	b.meter.parent, b.meter.isExhausted = q.meter, false
	if a.countBranches(branchRunning)+a.countBranches(branchWaiting) > 1 {
		q.meter = &b.meter
		defer func() { q.meter = b.meter.parent }()
	}
	for b.heldBytes < q.budget.limitBytes/32 && b.rows.rowCount < cmp.Or(a.demand.groupRows, math.MaxInt) {
		a.inputRow.restore(q.row)
		e, err := b.pipeline.next(isRequired)
		if e != eventRow || err != nil {
			b.isEnded = e == eventQueryEnd && err == nil
			return b.isEnded, err
		}
		byteCount := b.rows.appendRow(q.row)
		if err := a.account.reserve(q.ctx, byteCount); err != nil {
			return false, err
		}
		b.heldBytes += byteCount
	}
	return true, nil
}

// eliminateBranch replaces the only running branch. It returns cause if no other is left.
func (a *alternativesExpansion) eliminateBranch(b *branch, cause error) error {
	a.stopBranch(b, branchEliminated)
	a.query.budget.releaseUnusedCapacity()
	if a.countBranches(branchWaiting) > 0 {
		a.grantKeys()
		return nil
	}
	for i := range a.branches {
		if a.branches[i].state == branchDeferred {
			a.startBranch(i, 0)
			return nil
		}
	}
	return cause
}

func (a *alternativesExpansion) chooseWinner(index int) {
	a.winner, a.lastWinnerIndex = &a.branches[index], index
	a.meanKeyCount += (a.winner.meter.keyCount - a.meanKeyCount) / 4
	for i := range a.branches {
		if i != index {
			a.stopBranch(&a.branches[i], branchEliminated)
		}
	}
	if index > 0 && a.stage.step.(*plan.Alternatives).Condition == nil {
		a.query.planChangeCount++
		planChanges.Inc()
	}
	if profile := a.query.getProfile(a.stage); profile != nil {
		profile.recordWinner(index)
	}
}

func (a *alternativesExpansion) discardReadAhead() {
	for i := range a.branches {
		if b := &a.branches[i]; b.state == branchRunning {
			b.pipeline.discardReadAhead()
		}
	}
}

func (a *alternativesExpansion) stop() {
	for i := range a.branches {
		a.stopBranch(&a.branches[i], branchEliminated)
	}
}

func (a *alternativesExpansion) close() { clear(a.inputRow.values) }
