package encoding

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex/internal/sql/types"
	"ordex/internal/sqlerror"
)

// ColumnSlot directs the table column at position Column into row[Slot].
type ColumnSlot struct{ Column, Slot int }

// noSlot marks a column that is skipped.
const noSlot = -1

type keyField struct {
	slot      int
	isEscaped bool
}

type valueField struct {
	slot    int
	missing types.Datum
}

// slotCopy fills a second slot of one column.
type slotCopy struct{ source, destination int }

// Decoder extracts columns from the entries of one index. It is immutable.
type Decoder struct {
	// Each list ends with the last field that has a slot.
	keyFields   []keyField
	valueFields []valueField
	copies      []slotCopy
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
		field := keyField{slot: noSlot, isEscaped: column.Type.Kind == types.KindBytea}
		if !column.isLossy() {
			field.slot = takeSlot(column.Column)
		}
		if decoder.keyFields = append(decoder.keyFields, field); field.slot != noSlot {
			keyFieldCount = len(decoder.keyFields)
		}
	}
	layout.visitValueFields(func(column int, missing types.Datum) {
		field := valueField{slot: takeSlot(column), missing: missing}
		if decoder.valueFields = append(decoder.valueFields, field); field.slot != noSlot {
			valueFieldCount = len(decoder.valueFields)
		}
	})
	decoder.keyFields, decoder.valueFields = decoder.keyFields[:keyFieldCount], decoder.valueFields[:valueFieldCount]
	return decoder, nil
}

// Decode sets the slots of row. They point into key, value, or bytes appended to *scratch, which
// the caller truncates when it no longer needs them.
func (d *Decoder) Decode(key, value []byte, row []types.Datum, scratch *[]byte) error {
	offset := IndexIDLength
	for _, field := range d.keyFields {
		end := findColumnEnd(key, offset)
		if end < 0 {
			return newCorruptionError(key)
		}
		if field.slot != noSlot {
			row[field.slot] = decodeColumn(key, offset, end, field.isEscaped, scratch)
		}
		offset = end
	}

	if len(value) > 0 && value[0] != valueVersion {
		return newCorruptionError(key)
	}
	offset = 1
	for index := range d.valueFields {
		field := &d.valueFields[index]
		datum := field.missing
		if offset < len(value) {
			if datum, offset = types.ReadPacked(value, offset); offset < 0 {
				return newCorruptionError(key)
			}
		}
		if field.slot != noSlot {
			row[field.slot] = datum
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

// SkipsVariableLengthField reports whether d leaves out a stored column of layout that can be long.
// Only then does a projection save more than it costs.
func (d *Decoder) SkipsVariableLengthField(layout *IndexLayout) bool {
	index := -len(layout.StoredColumns)
	layout.visitValueFields(func(int, types.Datum) { index++ })
	for _, column := range layout.StoredColumns {
		if !column.Type.IsScalar() && (index >= len(d.valueFields) || d.valueFields[index].slot == noSlot) {
			return true
		}
		index++
	}
	return false
}

// AppendProjection appends a value from which d decodes the same columns as from value. The other
// fields become NULL, or are dropped from the end.
func (d *Decoder) AppendProjection(projected, key, value []byte) ([]byte, error) {
	if len(value) == 0 || len(d.valueFields) == 0 {
		return projected, nil
	}
	projected = append(projected, value[0])
	for index, offset := 0, 1; index < len(d.valueFields) && offset < len(value); index++ {
		_, end := types.ReadPacked(value, offset)
		switch {
		case end < 0:
			return nil, newCorruptionError(key)
		case d.valueFields[index].slot == noSlot:
			projected = types.Null.AppendPacked(projected)
		default:
			projected = append(projected, value[offset:end]...)
		}
		offset = end
	}
	return projected, nil
}

// AppendPacked appends the form in which d is sent to a store: its fields as packed values. Second
// slots of a column are left out.
func (d *Decoder) AppendPacked(buffer []byte) []byte {
	buffer = types.NewInt(int64(len(d.keyFields))).AppendPacked(buffer)
	for _, field := range d.keyFields {
		buffer = types.NewBool(field.isEscaped).AppendPacked(types.NewInt(int64(field.slot)).AppendPacked(buffer))
	}
	for _, field := range d.valueFields {
		buffer = field.missing.AppendPacked(types.NewInt(int64(field.slot)).AppendPacked(buffer))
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
			decoder.valueFields = append(decoder.valueFields, valueField{slot: slot, missing: pair[1]})
		}
	}
	return decoder, nil
}
