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
		if _, byteCount := d.seen.add(d.encodeKey()); byteCount > 0 {
			return eventRow, d.account.reserve(d.query.ctx, byteCount)
		}
	}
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

func (d *distinct) close() {
	d.seen.Reset()
	d.account.releaseAll()
}
