package encoding

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// ColumnSlot directs the table column at position Column into row[Slot].
type ColumnSlot struct{ Column, Slot int }

// noSlot marks a column that is skipped.
const noSlot = -1

type keyField struct {
	slot      int
	isEscaped bool
	rawLength uint8
}

// slotCopy fills a second slot of one column.
type slotCopy struct{ source, destination int }

// Decoder extracts columns from the entries of one index. It is immutable.
type Decoder struct {
	// Each list ends with the last field that has a slot.
	keyFields  []keyField
	valueSlots []int
	// missingValues has one element for each of valueSlots.
	missingValues []types.Datum
	copies        []slotCopy
}

// NewDecoder returns a decoder, or an error if layout lacks one of the columns.
func NewDecoder(layout *IndexLayout, slots []ColumnSlot) (*Decoder, error) {
	decoder := &Decoder{}
	pendingSlots := map[int]int{}
	for _, pair := range slots {
		if !layout.HasColumn(pair.Column) {
			return nil, fmt.Errorf("index %d does not hold column %d", layout.IndexID, pair.Column)
		}
		if first, ok := pendingSlots[pair.Column]; ok {
			decoder.copies = append(decoder.copies, slotCopy{source: first, destination: pair.Slot})
		} else {
			pendingSlots[pair.Column] = pair.Slot
		}
	}
	takeSlot := func(column int) int {
		slot, ok := pendingSlots[column]
		if !ok {
			return noSlot
		}
		delete(pendingSlots, column)
		return slot
	}

	keyColumns := layout.KeyColumns
	if !layout.IsUnique {
		keyColumns = slices.Concat(keyColumns, layout.SuffixColumns)
	}
	keyFieldCount, valueFieldCount := 0, 0
	for _, column := range keyColumns {
		field := keyField{slot: noSlot, isEscaped: column.isEscaped(), rawLength: uint8(column.getRawLength())}
		if !column.IsLossy() {
			field.slot = takeSlot(column.Column)
		}
		decoder.keyFields = append(decoder.keyFields, field)
		if field.slot != noSlot {
			keyFieldCount = len(decoder.keyFields)
		}
	}
	layout.visitValueFields(func(column int, missing types.Datum) {
		slot := takeSlot(column)
		if decoder.addValueField(slot, missing); slot != noSlot {
			valueFieldCount = len(decoder.valueSlots)
		}
	})
	decoder.keyFields, decoder.valueSlots = decoder.keyFields[:keyFieldCount], decoder.valueSlots[:valueFieldCount]
	return decoder, nil
}

func (d *Decoder) addValueField(slot int, missing types.Datum) {
	d.valueSlots, d.missingValues = append(d.valueSlots, slot), append(d.missingValues, missing)
}

// Decode sets the slots of row. They point into key, value, or bytes appended to *scratch, which
// the caller truncates when it no longer needs them.
func (d *Decoder) Decode(key, value []byte, row []types.Datum, scratch *[]byte) error {
	offset := skipBucketHeader(key)
	for _, field := range d.keyFields {
		if offset >= len(key) {
			return newCorruptionError(key)
		}
		var datum types.Datum
		// An ascending positive integer, the usual key column, is decoded without a call.
		if width := uint(key[offset]) - tagLastSmallInteger; width-1 < 8 && offset+int(width) < len(key) && offset+int(width) >= 7 {
			offset += 1 + int(width)
			datum = types.NewInt(int64(binary.BigEndian.Uint64(key[offset-8:]) & (math.MaxUint64 >> ((64 - 8*width) & 63))))
		} else {
			end := findTypedColumnEnd(key, offset, int(field.rawLength))
			if end < 0 {
				return newCorruptionError(key)
			}
			if field.slot != noSlot {
				datum = decodeColumn(key, offset, end, field.isEscaped, scratch)
			}
			offset = end
		}
		if field.slot != noSlot {
			row[field.slot] = datum
		}
	}

	if len(d.valueSlots) > 0 {
		count := types.UnpackInto(row, d.valueSlots, value, 1)
		if count < 0 || len(value) > 0 && value[0] != valueVersion {
			return newCorruptionError(key)
		}
		for ; count < len(d.valueSlots); count++ {
			if slot := d.valueSlots[count]; slot != noSlot {
				row[slot] = d.missingValues[count]
			}
		}
	}
	for _, pair := range d.copies {
		row[pair.destination] = row[pair.source]
	}
	return nil
}

func newCorruptionError(key []byte) error {
	return sqlerror.Newf(pgerrcode.DataCorrupted, "index entry %s is malformed or has an unknown format version", FormatKey(key))
}

// GetFieldMask returns a mask with bit i set if d decodes field i of the value. Bit 63 stands for all later fields too.
func (d *Decoder) GetFieldMask() (mask uint64) {
	for index, slot := range d.valueSlots {
		if slot != noSlot {
			mask |= 1 << min(index, 63)
		}
	}
	return mask
}

// ListSkippedTypes returns the types of the stored columns of layout that d leaves out.
func (d *Decoder) ListSkippedTypes(layout *IndexLayout) (skipped []types.Type) {
	index := -len(layout.StoredColumns)
	layout.visitValueFields(func(int, types.Datum) { index++ })
	for _, column := range layout.StoredColumns {
		if index >= len(d.valueSlots) || d.valueSlots[index] == noSlot {
			skipped = append(skipped, column.Type)
		}
		index++
	}
	return skipped
}

// AppendProjection appends a value from which d decodes the same columns as from value. The other
// fields become NULL, or are dropped from the end.
func (d *Decoder) AppendProjection(projected, key, value []byte) ([]byte, error) {
	if len(value) == 0 || len(d.valueSlots) == 0 {
		return projected, nil
	}
	projected = append(projected, value[0])
	for index, offset := 0, 1; index < len(d.valueSlots) && offset < len(value); index++ {
		_, end := types.ReadPacked(value, offset)
		switch {
		case end < 0:
			return nil, newCorruptionError(key)
		case d.valueSlots[index] == noSlot:
			projected = types.Null.AppendPacked(projected)
		default:
			projected = append(projected, value[offset:end]...)
		}
		offset = end
	}
	return projected, nil
}

// AppendPacked appends the form in which d is sent to a store: its fields as packed values. Second
// slots of a column are left out. It decodes key columns only if the layout HasPortableKeys.
func (d *Decoder) AppendPacked(buffer []byte) []byte {
	buffer = types.NewInt(int64(len(d.keyFields))).AppendPacked(buffer)
	for _, field := range d.keyFields {
		buffer = types.NewBool(field.isEscaped).AppendPacked(types.NewInt(int64(field.slot)).AppendPacked(buffer))
	}
	for index, slot := range d.valueSlots {
		buffer = d.missingValues[index].AppendPacked(types.NewInt(int64(slot)).AppendPacked(buffer))
	}
	return buffer
}

// UnpackDecoder restores a decoder from AppendPacked, for rows of slotCount slots. The decoder
// points into data.
func UnpackDecoder(data []byte, slotCount int) (*Decoder, error) {
	values := types.AppendElements(nil, types.NewBytes(data))
	if len(values)%2 != 1 {
		return nil, fmt.Errorf("packed decoder has %d values, expected an odd count", len(values))
	}
	decoder := &Decoder{}
	for pair := range slices.Chunk(values[1:], 2) {
		slot := int(pair[0].Int())
		switch {
		case slot < noSlot || slot >= slotCount:
			return nil, fmt.Errorf("packed decoder has slot %d in a row of %d slots", slot, slotCount)
		case int64(len(decoder.keyFields)) < values[0].Int():
			decoder.keyFields = append(decoder.keyFields, keyField{slot: slot, isEscaped: pair[1].Bool()})
		default:
			decoder.addValueField(slot, pair[1])
		}
	}
	return decoder, nil
}
