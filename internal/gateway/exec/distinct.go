package exec

// distinct passes the first row of each key. It remembers the keys of the current run only.
type distinct struct {
	operator
	query   *Query
	account *account
	runs    runDetector
	key     rowKey
	seen    keyTable
}

func (d *distinct) open(demand demand) { d.operator.open(demand.toEstimate()) }

func (d *distinct) next(isRequired bool) (event, error) {
	for {
		e, err := d.operator.next(isRequired)
		if err != nil || e == eventPending {
			return e, err
		}
		if e != eventRow {
			d.close()
			return e, nil
		}
		if d.runs.startsRun(d.query.row) {
			d.close()
		}
		if _, byteCount := d.seen.add(d.key.encode(d.query.row)); byteCount > 0 {
			return eventRow, d.account.reserve(d.query.ctx, byteCount)
		}
	}
}

func (d *distinct) close() {
	d.seen.Reset()
	d.account.releaseAll()
}
