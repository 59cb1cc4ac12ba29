package exec

import (
	"cmp"
	"math"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

const (
	// A batch has as many rows as all before it, up to maxKeyOrderRowCount, and an expected output of at most maxKeyOrderBytes.
	maxKeyOrderRowCount = 512 << 10
	maxKeyOrderBytes    = 128 << 20
	// keyOrderFileBytes covers the input of one batch, and the output of two during their merges.
	keyOrderFileBytes = 8 * maxKeyOrderBytes
)

// keyOrderBegin numbers its input rows, and emits each batch of them in the order of the keys that its section fetches. A store
// then reads each data page once for the batch. Rows that it passes on directly have the number NULL.
type keyOrderBegin struct {
	input   bufferedInput
	query   *Query
	section *section
	sorter  *spill.Sorter
	spans   plan.Spans
	packed  []byte
	keyOrderState
}

type keyOrderState struct {
	// The next decision about a batch is made after batchEnd input rows.
	rowCount, batchEnd    int
	isFilling, isEmitting bool
	// batchEnds has that of each batch which keyOrderEnd has not completed.
	batchEnds []int
	// rowBytes is the mean size of the replies for one of the rows before the first batch.
	rowBytes int
}

func (b *keyOrderBegin) open(output demand) {
	b.keyOrderState = keyOrderState{batchEnd: math.MaxInt}
	if output == (demand{}) {
		b.batchEnd = b.query.getMinBulkRowCount()
	}
	b.input.open(output)
}

func (b *keyOrderBegin) next(isRequired bool) (event, error) {
	for q := b.query; ; {
		switch {
		case b.isFilling:
			if err := b.fillBatch(isRequired); err != nil || b.isFilling {
				return eventPending, err
			}
		case b.isEmitting:
			_, packed, hasRow, err := b.sorter.Next()
			if hasRow || err != nil {
				types.UnpackInto(q.row, b.section.stages[0].liveSlots, packed, 0)
				return eventRow, err
			}
			b.close()
		case b.input.isEnded:
			return eventQueryEnd, b.input.err
		case b.rowCount == b.batchEnd:
			b.planBatch()
		default:
			e := b.takeInput(isRequired)
			q.row[q.getInputNumberSlot()] = types.Null
			return e, b.input.err
		}
	}
}

func (b *keyOrderBegin) takeInput(isRequired bool) event {
	e := b.input.take(isRequired)
	if e == eventRow {
		b.rowCount++
	}
	return e
}

// planBatch passes the next rows on directly if the temporary file may lack the space, since the query can do without one.
func (b *keyOrderBegin) planBatch() {
	q := b.query
	b.rowBytes = cmp.Or(b.rowBytes, q.receivedBytes/b.rowCount+1)
	b.batchEnd += min(b.rowCount, maxKeyOrderRowCount, maxKeyOrderBytes/b.rowBytes+1)
	b.isFilling = q.mayStartBulkWork() && b.rowBytes <= maxKeyOrderBytes/minBulkRowCount && q.file.CanGrow(keyOrderFileBytes)
	if !b.isFilling {
		return
	}
	b.batchEnds = append(b.batchEnds, b.batchEnd)
	if b.sorter == nil {
		b.sorter = new(spill.NewSorter(&q.file, q.newSmallSpillAccount(b.section.stages[0])))
	}
}

func (b *keyOrderBegin) fillBatch(isRequired bool) error {
	q, first := b.query, b.section.stages[0]
	for b.rowCount < b.batchEnd && b.takeInput(isRequired) == eventRow {
		q.row[q.getInputNumberSlot()] = types.NewInt(int64(b.rowCount - 1))
		b.spans.Reset()
		// An error recurs in the lookup.
		_ = first.step.(*plan.Lookup).Spans.AppendSpans(q.context, q.row, &b.spans)
		b.packed = appendPackedSlots(b.packed[:0], q.row, first.liveSlots)
		if err := b.sorter.Add(b.spans.Keys[min(encoding.IndexIDLength, len(b.spans.Keys)):], b.packed); err != nil {
			return err
		}
	}
	b.isEmitting = b.rowCount == b.batchEnd || b.input.isEnded
	b.isFilling = !b.isEmitting
	return nil
}

func (b *keyOrderBegin) skipGroup(int) {
	b.close()
	b.batchEnd = math.MaxInt
	b.input.skipToEnd()
}

func (b *keyOrderBegin) close() {
	if b.isFilling || b.isEmitting {
		b.sorter.Close()
		b.isFilling, b.isEmitting, b.packed = false, false, nil
	}
}

// keyOrderEnd sorts the output of each batch back into the order of the input. It collects the next batch while it emits one.
type keyOrderEnd struct {
	input                bufferedInput
	begin                *keyOrderBegin
	collecting, emitting *rowSorter
	// unreadCount is the number of rows that emitting has left.
	unreadCount int
	// laterRow, if hasLaterRow is set, is the first input row after those of collecting.
	laterRow    heldRow
	hasLaterRow bool
}

// After each emittedRowsPerTurn rows, a keyOrderEnd collects up to collectedRowsPerTurn, since batches grow.
const emittedRowsPerTurn, collectedRowsPerTurn = 512, 2048

func (o *keyOrderEnd) open(output demand) { o.input.open(output) }

func (o *keyOrderEnd) next(isRequired bool) (event, error) {
	row := o.begin.query.row
	for o.unreadCount == 0 {
		o.emitting.close()
		isComplete, err := o.collectRows(isRequired, math.MaxInt)
		switch {
		case !isComplete || err != nil:
			return eventPending, err
		case o.input.err != nil:
			// The batch may lack any of its rows.
			return eventPending, o.input.err
		case !o.collecting.isEmpty():
			o.collecting, o.emitting = o.emitting, o.collecting
			o.unreadCount = o.emitting.rowCount
		case o.hasLaterRow:
			o.hasLaterRow = false
			return eventRow, nil
		default:
			return eventQueryEnd, nil
		}
	}
	o.unreadCount--
	if o.unreadCount%emittedRowsPerTurn == 0 {
		if _, err := o.collectRows(false, collectedRowsPerTurn); err != nil {
			return eventPending, err
		}
	}
	return eventRow, o.emitting.readRow(row)
}

// collectRows reports whether the batch is complete. If so, any later row is in the shared row.
func (o *keyOrderEnd) collectRows(isRequired bool, maxCount int) (isComplete bool, err error) {
	b, q := o.begin, o.begin.query
	for count := 0; count < maxCount && err == nil; count++ {
		if o.hasLaterRow {
			o.laterRow.restore(q.row)
		} else if o.input.isEnded || o.input.take(isRequired) != eventRow {
			return o.input.isEnded, nil
		}
		number := q.row[q.getInputNumberSlot()]
		for o.collecting.isEmpty() && !number.IsNull() && int(number.Int()) >= b.batchEnds[0] {
			b.batchEnds = b.batchEnds[1:]
		}
		if o.hasLaterRow = number.IsNull() || int(number.Int()) >= b.batchEnds[0]; o.hasLaterRow {
			o.laterRow.save(q.row)
			return true, nil
		}
		if o.collecting == nil {
			o.createSorters()
		}
		err = o.collecting.addRow(q.row)
	}
	return false, err
}

func (o *keyOrderEnd) createSorters() {
	q, s := o.begin.query, o.begin.section
	keys := []plan.SortKey{{Column: plan.Column{Slot: q.getInputNumberSlot(), Type: types.Int8}}}
	o.collecting = newRowSorter(q.newSmallSpillAccount(s.stages[0]), keys, s.outputSlots)
	o.emitting = newRowSorter(q.newSmallSpillAccount(s.stages[0]), keys, s.outputSlots)
	o.laterRow = newHeldRow(s.outputSlots)
}

func (o *keyOrderEnd) skipGroup(int) {
	o.close()
	o.input.skipToEnd()
}

func (o *keyOrderEnd) close() {
	o.collecting.close()
	o.emitting.close()
	o.unreadCount, o.hasLaterRow = 0, false
	clear(o.laterRow.values)
}
