package exec

import "crypto/sha256"

// maxPlainKeyBytes is the longest key that a distinct remembers whole.
const maxPlainKeyBytes = 96

// distinct passes the first row of each key. It remembers the keys of the current run only.
type distinct struct {
	operator
	query   *Query
	account *account
	runs    runDetector
	key     rowKey
	seen    keyTable
	// digest stands for a longer key. Its length tells it from every plain one.
	digest [maxPlainKeyBytes + 1]byte
	passes distinctPasses
}

func (d *distinct) open(demand demand) {
	d.passes.reset(&d.query.budget)
	d.passes.hasLimit = demand.totalRows > 0
	d.operator.open(demand.toEstimate())
}

func (d *distinct) next(isRequired bool) (event, error) {
	for {
		e, err := d.operator.next(isRequired)
		isEmitted := false
		switch {
		case err != nil:
		case e == eventPending:
			return e, nil
		case e == eventRow:
			isEmitted, err = d.addRow()
		case d.passes.phase == phaseMarking:
			err = d.startNextPass()
		default:
			err = d.checkRepeatedInput()
			d.close()
			return e, err
		}
		switch {
		case err != nil && !d.tryRestartPass(err):
			return eventPending, err
		case err == nil && isEmitted:
			d.passes.emittedCount++
			return eventRow, nil
		}
	}
}

// addRow takes the shared row, and reports whether to emit it.
func (d *distinct) addRow() (isEmitted bool, err error) {
	if d.runs.startsRun(d.query.row) {
		d.clearKeys()
	}
	key := d.encodeKey()
	if d.passes.phase != phaseStreaming {
		return d.addRepeatedRow(key)
	}
	return d.addKey(key)
}

func (d *distinct) addKey(key []byte) (isAdded bool, err error) {
	_, byteCount := d.seen.add(key)
	switch p := &d.passes; {
	case byteCount == 0:
		return false, nil
	case p.phase == phaseStreaming && p.hasLimit:
		// The limit may still end the query within the budget, without reading the whole input.
	case d.account.isNearBudget(byteCount) && d.tryNarrowPass():
		return false, errPassAbandoned
	}
	return true, d.account.reserve(d.query.ctx, byteCount)
}

// encodeKey keeps the memory of a row independent of its width, which the planner does not know.
func (d *distinct) encodeKey() []byte {
	key := d.key.encode(d.query.row)
	if len(key) <= maxPlainKeyBytes {
		return key
	}
	sum := sha256.Sum256(key)
	copy(d.digest[:], sum[:])
	return d.digest[:]
}

func (d *distinct) skipGroup(depth int) {
	d.close()
	d.operator.skipGroup(depth)
}

func (d *distinct) clearKeys() {
	d.seen.Reset()
	d.account.releaseAll()
}

func (d *distinct) close() {
	d.clearKeys()
	d.passes.phase, d.passes.emittedCount, d.passes.firstRowBits = phaseStreaming, 0, nil
	d.passes.bitAccount.releaseAll()
}
