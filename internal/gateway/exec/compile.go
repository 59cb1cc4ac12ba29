package exec

import (
	"fmt"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// Program is a compiled plan. Any number of queries may run it at once.
type Program struct {
	plan   *plan.Plan
	stages []*stage
	// idleQueries holds closed queries, whose operators and buffers later executions reuse.
	idleQueries sync.Pool
}

// stage is a plan step with what the compiler derived from its place in the pipeline.
type stage struct {
	stageLayout
	step plan.Step
	// children are the stages of a Nested, or the build stages of a HashJoin.
	children []*stage
	// sharedStages are those of the source of a SharedScan.
	sharedStages []*stage
	// outputSlots lists the slots that the step or its children write, and that later steps read.
	outputSlots []int
	// keptSlots lists the slots that an Aggregate or a HashJoin keeps of each row.
	keptSlots []int
	estimates lookupEstimates
	// host is the earlier lookup that starts the first reads of this one, or nil.
	host *stage
}

// Compile checks that every slot of p is written once before it is read, and works out which slots
// each step must keep.
func Compile(p *plan.Plan) (*Program, error) {
	c := compiler{slotOrder: make([]int, p.SlotCount), sharedStages: map[*plan.SharedQuery][]*stage{}}
	stages := c.compileSteps(p.Steps, []int{0})
	if unwritten := c.analyzeLiveness(stages, p.Output); len(unwritten) > 0 && c.err == nil {
		c.err = fmt.Errorf("plan reads slots %v before it writes them", unwritten)
	}
	if c.err != nil {
		return nil, c.err
	}
	assignCompanions(stages, nil)
	return &Program{plan: p, stages: stages}, nil
}

type compiler struct {
	// slotOrder holds the 1-based rank in which each slot is written, or 0.
	slotOrder    []int
	writtenCount int
	sharedStages map[*plan.SharedQuery][]*stage
	err          error
}

// compileSteps returns a stage per step. groupStarts[d] is the number of slots that are written before
// the enclosing group of depth d begins.
func (c *compiler) compileSteps(steps []plan.Step, groupStarts []int) (stages []*stage) {
	for _, step := range steps {
		s := &stage{step: step}
		s.depth, s.outerSlotCounts = len(groupStarts)-1, groupStarts
		s.estimates.replyBytes.Store(initialReplyBytes)
		s.estimates.demandFactor.Store(demandUnit)
		switch step := step.(type) {
		case *plan.Nested:
			s.children = c.compileSteps(step.Steps, append(slices.Clip(groupStarts), c.writtenCount))
		case *plan.HashJoin:
			s.children = c.compileSteps(step.Build, []int{0})
		case *plan.SharedScan:
			s.sharedStages = c.compileShared(step.Source)
		}
		for _, child := range s.children {
			s.outputSlots = append(s.outputSlots, child.outputSlots...)
		}
		for _, slot := range getWrittenSlots(step) {
			if c.slotOrder[slot] != 0 {
				c.err = fmt.Errorf("plan writes slot %d twice", slot)
			}
			c.writtenCount++
			c.slotOrder[slot], s.outputSlots = c.writtenCount, append(s.outputSlots, slot)
		}
		stages = append(stages, s)
	}
	return stages
}

// analyzeLiveness sets the slot lists of stages, given the slots that are read after them, and returns
// the slots that must be set before them.
func (c *compiler) analyzeLiveness(stages []*stage, live []int) []int {
	for _, s := range slices.Backward(stages) {
		written := s.outputSlots
		isWritten := func(slot int) bool { return slices.Contains(written, slot) }
		passed := slices.DeleteFunc(slices.Clone(live), isWritten)
		s.outputSlots = slices.DeleteFunc(slices.Clone(live), func(slot int) bool { return !isWritten(slot) })
		read := slices.DeleteFunc(getReadSlots(s.step), isWritten)
		switch step := s.step.(type) {
		case *plan.Nested:
			read = c.analyzeLiveness(s.children, live)
		case *plan.HashJoin:
			s.keptSlots = c.sortSlots(s.outputSlots)
			if outer := c.analyzeLiveness(s.children, appendColumnSlots(slices.Clone(s.keptSlots), step.BuildKeys)); len(outer) > 0 {
				c.err = fmt.Errorf("the build side of a hash join reads the outer slots %v", outer)
			}
		case *plan.Aggregate:
			s.keptSlots = c.sortSlots(passed)
		}
		live = c.sortSlots(append(passed, read...))
		s.liveSlots = live
		s.outerSlotCounts = c.countOuterSlots(live, s.outerSlotCounts)
	}
	return live
}

// sortSlots returns the distinct slots in the order in which they are written.
func (c *compiler) sortSlots(slots []int) []int {
	slots = slices.Clone(slots)
	slices.SortFunc(slots, func(left, right int) int { return c.slotOrder[left] - c.slotOrder[right] })
	return slices.Compact(slots)
}

func (c *compiler) countOuterSlots(slots, groupStarts []int) []int {
	counts := make([]int, len(groupStarts))
	for depth, writtenCount := range groupStarts {
		for _, slot := range slots {
			if c.slotOrder[slot] <= writtenCount {
				counts[depth]++
			}
		}
	}
	return counts
}

func getWrittenSlots(step plan.Step) (slots []int) {
	switch step := step.(type) {
	case *plan.Lookup:
		if step.Partial != nil {
			return append(slices.Clip(step.Slots), step.Partial.Slot)
		}
		return step.Slots
	case *plan.Project:
		return step.Slots
	case *plan.Values:
		return step.Slots
	case *plan.SharedScan:
		return slices.Compact(slices.Sorted(slices.Values(step.Slots)))
	case *plan.Generate:
		return step.Slots
	case *plan.Aggregate:
		for _, call := range step.Calls {
			slots = append(slots, call.Slot)
		}
	}
	return slots
}

// getReadSlots lists the slots that a step reads itself, and not through its children.
func getReadSlots(step plan.Step) []int {
	slots := appendExpressionSlots(nil, plan.ListExpressions(step)...)
	switch step := step.(type) {
	case *plan.Lookup:
		return slices.Clone(step.Spans.GetInputSlots())
	case *plan.Generate:
		return slices.Clone(step.Generator.GetInputSlots())
	case *plan.SharedScan:
		return appendColumnSlots(nil, step.Source.Inputs)
	case *plan.Distinct:
		return appendColumnSlots(nil, step.Keys)
	case *plan.HashJoin:
		return appendColumnSlots(nil, step.ProbeKeys)
	case *plan.Sort:
		return appendColumnSlots(nil, getSortColumns(step.Keys))
	case *plan.Aggregate:
		if slots = appendColumnSlots(slots, step.Keys); step.Partial != nil {
			slots = append(slots, step.Partial.Slot)
		}
	}
	return slots
}

func appendExpressionSlots(slots []int, expressions ...expr.Expr) []int {
	for _, expression := range expressions {
		if expression == nil {
			continue
		}
		expr.Walk(expression, func(node expr.Expr) bool {
			if column, ok := node.(*expr.Column); ok {
				slots = append(slots, column.Slot)
			}
			return true
		})
	}
	return slots
}

func appendColumnSlots(slots []int, columns []plan.Column) []int {
	for _, column := range columns {
		slots = append(slots, column.Slot)
	}
	return slots
}

func getSortColumns(keys []plan.SortKey) []plan.Column {
	columns := make([]plan.Column, len(keys))
	for i, key := range keys {
		columns[i] = key.Column
	}
	return columns
}
