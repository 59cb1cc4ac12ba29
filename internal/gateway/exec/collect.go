package exec

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// errNoMoreRows ends the output of a collector that has fewer rows than finish has returned. It never reaches a client.
var errNoMoreRows = errors.New("the run has no more rows")

// collector turns a run of input rows into output rows.
type collector interface {
	// open returns the demand for the input.
	open(demand demand) demand
	// add takes the row that is in the shared row, and reports whether that is also the next output row.
	add() (isEmitted bool, err error)
	// finish ends the run and returns the number of remaining output rows. isGroupEnd reports that the run is
	// the last of its group, and is the only case in which a run can be empty.
	finish(isGroupEnd bool) (int, error)
	// emit puts the next of those rows, which has index, in the shared row.
	emit(index int) error
	// reset discards the run.
	reset()
	// close follows reset, and gives up large buffers. Another run may follow.
	close()
}

// collect feeds a collector with each run of rows that are equal in the presorted columns, and emits
// its output. Without presorted columns a run is a whole group.
type collect struct {
	input     operator
	query     *Query
	stage     *stage
	collector collector
	runs      runDetector
	hasRows   bool
	// runOrder is set for a sort whose input has a part of its order.
	runOrder *runOrder
	// heldEvent ended the run that is being emitted, and is eventPending at other times.
	heldEvent              event
	heldRow                heldRow
	outputIndex, outputEnd int
}

func (c *collect) open(demand demand) {
	c.heldEvent = eventPending
	c.input.open(c.collector.open(demand))
}

func (c *collect) next(isRequired bool) (event, error) {
	for row := c.query.row; ; {
		if c.heldEvent == eventPending {
			if e, err := c.takeInput(isRequired); err != nil || c.heldEvent == eventPending {
				return e, err
			}
		}
		if c.outputIndex < c.outputEnd {
			if !c.hasRows {
				c.heldRow.restore(row)
			}
			c.outputIndex++
			if err := c.collector.emit(c.outputIndex - 1); err == nil || !errors.Is(err, errNoMoreRows) {
				return eventRow, err
			}
		}
		e := c.heldEvent
		c.discardRun()
		c.heldEvent = eventPending
		c.heldRow.restore(row)
		if e != eventRow {
			clearSlots(row, c.stage.ownSlots)
			c.dropBuffers()
			return e, nil
		}
		if isEmitted, err := c.addRow(); isEmitted || err != nil {
			return eventRow, err
		}
	}
}

// takeInput adds rows to the run until it ends or the input is pending. It returns eventRow if the collector emits one of them.
func (c *collect) takeInput(isRequired bool) (event, error) {
	for {
		e, err := c.input.next(isRequired)
		if err != nil || e == eventPending {
			return eventPending, err
		}
		if e != eventRow || c.runs.startsRun(c.query.row) && c.hasRows {
			if c.heldEvent = e; e != eventRow {
				c.stage.clearGroupSlots(c.query.row, e)
			}
			c.heldRow.save(c.query.row)
			if e == eventRow && c.runOrder != nil && !c.runOrder.precedes(c.query.row) {
				return eventPending, sqlerror.New(pgerrcode.InternalError, "the input of an incremental sort is not ordered by its presorted keys")
			}
			c.outputEnd, err = c.collector.finish(int(e) == c.stage.depth)
			return eventPending, err
		}
		if isEmitted, err := c.addRow(); isEmitted || err != nil {
			return eventRow, err
		}
	}
}

func (c *collect) addRow() (isEmitted bool, err error) {
	if !c.hasRows && c.runOrder != nil {
		c.runOrder.save(c.query.row)
	}
	c.hasRows = true
	return c.collector.add()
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
	c.dropBuffers()
}

// dropBuffers follows the end of a group. No account pays for the copies of a wide row's keys.
func (c *collect) dropBuffers() {
	c.collector.close()
	clear(c.heldRow.values)
	c.runs.key.close()
	c.runs.current = resetSlice(c.runs.current)
}
