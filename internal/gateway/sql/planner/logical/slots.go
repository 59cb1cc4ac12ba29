package logical

import (
	"iter"
	"math/bits"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Slots allocates the slots of one statement.
type Slots struct {
	// Names has the display name of each slot.
	Names []string
	Types []types.Type
}

// Add allocates a slot and returns a reference to it.
func (s *Slots) Add(name string, dataType types.Type) *expr.Column {
	s.Names = append(s.Names, name)
	s.Types = append(s.Types, dataType)
	return expr.NewColumn(len(s.Names)-1, name, dataType)
}

// AddTable allocates a slot for each column of descriptor.
func (s *Slots) AddTable(descriptor *catalog.Table, alias string) *Table {
	table := &Table{Table: descriptor, Alias: alias, FirstSlot: len(s.Names)}
	for position := range table.GetSlotCount() {
		// The name of a computed column is its SQL, which is too long to copy for each reference to the table.
		const maxQualifiedNameBytes = 128
		column := descriptor.GetIndexedColumn(position)
		name := column.Name
		if len(name) <= maxQualifiedNameBytes {
			name = alias + "." + name
		}
		s.Names = append(s.Names, name)
		s.Types = append(s.Types, column.Type)
	}
	return table
}

// Define allocates a slot that query computes from value.
func (s *Slots) Define(query *Query, name string, value expr.Expr) *expr.Column {
	column := s.Add(name, value.Type())
	query.Definitions = append(query.Definitions, Definition{Slot: column.Slot, Value: value})
	return column
}

// GetColumn returns value if it is a column, and otherwise defines a slot for it in query.
func (s *Slots) GetColumn(query *Query, value expr.Expr) *expr.Column {
	if column, ok := value.(*expr.Column); ok {
		return column
	}
	return s.Define(query, value.String(), value)
}

// DefineMarker allocates a slot that is TRUE in every row of query.
func (s *Slots) DefineMarker(query *Query, name string) *expr.Column {
	column := s.Define(query, name, expr.NewConstant(types.NewBool(true), types.Bool))
	query.Definitions[len(query.Definitions)-1].IsMarker = true
	return column
}

// ConvertColumn returns the slot and type of column in the form that plan steps take.
func ConvertColumn(column *expr.Column) plan.Column {
	return plan.Column{Slot: column.Slot, Type: column.Type()}
}

// SlotSet is a set of slots. The zero value is empty.
type SlotSet []uint64

// GetInputSlots returns the slots that expressions read.
func GetInputSlots(expressions ...expr.Expr) SlotSet {
	var set SlotSet
	set.AddExpression(expressions...)
	return set
}

// Add adds slots.
func (s *SlotSet) Add(slots ...int) {
	for _, slot := range slots {
		for len(*s) <= slot/64 {
			*s = append(*s, 0)
		}
		(*s)[slot/64] |= 1 << (slot % 64)
	}
}

// AddColumns adds the slots of columns.
func (s *SlotSet) AddColumns(columns []plan.Column) {
	for _, column := range columns {
		s.Add(column.Slot)
	}
}

// AddExpression adds the slots that expressions read. It skips a nil expression.
func (s *SlotSet) AddExpression(expressions ...expr.Expr) {
	for _, expression := range expressions {
		if column, ok := expression.(*expr.Column); ok {
			s.Add(column.Slot)
		} else if expression != nil {
			s.AddExpression(expression.Operands()...)
		}
	}
}

// RemoveAll removes the slots of other.
func (s SlotSet) RemoveAll(other SlotSet) {
	for i := range min(len(s), len(other)) {
		s[i] &^= other[i]
	}
}

// KeepOnly removes the slots that other lacks.
func (s *SlotSet) KeepOnly(other SlotSet) {
	*s = (*s)[:min(len(*s), len(other))]
	for i := range *s {
		(*s)[i] &= other[i]
	}
}

// Has reports whether slot is in the set.
func (s SlotSet) Has(slot int) bool { return slot/64 < len(s) && s[slot/64]&(1<<(slot%64)) != 0 }

// Intersects reports whether the sets have a slot in common.
func (s SlotSet) Intersects(other SlotSet) bool {
	for i := range min(len(s), len(other)) {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// ContainsAll reports whether every slot of other is in the set.
func (s SlotSet) ContainsAll(other SlotSet) bool {
	remaining := slices.Clone(other)
	remaining.RemoveAll(s)
	return remaining.IsEmpty()
}

// IsEmpty reports whether the set has no slot.
func (s SlotSet) IsEmpty() bool {
	return !slices.ContainsFunc(s, func(word uint64) bool { return word != 0 })
}

// All yields the slots in ascending order.
func (s SlotSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// ListColumns returns the slots of set with their types.
func (s *Slots) ListColumns(set SlotSet) (columns []plan.Column) {
	for slot := range set.All() {
		columns = append(columns, plan.Column{Slot: slot, Type: s.Types[slot]})
	}
	return columns
}

// AddAll adds the slots of other.
func (s *SlotSet) AddAll(other SlotSet) {
	for len(*s) < len(other) {
		*s = append(*s, 0)
	}
	for i, word := range other {
		(*s)[i] |= word
	}
}

// AreEqualValuesIdentical reports whether no expression can tell two equal values of valueType apart.
func AreEqualValuesIdentical(valueType types.Type) bool {
	return valueType.IsScalar() && !valueType.IsFloat() || valueType.GetPhysicalType().IsText() && valueType.Kind != types.KindBpchar || valueType == types.UUID
}
