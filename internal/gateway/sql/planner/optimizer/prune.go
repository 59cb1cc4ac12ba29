package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// tableRead is the part of a Lookup that depends on which slots later steps read.
type tableRead struct {
	table *logical.Table
	index *catalog.Index
	// rowSlots is set for a fetch. It has the slots that the index entry before it lacks.
	rowSlots logical.SlotSet
	// hasFewEntries reports that statistics expect too few entries for one input row to be worth combining.
	hasFewEntries bool
	// filters are the conditions that the store evaluates.
	filters []expr.Expr
	// outputColumns has the positions of the columns that are decoded.
	outputColumns []int
	// aggregation is set if the stores may combine entries.
	aggregation *pushdown.Aggregation
}

// listColumns returns the columns of the index for whose slots isIncluded holds.
func (r *tableRead) listColumns(isIncluded func(slot int) bool) []encoding.ColumnSlot {
	var columns []encoding.ColumnSlot
	for position := range r.table.Columns {
		if slot := r.table.FirstSlot + position; r.index.Layout.HasColumn(position) && isIncluded(slot) {
			columns = append(columns, encoding.ColumnSlot{Column: position, Slot: slot})
		}
	}
	return columns
}

// listAllColumns returns the columns that a store can decode.
func (r *tableRead) listAllColumns() []encoding.ColumnSlot {
	hasPortableKeys := r.index.Layout.HasPortableKeys()
	return r.listColumns(func(int) bool { return hasPortableKeys })
}

// pushConditions takes the conditions that the store can evaluate, apart from the excluded ones, and returns the others.
func (r *tableRead) pushConditions(conditions []expr.Expr, isExcluded func(expr.Expr) bool) []expr.Expr {
	var remaining []expr.Expr
	for _, condition := range conditions {
		if !isExcluded(condition) && pushdown.CanPush(condition, r.listAllColumns()) {
			r.filters = append(r.filters, condition)
		} else {
			remaining = append(remaining, condition)
		}
	}
	for _, condition := range remaining {
		if !isExcluded(condition) && pushdown.CanAttempt(condition, r.listAllColumns()) {
			r.filters = append(r.filters, &pushdown.Prefilter{Expr: condition})
		}
	}
	return remaining
}

// storeProgram implements plan.Pushdown.
type storeProgram struct {
	*pushdown.Template
	filter      expr.Expr
	aggregation *pushdown.Aggregation
}

func (p *storeProgram) HasFilter() bool      { return p.filter != nil }
func (p *storeProgram) HasAggregation() bool { return p.aggregation != nil }

func (p *storeProgram) String() string {
	if p.filter == nil {
		return ""
	}
	return p.filter.String()
}

// getStepInputs returns the slots that step reads, apart from those that its inner steps read.
func getStepInputs(step plan.Step) logical.SlotSet {
	slots := logical.GetInputSlots(plan.ListExpressions(step)...)
	switch step := step.(type) {
	case *plan.SharedScan:
		slots.AddColumns(step.Source.Inputs)
	case *plan.Sort:
		slots = listSlots(step.Keys)
	case *plan.Distinct:
		slots.AddColumns(step.Keys)
	case *plan.Aggregate:
		slots.AddColumns(step.Keys)
	case *plan.HashJoin:
		slots.AddColumns(step.BuildKeys)
		slots.AddColumns(step.ProbeKeys)
	}
	return slots
}

// pruneSteps walks steps backward. live has the slots that later steps read; it gains those that
// the kept steps read, and loses those that a fetch writes.
func (e *emitter) pruneSteps(steps []plan.Step, live *logical.SlotSet) ([]plan.Step, error) {
	if e.err != nil {
		return nil, e.err
	}
	var kept []plan.Step
	for _, step := range slices.Backward(steps) {
		if !e.isNeeded(step, *live) {
			continue
		}
		live.AddAll(getStepInputs(step))
		var err error
		switch step := step.(type) {
		case *plan.Lookup:
			err = e.completeLookup(step, *live)
		case *plan.Nested:
			step.Steps, err = e.pruneSteps(step.Steps, live)
		case *plan.HashJoin:
			step.Build, err = e.pruneSteps(step.Build, live)
		case *plan.Iterate:
			step.Steps, err = e.pruneSteps(step.Steps, live)
		case *plan.Alternatives:
			err = e.pruneBranches(step.Branches, live)
		case *plan.MergeUnion:
			live.AddAll(listSlots(step.Keys))
			err = e.pruneBranches(step.Branches, live)
		case *plan.Project:
			if len(kept) > 0 && prependProject(step, kept[len(kept)-1]) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		kept = append(kept, step)
	}
	slices.Reverse(kept)
	return kept, nil
}

func (e *emitter) pruneBranches(branches [][]plan.Step, live *logical.SlotSet) (err error) {
	outputs := slices.Clone(*live)
	for i := 0; i < len(branches) && err == nil; i++ {
		branchLive := slices.Clone(outputs)
		branches[i], err = e.pruneSteps(branches[i], &branchLive)
		live.AddAll(branchLive)
	}
	return err
}

func (e *emitter) isNeeded(step plan.Step, live logical.SlotSet) bool {
	switch step := step.(type) {
	case *plan.Project:
		return live.Has(step.Slots[0]) || logical.IsVolatile(step.Expressions...)
	case *plan.Lookup:
		read := e.reads[step]
		return !step.MustExist || len(read.filters) > 0 || live.Intersects(read.rowSlots)
	}
	outputs, isOptional := e.optional[step]
	return !isOptional || live.Intersects(outputs)
}

func prependProject(project *plan.Project, next plan.Step) bool {
	merged, ok := next.(*plan.Project)
	if ok {
		merged.Expressions = append(project.Expressions, merged.Expressions...)
		merged.Slots = append(project.Slots, merged.Slots...)
	}
	return ok
}

// completeLookup sets the decoder of lookup, and removes its slots from live.
func (e *emitter) completeLookup(lookup *plan.Lookup, live logical.SlotSet) error {
	read := e.reads[lookup]
	columns := read.listColumns(func(slot int) bool {
		return live.Has(slot) && (!lookup.MustExist || read.rowSlots.Has(slot) || !e.indexSlots.Has(slot))
	})
	var written logical.SlotSet
	for _, column := range columns {
		read.outputColumns, lookup.Slots = append(read.outputColumns, column.Column), append(lookup.Slots, column.Slot)
	}
	written.Add(lookup.Slots...)
	live.RemoveAll(written)

	var err error
	lookup.Decoder, err = encoding.NewDecoder(read.index.Layout, columns)
	return err
}

// readsManyRows reports whether some Lookup can give more than one row for an input row.
func (e *emitter) readsManyRows() bool {
	for lookup := range e.reads {
		if !lookup.Spans.IsSinglePoint() {
			return true
		}
	}
	return false
}

// compilePrograms sets the store's program of each Lookup.
func (e *emitter) compilePrograms() (err error) {
	for lookup, read := range e.reads {
		lookup.Pushdown, err = read.compileProgram(read.aggregation)
		if err != nil {
			return err
		}
	}
	return nil
}

// compileProgram returns nil if the store has nothing to do. aggregation may be nil.
func (r *tableRead) compileProgram(aggregation *pushdown.Aggregation) (plan.Pushdown, error) {
	filter := joinConditions(r.filters)
	template, err := pushdown.NewTemplate(r.index.Layout, r.listAllColumns(), filter, r.outputColumns, aggregation)
	if err != nil || template == nil {
		return nil, err
	}
	return &storeProgram{Template: template, filter: filter, aggregation: aggregation}, nil
}
