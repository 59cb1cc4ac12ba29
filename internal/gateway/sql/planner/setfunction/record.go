package setfunction

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// recordFunction unnests an array whose elements are packed records, and gives each field a slot.
type recordFunction struct {
	unnestFunction
	fieldSlots []int
}

// AddRecords adds the elements of records, each of which has the bytes of an array of values, which go to fields.
func (g *Group) AddRecords(slots *logical.Slots, records expr.Expr, fields []*expr.Column) {
	function := &recordFunction{unnestFunction: unnestFunction{records}}
	for _, field := range fields {
		function.fieldSlots = append(function.fieldSlots, field.Slot)
	}
	g.Add(slots, function)
}

func (f *recordFunction) setFields(row []types.Datum, record types.Datum) {
	offset := 0
	for _, slot := range f.fieldSlots {
		if row[slot] = types.Null; !record.IsNull() {
			row[slot], offset = types.ReadPacked(record.Bytes(), offset)
		}
	}
}
