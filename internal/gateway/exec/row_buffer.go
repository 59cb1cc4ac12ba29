package exec

import (
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	datumBytes = int(unsafe.Sizeof(types.Datum{}))
	// maxBlockBytes bounds the unused tail of a rowBuffer, which no account is charged for.
	maxBlockBytes = 16 << 10
)

// rowBuffer keeps copies of some slots of a sequence of rows.
type rowBuffer struct {
	slots    []int
	datums   []types.Datum
	rowCount int
	// block receives the bytes of the next values. Full blocks stay reachable through datums.
	block []byte
}

// appendRow copies the slots of row and returns the number of bytes that the copy occupies.
func (b *rowBuffer) appendRow(row []types.Datum) int {
	slots, start := b.slots, len(b.datums)
	byteCount := len(slots) * datumBytes
	b.datums = slices.Grow(b.datums, len(slots))[:start+len(slots)]
	copies := b.datums[start:][:len(slots)]
	for i, slot := range slots {
		datum := row[slot]
		if datum.IsBytes() {
			byteCount += datum.Length()
			datum = types.NewBytes(b.copyBytes(datum.Bytes()))
		}
		copies[i] = datum
	}
	b.rowCount++
	return byteCount
}

func (b *rowBuffer) copyBytes(value []byte) []byte {
	if len(value) > cap(b.block)-len(b.block) || b.block == nil {
		if len(value) > maxBlockBytes/8 {
			return append(make([]byte, 0, len(value)), value...)
		}
		b.block = make([]byte, 0, min(2*cap(b.block)+len(value)+256, maxBlockBytes))
	}
	start := len(b.block)
	b.block = append(b.block, value...)
	return b.block[start:]
}

// getRow returns the values of the row at index, in the order of slots.
func (b *rowBuffer) getRow(index int) []types.Datum {
	width := len(b.slots)
	return b.datums[index*width:][:width]
}

// restoreRow writes the row at index back to its slots.
func (b *rowBuffer) restoreRow(index int, row []types.Datum) {
	scatterSlots(row, b.slots, b.getRow(index))
}

// reset invalidates all rows and keeps the memory for the next ones.
func (b *rowBuffer) reset() {
	clear(b.datums)
	b.datums = b.datums[:0]
	b.block = b.block[:0]
	b.rowCount = 0
}

// close is reset, but gives up a large buffer.
func (b *rowBuffer) close() {
	b.datums = resetSlice(b.datums)
	b.block = b.block[:0]
	b.rowCount = 0
}

func scatterSlots(row []types.Datum, slots []int, values []types.Datum) {
	for i, slot := range slots {
		row[slot] = values[i]
	}
}

// heldRow remembers an input event's slots without copying their bytes, which stay valid for as long
// as the operator does not pull its input again.
type heldRow struct {
	slots  []int
	values []types.Datum
}

func newHeldRow(slots []int) heldRow {
	return heldRow{slots: slots, values: make([]types.Datum, len(slots))}
}

func (h *heldRow) save(row []types.Datum) {
	for i, slot := range h.slots {
		h.values[i] = row[slot]
	}
}

func (h *heldRow) restore(row []types.Datum) { scatterSlots(row, h.slots, h.values) }
