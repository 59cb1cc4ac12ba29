package exec

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// groupBegin is the entry of a plan.Nested. It follows each input row with the end of that row's group.
type groupBegin struct {
	input operator
	query *Query
	// depth is the depth of the groups that it starts.
	depth    int
	outerRow heldRow
	hasGroup bool
	// outerDemand is the demand on the Nested as a whole, which its groupEnd sets.
	outerDemand demand
}

func (b *groupBegin) open(demand) {
	b.hasGroup = false
	b.input.open(b.outerDemand)
}

func (b *groupBegin) next(isRequired bool) (event, error) {
	if b.hasGroup {
		b.hasGroup = false
		b.outerRow.restore(b.query.row)
		clear(b.outerRow.values)
		return event(b.depth), nil
	}
	e, err := b.input.next(isRequired)
	if e == eventRow && err == nil {
		b.hasGroup = true
		b.outerRow.save(b.query.row)
	}
	return e, err
}

func (b *groupBegin) skipGroup(depth int) {
	if depth < b.depth {
		b.hasGroup = false
		b.input.skipGroup(depth)
	}
}

func (b *groupBegin) close() { clear(b.outerRow.values) }

// groupEnd is the exit of a plan.Nested. It consumes the group ends of its depth and applies the join kind.
type groupEnd struct {
	input            operator
	begin            *groupBegin
	query            *Query
	stage            *stage
	kind             plan.NestedKind
	maxMatchCount    int
	hasMatch         bool
	needsInputToSkip bool
}

func (g *groupEnd) open(demand demand) {
	g.hasMatch, g.needsInputToSkip = false, false
	g.begin.outerDemand = demand.toEstimate()
	if g.kind == plan.First || g.kind == plan.Single {
		g.begin.outerDemand = demand
	}
	demand = demand.toEstimate()
	switch g.kind {
	case plan.Semi, plan.Anti, plan.First:
		demand = demand.applyLimit(g.begin.depth, 1, 0)
		demand.groupRows = max(demand.groupRows, g.maxMatchCount)
	case plan.Single:
		demand.groupRows = 0
		demand = demand.applyLimit(g.begin.depth, 2, 0)
	}
	g.input.open(demand)
}

func (g *groupEnd) next(isRequired bool) (event, error) {
	depth := g.begin.depth
	for {
		if g.needsInputToSkip {
			g.skipGroup(depth)
		}
		e, err := g.input.next(isRequired)
		if err != nil || e == eventPending {
			return e, err
		}
		hadMatch := g.hasMatch
		if g.hasMatch = e == eventRow; !g.hasMatch {
			// This also gives a row without a match its NULLs.
			clearWrittenSlots(g.query.row, g.stage.children)
		}
		switch {
		case e == eventRow:
			if hadMatch && g.kind == plan.Single {
				return e, sqlerror.New(pgerrcode.CardinalityViolation, "more than one row returned by a subquery used as an expression")
			}
			g.needsInputToSkip = g.kind == plan.Semi || g.kind == plan.Anti || g.kind == plan.First
			if g.kind != plan.Anti {
				return eventRow, nil
			}
		case int(e) < depth:
			return e, nil
		case !hadMatch && g.kind != plan.Inner && g.kind != plan.Semi:
			return eventRow, nil
		}
	}
}

func (g *groupEnd) skipGroup(depth int) {
	g.needsInputToSkip = false
	g.input.skipGroup(depth)
}

func (g *groupEnd) close() {}
