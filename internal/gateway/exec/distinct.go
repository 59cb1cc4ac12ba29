package exec

import "crypto/sha256"

// maxPlainKeyBytes is the longest key that a distinct remembers whole.
const maxPlainKeyBytes = 96

// distinct passes the first row of each key of a run on at once, until its table is full. Later keys follow at the end of the run.
type distinct struct {
	query   *Query
	stage   *stage
	account spillAccount
	key     rowKey
	seen    keyTable
	isFull  bool
	// digest stands for a longer key. Its length tells it from every plain one.
	digest   [maxPlainKeyBytes + 1]byte
	overflow *groupOverflow
}

func (d *distinct) open(output demand) demand { return output.toEstimate() }

func (d *distinct) add() (isEmitted bool, err error) {
	key := d.encodeKey()
	if !d.isFull {
		_, byteCount := d.seen.add(key)
		if byteCount > 0 {
			d.isFull, err = d.account.reserveAllocated(byteCount)
		}
		return byteCount > 0, err
	}
	if _, isSeen := d.seen.Find(key); isSeen {
		return false, nil
	}
	if d.overflow == nil {
		d.overflow = d.query.newGroupOverflow(d.stage, d.key.columns, d.stage.liveSlots)
	}
	return false, d.overflow.addRow()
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

func (d *distinct) finish(bool) (int, error) {
	o := d.overflow
	if o.isEmpty() {
		return 0, nil
	}
	d.clearKeys()
	err := o.visitGroups(func(isFirst bool) error {
		if isFirst {
			return o.addResult(o.groupNumber)
		}
		return nil
	}, func() error { return nil })
	return o.results.rowCount, err
}

func (d *distinct) emit(int) error { return d.overflow.results.readRow(d.query.row) }

func (d *distinct) clearKeys() {
	d.seen.Reset()
	d.isFull = false
	d.account.releaseAll()
}

func (d *distinct) reset() {
	d.clearKeys()
	d.overflow.close()
}

func (d *distinct) close() { d.key.close() }
