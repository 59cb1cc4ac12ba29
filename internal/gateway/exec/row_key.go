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
	for i := range k.columns {
		column := &k.columns[i]
		k.buffer = appendEqualityKey(k.buffer, column.Type, row[column.Slot])
	}
	return k.buffer
}

func (k *rowKey) close() { k.buffer = resetSlice(k.buffer) }

// appendPackedSlots appends the values of slots. Unlike a rowKey, the bytes tell 1.0 from 1.00.
func appendPackedSlots(key []byte, row []types.Datum, slots []int) []byte {
	for _, slot := range slots {
		key = row[slot].AppendPacked(key)
	}
	return key
}

// appendEqualityKey uses the packed form, which is faster to build than an index key, where equal values are identical.
func appendEqualityKey(key []byte, valueType types.Type, value types.Datum) []byte {
	if valueType.IsInteger() || types.HaveSameRepresentation(valueType.GetPhysicalType(), types.Text) || valueType.IsDateTime() {
		return value.AppendPacked(key)
	}
	return encoding.KeyColumn{Type: valueType}.Append(key, value)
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
	if len(d.key.columns) == 0 || bytes.Equal(d.key.encode(row), d.current) {
		return false
	}
	d.key.buffer, d.current = d.current, d.key.buffer
	return true
}
