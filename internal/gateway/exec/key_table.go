package exec

import (
	"ordex.invalid/ordex.git/internal/base/keytable"
	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// From minDenseKeyCount integers that span at most maxDenseWidth times their number, a table also keeps an array.
	minDenseKeyCount = 4096
	maxDenseWidth    = 4
	denseEntryBytes  = 4
)

// keyTable numbers distinct keys in order of first appearance.
type keyTable struct {
	keytable.Table
	// dense caches the number plus 1 of each integer key from denseStart on. For IDs it is a tenth of the
	// size of the hash table, and so stays in the processor's cache.
	dense      []int32
	denseStart int64
	// least and greatest bound the integer keys.
	least, greatest int64
}

// add returns the number of key, and the bytes that adding it took: zero if it was present.
func (t *keyTable) add(key []byte) (index, byteCount int) {
	index, isAdded := t.Add(key)
	if isAdded {
		byteCount = len(key) + keytable.SlotBytes
	}
	return index, byteCount
}

// findDenseEntry returns the element of dense for the key of row, or nil.
func (t *keyTable) findDenseEntry(key *rowKey, row []types.Datum) *int32 {
	if t.dense == nil {
		return nil
	}
	value := row[key.columns[0].Slot]
	if offset := uint64(value.Int() - t.denseStart); offset < uint64(len(t.dense)) && !value.IsNull() {
		return &t.dense[offset]
	}
	return nil
}

// findRow returns the number of the key of row.
func (t *keyTable) findRow(key *rowKey, row []types.Datum) (index int, found bool) {
	entry := t.findDenseEntry(key, row)
	if entry != nil && *entry != 0 {
		return int(*entry) - 1, true
	}
	index, found = t.Find(key.encode(row))
	if entry != nil && found {
		*entry = int32(index + 1)
	}
	return index, found
}

// addRow is add for the key of row.
func (t *keyTable) addRow(key *rowKey, row []types.Datum) (index, byteCount int) {
	entry := t.findDenseEntry(key, row)
	if entry != nil && *entry != 0 {
		return int(*entry) - 1, 0
	}
	index, byteCount = t.add(key.encode(row))
	if entry != nil {
		*entry = int32(index + 1)
	}
	if byteCount > 0 && len(key.columns) == 1 && key.columns[0].Type.IsInteger() {
		byteCount += t.recordInteger(row[key.columns[0].Slot].Int(), index+1)
	}
	return index, byteCount
}

// recordInteger follows the addition of key number keyCount, and returns the bytes by which dense has grown.
func (t *keyTable) recordInteger(value int64, keyCount int) (byteCount int) {
	if keyCount == 1 {
		t.least, t.greatest = value, value
	}
	t.least, t.greatest = min(t.least, value), max(t.greatest, value)
	width := uint64(t.greatest - t.least)
	if keyCount%minDenseKeyCount != 0 || width >= uint64(maxDenseWidth*keyCount) || width < uint64(len(t.dense)) {
		return 0
	}
	byteCount = -len(t.dense) * denseEntryBytes
	// Ascending keys need the margin.
	t.dense, t.denseStart = make([]int32, width+width/4+minDenseKeyCount), t.least
	return byteCount + len(t.dense)*denseEntryBytes
}

// Reset removes all keys.
func (t *keyTable) Reset() {
	t.Table.Reset()
	t.dense = nil
}
