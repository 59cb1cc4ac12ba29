package exec

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// A section is a sequence of stages that join each input row on its own. Once it has had many rows, it reads them in
// large batches in key order (key_order.go), and in several goroutines (parallel.go). Its output stays the same.
//
//	input -> keyOrderBegin -> parallelBegin -> stages -> parallelEnd -> keyOrderEnd

const (
	// minBulkRowCount rows pass through a section as through any other stages, so its first rows come at once.
	minBulkRowCount    = 16 << 10
	minBulkBudgetBytes = 4 << 20
)

type section struct {
	stages []*stage
	// isKeyOrdered reports that the first stage fetches the rows of index entries, whose keys are scattered.
	isKeyOrdered bool
	// outputSlots are the slots that are live after the last stage.
	outputSlots []int
}

// The shared row has two slots after those of the plan. A groupOverflow numbers its rows in the first, and a section in the second.
const extraSlotCount = 2

func (q *Query) getRowNumberSlot() int   { return len(q.row) - 2 }
func (q *Query) getInputNumberSlot() int { return len(q.row) - 1 }

// isRowWise reports whether step always gives an input row the same rows, whatever rows precede it.
func isRowWise(step plan.Step, isNested bool) bool {
	switch step := step.(type) {
	case *plan.Filter, *plan.Project:
		return true
	case *plan.Lookup:
		// Which entries a store combines depends on where its replies end. So do the rows that a termScan leaves to a later Filter.
		return step.Terms == nil && (step.Pushdown == nil || !step.Pushdown.HasAggregation())
	case *plan.HashJoin:
		return !step.IsSorted && !step.IsRepeated && step.FilterKeyCount == 0
	case *plan.Nested:
		return !slices.ContainsFunc(step.Steps, func(inner plan.Step) bool { return !isRowWise(inner, true) })
	case *plan.Limit, *plan.Sort, *plan.Distinct:
		return isNested
	case *plan.Aggregate:
		return isNested && !plan.ArePartitions(step.Calls)
	}
	return false
}

func isStep[Step plan.Step](s *stage) bool {
	_, matches := s.step.(Step)
	return matches
}

// mayStopEarly reports whether stages have a LIMIT before any step that needs all its input.
func mayStopEarly(stages []*stage) bool {
	for _, s := range stages {
		switch step := s.step.(type) {
		case *plan.Limit:
			return true
		case *plan.Sort:
			if step.PresortedCount == 0 {
				return false
			}
		case *plan.Aggregate:
			if step.PresortedCount == 0 {
				return false
			}
		}
	}
	return false
}

// assignSections marks the sections of a pipeline that has no outer slots. Pages and reads of one row get none.
func assignSections(stages []*stage) {
	hasManyRows := false
	for start := 0; start < len(stages) && !isStep[*plan.Limit](stages[start]) && !hasLockingStage(stages); start++ {
		first, end := stages[start], start
		for end < len(stages) && isRowWise(stages[end].step, false) {
			end++
		}
		lookup, isLookup := first.step.(*plan.Lookup)
		switch {
		case isStep[*plan.Filter](first) || isStep[*plan.Project](first):
		case hasManyRows && end > start && !mayStopEarly(stages[end:]):
			first.section = &section{stages: stages[start:end], isKeyOrdered: isLookup && lookup.MustExist}
			stages[end-1].endedSection, start = first.section, end-1
		default:
			nested, isNested := first.step.(*plan.Nested)
			isScalarSubquery := isNested && nested.Kind != plan.Inner && nested.Kind != plan.Left
			hasManyRows = hasManyRows || !isScalarSubquery && !hasAtMostOneRow([]plan.Step{first.step})
		}
	}
}

// appendSection adds the operators of s to p and returns the last.
func (q *Query) appendSection(p *pipeline, input operator, s *section) operator {
	var ordered *keyOrderBegin
	if s.isKeyOrdered {
		ordered = &keyOrderBegin{input: bufferedInput{operator: input}, query: q, section: s}
		input, p.operators = ordered, append(p.operators, ordered)
	}
	begin := &parallelBegin{input: bufferedInput{operator: input}, query: q, section: s}
	input, firstIndex := begin, len(p.operators)
	for _, member := range s.stages {
		input = q.appendOperator(p, input, member)
	}
	end := &parallelEnd{parallelBegin: begin, local: pipeline{root: input, operators: slices.Clone(p.operators[firstIndex:])}}
	// The stages belong to end alone, which opens and closes them as workers stop and start.
	input, p.operators, q.parallelEnds = end, append(p.operators[:firstIndex], end), append(q.parallelEnds, end)
	if ordered != nil {
		input = &keyOrderEnd{input: bufferedInput{operator: input}, begin: ordered}
		p.operators = append(p.operators, input)
	}
	return input
}

// getMinBulkRowCount lets tests with few rows, which set Options.MaxBatchRows, use the code for many.
func (q *Query) getMinBulkRowCount() int { return cmp.Or(q.options.MaxBatchRows, minBulkRowCount) }

// mayStartBulkWork reports whether the running pipeline is alone, and has memory for large batches.
func (q *Query) mayStartBulkWork() bool {
	return q.program.plan.IsParallelSafe && q.options.Workers != nil && q.context.Identifiers == nil &&
		q.meter == nil && !q.isConcurrent && !q.budget.isSpeculative &&
		(q.budget.limitBytes >= minBulkBudgetBytes || q.options.MaxBatchRows > 0 && q.budget.limitBytes >= minBulkBudgetBytes/16)
}
