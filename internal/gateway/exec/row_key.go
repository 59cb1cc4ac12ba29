package exec

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// rowKey encodes some slots of a row so that equal values, NULL included, give equal bytes.
type rowKey struct {
	columns []plan.Column
	buffer  []byte
}

// encode returns the key of row, which is valid until the next call.
func (k *rowKey) encode(row []types.Datum) []byte {
	k.buffer = k.buffer[:0]
	for _, column := range k.columns {
		k.buffer = encoding.KeyColumn{Type: column.Type}.Append(k.buffer, row[column.Slot])
	}
	return k.buffer
}

func (k *rowKey) hasNull(row []types.Datum) bool {
	for _, column := range k.columns {
		if row[column.Slot].IsNull() {
			return true
		}
	}
	return false
}

// runDetector finds the boundaries between runs of rows that are equal in the presorted columns.
type runDetector struct {
	key     rowKey
	current []byte
}

// startsRun reports whether row differs from the row of the previous call.
func (d *runDetector) startsRun(row []types.Datum) bool {
	if bytes.Equal(d.key.encode(row), d.current) {
		return false
	}
	d.key.buffer, d.current = d.current, d.key.buffer
	return true
}

// keyOverheadBytes is the memory of a keyTable entry besides its key, at the map's lowest load.
const keyOverheadBytes = 64

// keyTable numbers distinct keys in order of first appearance.
type keyTable struct {
	indexes map[string]int
	// hasEmptyKey spares the map when there are no key columns, so that the only key is empty.
	hasEmptyKey bool
}

// find returns the number of key.
func (t *keyTable) find(key []byte) (index int, found bool) {
	if len(key) == 0 {
		return 0, t.hasEmptyKey
	}
	index, found = t.indexes[string(key)]
	return index, found
}

// add returns the number of key, and the bytes that adding it took: zero if it was present.
func (t *keyTable) add(key []byte) (index, byteCount int) {
	index, found := t.find(key)
	switch {
	case found:
		return index, 0
	case len(key) == 0:
		t.hasEmptyKey = true
		return 0, keyOverheadBytes
	case t.indexes == nil:
		t.indexes = map[string]int{}
	}
	index = len(t.indexes)
	t.indexes[string(key)] = index
	return index, len(key) + keyOverheadBytes
}

func (t *keyTable) reset() {
	// Clearing costs as much as the map's capacity, which never shrinks.
	if len(t.indexes) > 64 {
		t.indexes = nil
	}
	clear(t.indexes)
	t.hasEmptyKey = false
}
