package exec

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	maxTaskCount = 1024
	// After tasksPerBatch tasks their requests are sent, so that the stores work while the others run.
	tasksPerBatch = 128
	// maxRetainedTaskCount bounds the tasks that a closed concurrentExpand keeps, and maxRetainedTaskBytes the buffers of each.
	maxRetainedTaskCount, maxRetainedTaskBytes = 128, 512
	// taskBytes is the size of a task, and operatorBytes that of an operator with its empty buffers.
	taskBytes, operatorBytes = 160, 512
)

// task is one input event of a concurrentExpand. Its rows are those of rows, then those of expansion, and
// then err or the end.
type task struct {
	event event
	// expansion is nil before the task starts and after it has finished.
	expansion               expansion
	isFinished              bool
	rows                    rowBuffer
	heldBytes, emittedCount int
	err                     error
	// bufferBytes sums what the operators of expansion have reserved, apart from reads.
	bufferBytes int
	// roundTripCount replaces that of the query while the task runs, since it waits for no other task's replies.
	roundTripCount int
}

// taskOperators supplies the expansions of all tasks of one stage.
type taskOperators struct {
	stage *stage
	// expansionBytes is the size of a new expansion.
	expansionBytes int
	idleExpansions *idleList[expansion]
}

func (*taskOperators) close() {}

func (q *Query) getTaskOperators(s *stage) *taskOperators {
	return getStageState(q, taskOperatorsKey{s}, func() *taskOperators {
		result := &taskOperators{stage: s, expansionBytes: plan.CountSteps([]plan.Step{s.step}) * operatorBytes, idleExpansions: newIdleList[expansion](&q.budget)}
		// Admission needs the accounts of the operators.
		result.idleExpansions.entries = []idleEntry[expansion]{{value: q.buildExpansion(s)}}
		return result
	})
}

type taskOperatorsKey struct{ stage *stage }

// concurrentExpand runs an expansion on many input rows at once, and emits their rows in input order.
//
// It serves the steps in which the reads of an input row depend on that row's earlier replies: a LIMIT
// or EXISTS behind a filter, a merge, and competing plans. Each row is a task with operators of its own.
// Whenever the oldest task, the head, has to wait, the others run as far as they can, and the requests of
// all share one batch per stage (I26). The others are speculative: their rows and errors are held, and
// when memory is short they are abandoned, to start again later (I15).
type concurrentExpand struct {
	*stageLayout
	input       bufferedInput
	query       *Query
	account     *account
	outputSlots []int
	*taskOperators
	demand demand

	// inputs has the row of each task.
	inputs    rowBuffer
	tasks     []task
	headIndex int
	// rowTaskCount is the number of tasks that are not group ends.
	rowTaskCount int
	// takenRowCount counts those of all sets so far.
	takenRowCount int
	// taskLimit bounds the next set of tasks, and runLimit those from the head on that may run.
	taskLimit, runLimit int
}

func (c *concurrentExpand) open(demand demand) {
	c.demand = demand
	c.takenRowCount = 0
	c.taskLimit, c.runLimit = maxTaskCount, maxTaskCount
	if demand.isLazy() {
		c.taskLimit = min((c.depth+1)*demand.totalRows, maxTaskCount)
	}
	c.input.open(demand.toEstimate())
}

func (c *concurrentExpand) next(isRequired bool) (event, error) {
	q := c.query
	if !q.isConcurrent {
		q.passNumber++
	}
	e, err := c.advance(isRequired)
	if q.hasSharedBatch && !q.isConcurrent {
		q.startSharedBatches()
	}
	return e, err
}

func (c *concurrentExpand) advance(isRequired bool) (event, error) {
	for c.headIndex < len(c.tasks) || c.takeInput(isRequired) {
		head := &c.tasks[c.headIndex]
		c.inputs.restoreRow(c.headIndex, c.query.row)
		switch {
		case head.event == eventQueryEnd:
			// The stage may stay open for as long as its query runs.
			c.close()
			return eventQueryEnd, nil
		case head.event != eventRow:
			c.headIndex++
			return head.event, nil
		case head.emittedCount < head.rows.rowCount:
			head.rows.restoreRow(head.emittedCount, c.query.row)
			head.emittedCount++
			return eventRow, nil
		case head.err != nil:
			return eventPending, head.err
		case head.isFinished:
			c.resetTask(head)
			c.headIndex++
		case !isRequired && head.emittedCount == 0:
			c.speculate(c.headIndex)
			if head.rows.rowCount == 0 && !head.isFinished {
				return eventPending, nil
			}
		case c.pullTask(head, isRequired):
			head.emittedCount++
			return eventRow, nil
		case !head.isFinished:
			c.speculate(c.headIndex + 1)
			return eventPending, nil
		}
	}
	return eventPending, c.input.err
}

// takeInput replaces the finished tasks by the events that the input has ready, and reports whether there are any.
func (c *concurrentExpand) takeInput(isRequired bool) bool {
	c.clearTasks()
	if c.demand.isLazy() && !isRequired {
		return false
	}
	maxCount := min(c.taskLimit, cmp.Or(c.query.options.MaxBatchRows, maxTaskCount))
	for !c.input.isEnded && len(c.tasks) < maxCount && (len(c.tasks) == 0 || c.hasCapacityForTask()) {
		e, err := c.input.next(isRequired && len(c.tasks) == 0)
		if err == nil && e == eventPending {
			break
		}
		if err == nil {
			err = c.appendTask(e)
		}
		c.input.record(e, err)
	}
	if len(c.tasks) > 0 {
		c.taskLimit, c.runLimit = min(2*c.taskLimit, maxTaskCount), min(2*c.runLimit, maxTaskCount)
	}
	return len(c.tasks) > 0
}

// hasCapacityForTask leaves at least half of the stage's memory for the rows of the tasks.
func (c *concurrentExpand) hasCapacityForTask() bool {
	return c.account.hasCapacity(c.account.usedBytes + 2*(c.rowTaskCount+1)*c.expansionBytes)
}

func (c *concurrentExpand) appendTask(e event) error {
	if e == eventRow {
		c.rowTaskCount++
		c.takenRowCount++
	} else {
		c.clearGroupSlots(c.query.row, e)
	}
	if err := c.account.reserve(c.query.ctx, c.inputs.appendRow(c.query.row)+taskBytes); err != nil {
		return err
	}
	// An earlier task in this element leaves its buffers.
	c.tasks = slices.Grow(c.tasks, 1)[:len(c.tasks)+1]
	added := &c.tasks[len(c.tasks)-1]
	added.event, added.rows.slots = e, c.outputSlots
	return nil
}

// pullTask reports whether the task, whose input is in the shared row, has produced a row there.
func (c *concurrentExpand) pullTask(t *task, isRequired bool) bool {
	q := c.query
	wasConcurrent := q.isConcurrent
	q.isConcurrent = wasConcurrent || c.rowTaskCount > 1
	e, err := eventPending, q.countWork()
	outerRoundTripCount, outerBufferBytes := q.roundTripCount, q.budget.taskBufferBytes
	q.budget.taskBufferBytes = t.bufferBytes
	if t.expansion != nil {
		q.roundTripCount = t.roundTripCount
	} else if err == nil {
		err = c.startTask(t)
	}
	if err == nil {
		e, err = t.expansion.next(isRequired)
	}
	t.bufferBytes, q.budget.taskBufferBytes = q.budget.taskBufferBytes, outerBufferBytes
	if err != nil || e == eventQueryEnd {
		c.stopTask(t)
		t.isFinished, t.err = true, err
	}
	t.roundTripCount = q.roundTripCount
	q.roundTripCount = max(q.roundTripCount, outerRoundTripCount)
	q.isConcurrent = wasConcurrent
	return err == nil && e == eventRow
}

func (c *concurrentExpand) startTask(t *task) error {
	if t.expansion = c.idleExpansions.take(); t.expansion == nil {
		t.expansion = c.query.buildExpansion(c.stage)
	}
	t.expansion.open(c.demand)
	return t.expansion.start()
}

func (c *concurrentExpand) stopTask(t *task) {
	if t.expansion != nil {
		t.expansion.stop()
		t.expansion.close()
		// Operators keep their buffers, but the next task pays only for expansionBytes.
		if t.bufferBytes <= c.expansionBytes {
			c.idleExpansions.put(t.expansion, c.expansionBytes+t.bufferBytes)
		}
		t.expansion = nil
	}
}

// resetTask releases what a task holds, and returns it to its state before it started.
func (c *concurrentExpand) resetTask(t *task) {
	c.stopTask(t)
	c.account.release(t.heldBytes)
	if t.rows.close(); cap(t.rows.datums)*datumBytes+cap(t.rows.block) > maxRetainedTaskBytes {
		t.rows = rowBuffer{slots: t.rows.slots}
	}
	*t = task{event: t.event, rows: t.rows}
}

// speculate runs the tasks from firstIndex on until they wait, finish or hold enough rows.
func (c *concurrentExpand) speculate(firstIndex int) {
	b := &c.query.budget
	wasSpeculative, refusalCount := b.isSpeculative, b.refusalCount
	b.isSpeculative = true
	for i := firstIndex; i < min(len(c.tasks), c.headIndex+c.runLimit); i++ {
		c.holdRows(i)
		if q := c.query; (i+1)%tasksPerBatch == 0 && !q.isConcurrent {
			q.startSharedBatches()
		}
		if b.refusalCount > refusalCount {
			b.refusalCount = refusalCount
			c.abandonTasks(i)
			break
		}
	}
	b.isSpeculative = wasSpeculative
}

func (c *concurrentExpand) holdRows(index int) {
	t, row := &c.tasks[index], c.query.row
	for t.event == eventRow && !t.isFinished && t.rows.rowCount < cmp.Or(c.demand.groupRows, math.MaxInt) {
		if !c.account.hasCapacity(c.expansionBytes) || t.expansion == nil && !c.reserveForTask(t, c.expansionBytes) {
			return
		}
		c.inputs.restoreRow(index, row)
		if !c.pullTask(t, true) || !c.reserveForTask(t, t.rows.appendRow(row)) {
			return
		}
	}
}

func (c *concurrentExpand) reserveForTask(t *task, byteCount int) bool {
	if c.account.reserve(c.query.ctx, byteCount) != nil {
		return false
	}
	t.heldBytes += byteCount
	return true
}

// abandonTasks resets the tasks from firstIndex on, and lets fewer run at once.
func (c *concurrentExpand) abandonTasks(firstIndex int) {
	for i := firstIndex; i < len(c.tasks); i++ {
		c.resetTask(&c.tasks[i])
	}
	c.runLimit = max(min(c.runLimit, len(c.tasks))/2, 1)
}

func (c *concurrentExpand) discardReadAhead() {
	if c.headIndex < len(c.tasks) {
		c.abandonTasks(c.headIndex + 1)
		discardReadAheadOf(c.tasks[c.headIndex].expansion)
	}
}

// skipTasks drops tasks until the head ends a group of the given depth, and reports whether there is such a task.
func (c *concurrentExpand) skipTasks(depth int) bool {
	for ; c.headIndex < len(c.tasks) && !c.tasks[c.headIndex].event.endsGroup(depth); c.headIndex++ {
		c.resetTask(&c.tasks[c.headIndex])
	}
	return c.headIndex < len(c.tasks)
}

func (c *concurrentExpand) skipGroup(depth int) {
	if c.skipTasks(depth) || !c.input.skipUnbufferedRows(depth, c.stageLayout) {
		return
	}
	c.clearTasks()
	for end := event(depth); end >= eventQueryEnd && c.input.err == nil; end-- {
		c.input.err = c.appendTask(end)
	}
}

func (c *concurrentExpand) clearTasks() {
	c.tasks, c.headIndex = c.tasks[:0], 0
	c.account.recordFlow(c.account.usedBytes + 2*c.rowTaskCount*c.expansionBytes)
	c.rowTaskCount = 0
	c.inputs.reset()
	c.account.releaseAll()
}

func (c *concurrentExpand) close() {
	c.skipTasks(-1)
	c.clearTasks()
	c.inputs.close()
	c.input.err = nil
	if cap(c.tasks) > maxRetainedTaskCount {
		c.tasks = nil
	}
}
