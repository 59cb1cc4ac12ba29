package exec

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/base/keytable"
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

// keyTable numbers distinct keys in order of first appearance.
type keyTable struct{ keytable.Table }

// add returns the number of key, and the bytes that adding it took: zero if it was present.
func (t *keyTable) add(key []byte) (index, byteCount int) {
	index, isAdded := t.Add(key)
	if isAdded {
		byteCount = len(key) + keytable.SlotBytes
	}
	return index, byteCount
}
