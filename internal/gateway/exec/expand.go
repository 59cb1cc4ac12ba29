package exec

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// expansion produces the output rows of one input row at a time.
type expansion interface {
	open(demand demand)
	// start begins the rows of the input row, which is in the shared row.
	start() error
	// next sets the slots of the next row and returns eventRow, or returns eventPending, or returns
	// eventQueryEnd after the last row.
	next(isRequired bool) (event, error)
	// stop ends the rows of the input row, early or not.
	stop()
	close()
}

// expand runs an expansion on each input row.
type expand struct {
	input     operator
	query     *Query
	expansion expansion
	inputRow  heldRow
	isStarted bool
}

func (x *expand) open(demand demand) {
	x.expansion.open(demand)
	x.input.open(demand.toEstimate())
}

func (x *expand) next(isRequired bool) (event, error) {
	for {
		if x.isStarted {
			// An expansion can run for long without a read.
			if err := x.query.countWork(); err != nil {
				return eventPending, err
			}
			x.inputRow.restore(x.query.row)
			if e, err := x.expansion.next(isRequired); e != eventQueryEnd || err != nil {
				return e, err
			}
			x.stop()
		}
		if e, err := x.input.next(isRequired); e != eventRow || err != nil {
			return e, err
		}
		x.inputRow.save(x.query.row)
		x.isStarted = true
		if err := x.expansion.start(); err != nil {
			return eventPending, err
		}
	}
}

func (x *expand) stop() {
	if x.isStarted {
		x.isStarted = false
		x.expansion.stop()
		clear(x.inputRow.values)
	}
}

func (x *expand) skipGroup(depth int) {
	x.stop()
	x.input.skipGroup(depth)
}

func (x *expand) close() {
	x.stop()
	x.expansion.close()
}

// statelessExpansion provides the methods that an expansion without buffers does not need.
type statelessExpansion struct{}

func (statelessExpansion) open(demand) {}
func (statelessExpansion) stop()       {}
func (statelessExpansion) close()      {}

type valuesExpansion struct {
	statelessExpansion
	query    *Query
	step     *plan.Values
	rowIndex int
	values   computedValues
}

func (v *valuesExpansion) close() { v.values.release(v.query) }

func (v *valuesExpansion) start() error {
	v.rowIndex = 0
	return nil
}

func (v *valuesExpansion) next(bool) (event, error) {
	if v.rowIndex == len(v.step.Rows) {
		return eventQueryEnd, nil
	}
	v.rowIndex++
	return eventRow, v.values.evaluate(v.query, v.step.Rows[v.rowIndex-1], v.step.Slots)
}

type generatorExpansion struct {
	statelessExpansion
	query *Query
	stage *stage
	step  *plan.Generate
	// partitions is created on first use, for a plan.PartitionScanner.
	partitions *partitionReader
	iterator   func(row []types.Datum) (bool, error)
	// retainedBytes is the memory that iterator holds.
	retainedBytes int
}

func (g *generatorExpansion) start() (err error) {
	if scanner, isScanner := g.step.Generator.(plan.PartitionScanner); isScanner {
		if g.partitions == nil {
			g.partitions = &partitionReader{account: g.query.newSpillAccount(g.stage)}
		}
		g.iterator, err = scanner.StartWithReader(g.query.context, g.query.row, g.partitions)
	} else {
		g.iterator, err = g.step.Generator.Start(g.query.context, g.query.row)
	}
	g.retainedBytes = g.query.context.TakeRetainedBytes()
	return err
}

func (g *generatorExpansion) stop() {
	g.query.context.Hold(-g.retainedBytes)
	g.iterator, g.retainedBytes = nil, 0
	if g.partitions != nil {
		g.partitions.close()
	}
}

func (g *generatorExpansion) next(bool) (event, error) {
	hasRow, err := g.iterator(g.query.row)
	g.retainedBytes += g.query.context.TakeRetainedBytes()
	if !hasRow {
		return eventQueryEnd, err
	}
	return eventRow, nil
}
