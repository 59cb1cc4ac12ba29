package exec

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// collector turns a run of input rows into output rows.
type collector interface {
	// open returns the demand for the input.
	open(demand demand) demand
	// add takes the row that is in the shared row.
	add() error
	// finish ends the run and returns the number of output rows. isGroupEnd reports that the run is
	// the last of its group, and is the only case in which a run can be empty.
	finish(isGroupEnd bool) (int, error)
	// emit puts an output row in the shared row.
	emit(index int) error
	// startNextPass follows the last output row. It reports whether the collector needs its whole input again.
	startNextPass() bool
	// trySmallerPass follows a lack of memory. It reports whether the collector will hold less if its input starts again.
	trySmallerPass() bool
	// reset discards the run.
	reset()
	close()
}

// collect feeds a collector with each run of rows that are equal in the presorted columns, and emits
// its output. Without presorted columns a run is a whole group.
type collect struct {
	input     operator
	query     *Query
	depth     int
	collector collector
	runs      runDetector
	hasRows   bool
	// runOrder is set for a sort whose input has a part of its order.
	runOrder *runOrder
	// isSeekingRun is set while such a sort skips the runs before the one that needs another pass.
	isSeekingRun bool
	// inputOperators are all that come before the collect in its pipeline.
	inputOperators []operator
	// heldEvent ended the run that is being emitted, and is eventPending at other times.
	heldEvent              event
	heldRow                heldRow
	outputIndex, outputEnd int
}

func (c *collect) open(demand demand) {
	c.heldEvent, c.isSeekingRun = eventPending, false
	c.input.open(c.collector.open(demand))
}

func (c *collect) next(isRequired bool) (event, error) {
	row := c.query.row
	if c.heldEvent == eventPending {
		if err := c.takeInput(isRequired); err != nil || c.heldEvent == eventPending {
			return eventPending, err
		}
	}
	if c.outputIndex < c.outputEnd {
		if !c.hasRows {
			c.heldRow.restore(row)
		}
		c.outputIndex++
		return eventRow, c.collector.emit(c.outputIndex - 1)
	}
	e := c.heldEvent
	if (e == eventQueryEnd || c.runOrder != nil) && c.collector.startNextPass() {
		c.restartInput()
		return c.next(isRequired)
	}
	c.discardRun()
	c.heldEvent = eventPending
	c.heldRow.restore(row)
	if e != eventRow {
		return e, nil
	}
	if err := c.addRow(); err != nil {
		return eventPending, err
	}
	return c.next(isRequired)
}

// takeInput adds rows to the run until it ends or the input is pending.
func (c *collect) takeInput(isRequired bool) error {
	for {
		e, err := c.input.next(isRequired)
		if c.tryRestartPass(err) {
			continue
		}
		if err != nil || e == eventPending {
			return err
		}
		if c.isSeekingRun && e == eventRow && !c.runOrder.precedes(c.query.row) {
			continue
		}
		c.isSeekingRun = false
		if e != eventRow || c.runs.startsRun(c.query.row) && c.hasRows {
			c.heldEvent = e
			c.heldRow.save(c.query.row)
			if e == eventRow && c.runOrder != nil && !c.runOrder.precedes(c.query.row) {
				return sqlerror.New(pgerrcode.InternalError, "the input of an incremental sort is not ordered by its presorted keys")
			}
			c.outputEnd, err = c.collector.finish(int(e) == c.depth)
			return err
		}
		if err := c.addRow(); err != nil && !c.tryRestartPass(err) {
			return err
		}
	}
}

// tryRestartPass starts the input again if a smaller pass can avoid err, which may be nil.
func (c *collect) tryRestartPass(err error) bool {
	mayRestart := err != nil && (errors.Is(err, errPassAbandoned) || sqlerror.HasCode(err, pgerrcode.OutOfMemory) && c.collector.trySmallerPass())
	if mayRestart {
		c.discardRun()
		c.restartInput()
	}
	return mayRestart
}

func (c *collect) addRow() error {
	if !c.hasRows && c.runOrder != nil {
		c.runOrder.save(c.query.row)
	}
	c.hasRows = true
	return c.collector.add()
}

// closeInput frees the memory of inputOperators before they start another pass.
func (q *Query) closeInput(inputOperators []operator) {
	for _, o := range inputOperators {
		o.close()
	}
	q.budget.releaseUnusedCapacity()
}

func (c *collect) restartInput() {
	c.query.closeInput(c.inputOperators)
	c.heldEvent = eventPending
	c.outputIndex, c.outputEnd = 0, 0
	if c.runOrder != nil {
		c.isSeekingRun, c.hasRows = true, false
	}
	c.input.open(demand{})
}

func (c *collect) discardRun() {
	c.collector.reset()
	c.hasRows = false
	c.outputIndex = 0
	c.outputEnd = 0
}

func (c *collect) skipGroup(depth int) {
	c.discardRun()
	if !c.heldEvent.endsGroup(depth) {
		c.heldEvent = eventPending
		c.input.skipGroup(depth)
	}
}

func (c *collect) close() {
	c.discardRun()
	c.collector.close()
	clear(c.heldRow.values)
}
