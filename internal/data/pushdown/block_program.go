package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/segment"
)

// maxBlockValueCount bounds the rows of a block times the vectors of its program, and so their memory.
const maxBlockValueCount = 8 << 10

// BlockProgram runs a program on the columns of a page. It consumes only rows that add no entry to the result: those that
// the filter rejects, and those that the Combiner would merge into existing groups. It leaves all others, and every
// error, to Match and Combine, so a result does not depend on which rows it gets.
type BlockProgram struct {
	evaluator *Evaluator
	template  *compiledTemplate
	// MaxRowCount is the limit for a block.
	MaxRowCount   int
	filterColumns *blockColumns
	conditions    []blockCondition
	// aggregation may be nil.
	aggregation *blockAggregation

	// selected has the indexes of the rows that may pass the filter and that ConsumeRows has not passed. It is part of indexes.
	selected, indexes []int
	canCombine        bool
}

// StartBlockProgram returns the current program for the blocks of one span, or nil if every row adds an entry. It keeps only the last one, for its memory.
func (e *Evaluator) StartBlockProgram(combiner *Combiner) *BlockProgram {
	t := e.current
	if t == nil || t.sampleLevel > 0 || t.filter == nil && t.aggregation == nil {
		return nil
	}
	if e.blockProgram == nil || e.blockProgram.template != t {
		e.blockProgram = e.compileBlockProgram()
	}
	e.blockProgram.filterColumns.forgetResults()
	if a := e.blockProgram.aggregation; a != nil {
		a.combiner, a.firstOpenGroup = combiner, -1
		a.columns.forgetResults()
	}
	return e.blockProgram
}

func (e *Evaluator) compileBlockProgram() *BlockProgram {
	t := e.current
	p := &BlockProgram{evaluator: e, template: t, filterColumns: newBlockColumns(t.filterDecoder, len(t.row), &e.context)}
	p.conditions = newBlockConditions(t.filter, p.filterColumns)
	vectorCount := len(t.row) + p.filterColumns.vectorCount
	if t.aggregation != nil {
		p.aggregation = newBlockAggregation(t.aggregation, &e.context)
		vectorCount += len(t.aggregation.row) + p.aggregation.columns.vectorCount
	}
	p.MaxRowCount = maxBlockValueCount / max(vectorCount, 1)
	return p
}

// LoadBlock implements segment.BlockConsumer.
func (p *BlockProgram) LoadBlock(block *segment.Block) {
	p.indexes = slices.Grow(p.indexes[:0], block.RowCount())[:block.RowCount()]
	selected := p.indexes
	for index := range selected {
		selected[index] = index
	}
	p.filterColumns.loadBlock(block)
	isExact := true
	for index := 0; index < len(p.conditions) && len(selected) > 0; index++ {
		var isEvaluated bool
		selected, isEvaluated = p.conditions[index].selectRows(selected)
		isExact = isExact && isEvaluated
	}
	p.selected = selected
	p.canCombine = isExact && p.aggregation != nil && len(selected) > 0 && p.aggregation.tryLoadBlock(block, selected)
}

// ConsumeRows implements segment.BlockConsumer.
func (p *BlockProgram) ConsumeRows(first, end int) int {
	// A Prefilter hides an interruption, which Match reports.
	if p.evaluator.interruption != nil {
		return 0
	}
	for len(p.selected) > 0 && p.selected[0] < first {
		p.selected = p.selected[1:]
	}
	if p.canCombine {
		count, _ := slices.BinarySearch(p.selected, end)
		p.selected = p.selected[p.aggregation.combineRows(p.selected[:count]):]
	}
	if len(p.selected) > 0 {
		end = min(end, p.selected[0])
	}
	return end - first
}
