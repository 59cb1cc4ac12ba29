package exec

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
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
	// branches are the stages of an Alternatives.
	branches [][]*stage
	// hasTasks reports that the step runs in a concurrentExpand.
	hasTasks bool
	// hasBarrier puts a barrier before the step.
	hasBarrier bool
	// locksRows reports that the step, or one that it contains or shares, has a plan.RowLocker.
	locksRows bool
	// takesSpareRows lets a Limit collect more candidates than it needs, in case some are locked.
	takesSpareRows bool
	// hasRowEffects reports that the input of such a Limit has an effect for each row, which a skipped one would keep.
	hasRowEffects bool
	// skippedRowCount is a decaying maximum of the locked rows that executions have passed.
	skippedRowCount atomic.Int32
	// inputSlots lists the earlier slots that an Alternatives, or a Nested with tasks, reads.
	inputSlots []int
	slotOrder  slotOrder
	// buildInputSlots lists those that the build stages of a HashJoin read.
	buildInputSlots []int
	// sharedStages are those of the source of a SharedScan.
	sharedStages []*stage
	// ownSlots lists the slots that the step writes itself.
	ownSlots []int
	// outputSlots lists the slots that the step or its children write, and that later steps read.
	outputSlots []int
	// keptSlots lists the slots that an Aggregate, a Sort, a HashJoin or a MergeUnion keeps of each row.
	keptSlots             []int
	estimates             lookupEstimates
	intersectionEstimates intersectionEstimates
	// prefetchSource is the earlier lookup that starts the first reads of this one, or nil.
	prefetchSource *stage
	// section, unless nil, starts with this stage, and endedSection ends with it.
	section, endedSection *section
}

// Compile checks that every slot of p is written once before it is read, and works out which slots
// each step must keep.
func Compile(p *plan.Plan) (*Program, error) {
	c := compiler{slotOrder: make([]int, p.SlotCount+extraSlotCount), sharedStages: map[*plan.SharedQuery][]*stage{}}
	// The number of a section's input row is an outer slot of all its groups.
	c.slotOrder[len(c.slotOrder)-1] = -1
	stages := c.compileSteps(p.Steps, []int{0}, 0)
	if unwritten := c.analyzeLiveness(stages, p.Output); len(unwritten) > 0 && c.err == nil {
		c.err = fmt.Errorf("plan reads slots %v before it writes them", unwritten)
	}
	if c.err != nil {
		return nil, c.err
	}
	assignPrefetches(stages, nil)
	if p.VariesSetting {
		assignBarriers(stages)
		for _, shared := range c.sharedStages {
			assignBarriers(shared)
		}
	}
	return &Program{plan: p, stages: stages}, nil
}

// slotOrder holds the 1-based rank in which each slot is written, or 0. Each branch has its own.
type slotOrder []int

type compiler struct {
	slotOrder    slotOrder
	writtenCount int
	sharedStages map[*plan.SharedQuery][]*stage
	err          error
}

// compileSteps returns a stage per step. groupStarts[d] is the number of slots that are written before
// the enclosing group of depth d begins.
func (c *compiler) compileSteps(steps []plan.Step, groupStarts []int, rootDepth int) (stages []*stage) {
	for _, step := range steps {
		s := &stage{step: step, slotOrder: c.slotOrder}
		s.depth, s.outerSlotCounts = len(groupStarts)-1, groupStarts
		s.rootDepth = rootDepth
		hasOneInputRow := len(stages) == 0 && s.depth == rootDepth
		s.hasTasks = !hasOneInputRow && needsTasks(step)
		s.estimates.replyBytes.Store(initialReplyBytes)
		s.estimates.demandFactor.Store(demandUnit)
		s.ownSlots = getWrittenSlots(step)
		writtenSlots := s.ownSlots
		switch step := step.(type) {
		case *plan.Nested:
			if s.hasTasks {
				s.children = c.compileSteps(step.Steps, []int{c.writtenCount, c.writtenCount}, 1)
			} else {
				s.children = c.compileSteps(step.Steps, append(slices.Clip(groupStarts), c.writtenCount), rootDepth)
			}
		case *plan.Alternatives:
			writtenSlots = c.compileBranches(s, step.Branches)
		case *plan.MergeUnion:
			writtenSlots = c.compileBranches(s, step.Branches)
		case *plan.Iterate:
			c.writtenCount++
			c.slotOrder[step.Previous], s.outputSlots, s.ownSlots = c.writtenCount, []int{step.Previous}, []int{step.Previous}
			s.children = c.compileSteps(step.Steps, []int{c.writtenCount}, 0)
		case *plan.HashJoin:
			outerCount := 0
			if step.IsRepeated {
				outerCount = c.writtenCount
			}
			s.children = c.compileSteps(step.Build, []int{outerCount}, 0)
			s.intersectionEstimates.buildKeyCount.Store(int64(step.FilterKeyCount))
		case *plan.Values:
			// A shared query keeps the rows of only one execution.
			s.hasBarrier = len(step.Rows) == 1 && slices.ContainsFunc(step.Rows[0], expr.IsExecutionNumber)
		case *plan.SharedScan:
			s.sharedStages = c.compileShared(step.Source)
		case *plan.Limit:
			s.locksRows = step.Locker != nil
			// A spare row would keep the effects of its filters, such as an advisory lock.
			s.takesSpareRows = s.locksRows && step.Locker.MaySkipRows() && !plan.HasSessionEffect(steps[:len(stages)])
			s.hasRowEffects = s.locksRows && plan.ContainsExpression(steps[:len(stages)], func(value expr.Expr) bool {
				return expr.HasSessionEffect(value) && expr.HasColumn(value)
			})
		}
		s.locksRows = s.locksRows || hasLockingStage(s.children) || hasLockingStage(s.sharedStages) || slices.ContainsFunc(s.branches, hasLockingStage)
		for _, child := range s.children {
			s.outputSlots = append(s.outputSlots, child.outputSlots...)
		}
		for _, slot := range writtenSlots {
			if c.slotOrder[slot] != 0 {
				c.err = fmt.Errorf("plan writes slot %d twice", slot)
			}
			c.writtenCount++
			c.slotOrder[slot], s.outputSlots = c.writtenCount, append(s.outputSlots, slot)
		}
		stages = append(stages, s)
	}
	if len(groupStarts) == 1 && groupStarts[0] == 0 {
		assignSections(stages)
	}
	return stages
}

// clearWrittenSlots follows the last row of stages or of one of their groups. The slots would otherwise keep values that are no longer reserved.
func clearWrittenSlots(row []types.Datum, stages []*stage) {
	for _, s := range stages {
		clearSlots(row, s.ownSlots)
		clearWrittenSlots(row, s.children)
		for _, branch := range s.branches {
			clearWrittenSlots(row, branch)
		}
	}
}

func hasLockingStage(stages []*stage) bool {
	return slices.ContainsFunc(stages, func(s *stage) bool { return s.locksRows })
}

// compileBranches returns the slots that every branch writes.
func (c *compiler) compileBranches(s *stage, branches [][]plan.Step) (commonSlots []int) {
	outerOrder := c.slotOrder
	for i, steps := range branches {
		c.slotOrder = slices.Clone(outerOrder)
		s.branches = append(s.branches, c.compileSteps(steps, []int{c.writtenCount}, 0))
		var slots []int
		for _, child := range s.branches[i] {
			slots = append(slots, child.outputSlots...)
		}
		commonSlots = slices.DeleteFunc(slots, func(slot int) bool { return i > 0 && !slices.Contains(commonSlots, slot) })
	}
	c.slotOrder = outerOrder
	return commonSlots
}

// analyzeLiveness sets the slot lists of stages, given the slots that are read after them, and returns
// the slots that must be set before them.
func (c *compiler) analyzeLiveness(stages []*stage, live []int) []int {
	inputNumberSlot := len(c.slotOrder) - 1
	for _, s := range slices.Backward(stages) {
		if s.endedSection != nil {
			if s.endedSection.isKeyOrdered {
				live = append(slices.Clip(live), inputNumberSlot)
			}
			s.endedSection.outputSlots = s.slotOrder.sortSlots(live)
		}
		written := s.outputSlots
		isWritten := func(slot int) bool { return slices.Contains(written, slot) }
		passed := slices.DeleteFunc(slices.Clone(live), isWritten)
		s.outputSlots = slices.DeleteFunc(slices.Clone(live), func(slot int) bool { return !isWritten(slot) })
		read := slices.DeleteFunc(getReadSlots(s.step), isWritten)
		switch step := s.step.(type) {
		case *plan.Nested:
			if s.hasTasks {
				live = s.outputSlots
			}
			read = c.analyzeLiveness(s.children, live)
		case *plan.Iterate:
			read = slices.DeleteFunc(slices.Clone(c.analyzeLiveness(s.children, append([]int{step.Value}, s.outputSlots...))), isWritten)
		case *plan.Alternatives:
			for _, branch := range s.branches {
				read = append(read, c.analyzeLiveness(branch, s.outputSlots)...)
			}
		case *plan.MergeUnion:
			s.keptSlots = append(appendColumnSlots(nil, getSortColumns(step.Keys)), s.outputSlots...)
			for _, branch := range s.branches {
				read = append(read, c.analyzeLiveness(branch, s.keptSlots)...)
			}
		case *plan.HashJoin:
			s.keptSlots = s.slotOrder.sortSlots(s.outputSlots)
			s.buildInputSlots = c.analyzeLiveness(s.children, appendColumnSlots(slices.Clone(s.keptSlots), step.BuildKeys))
			if len(s.buildInputSlots) > 0 && !step.IsRepeated {
				c.err = fmt.Errorf("the build side of a hash join reads the outer slots %v", s.buildInputSlots)
			}
			read = append(read, s.buildInputSlots...)
		case *plan.Aggregate, *plan.Sort:
			s.keptSlots = s.slotOrder.sortSlots(passed)
		}
		live = s.slotOrder.sortSlots(append(passed, read...))
		s.liveSlots, s.inputSlots = live, s.slotOrder.sortSlots(read)
		s.outerSlotCounts = s.slotOrder.countOuterSlots(live, s.outerSlotCounts)
		if s.section != nil && s.section.isKeyOrdered {
			// The section writes inputNumberSlot, which sorts first.
			live = live[1:]
		}
	}
	return live
}

// sortSlots returns the distinct slots in the order in which they are written.
func (o slotOrder) sortSlots(slots []int) []int {
	slots = slices.Clone(slots)
	slices.SortFunc(slots, func(left, right int) int { return o[left] - o[right] })
	return slices.Compact(slots)
}

func (o slotOrder) countOuterSlots(slots, groupStarts []int) []int {
	counts := make([]int, len(groupStarts))
	for depth, writtenCount := range groupStarts {
		for _, slot := range slots {
			if o[slot] <= writtenCount {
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
	case *plan.SharedScan:
		return appendColumnSlots(nil, step.Source.Inputs)
	case *plan.Distinct:
		return appendColumnSlots(nil, step.Keys)
	case *plan.HashJoin:
		return appendColumnSlots(nil, step.ProbeKeys)
	case *plan.Sort:
		return appendColumnSlots(nil, getSortColumns(step.Keys))
	case *plan.Aggregate:
		slots = appendColumnSlots(slots, step.Keys)
		if step.Partial != nil {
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
