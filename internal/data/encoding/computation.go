package encoding

import (
	"encoding/json"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Computation has the expressions of a partial, expression or inverted index. Slot i of each is the table's column i.
type Computation struct {
	// Predicate is nil if every row has an entry.
	Predicate expr.Expr
	// Values has the computed key columns, whose positions start at FirstPosition, after the table's own.
	Values        []expr.Expr
	FirstPosition int
	// TermSources is set for an inverted index.
	TermSources []TermSource
}

// ListInputColumns returns the positions of the table columns from which the entries derive, in ascending order.
func (l *IndexLayout) ListInputColumns() (positions []int) {
	for _, column := range slices.Concat(l.KeyColumns, l.SuffixColumns) {
		if l.Computation == nil || column.Column < l.Computation.FirstPosition {
			positions = append(positions, column.Column)
		}
	}
	for _, column := range l.StoredColumns {
		positions = append(positions, column.Column)
	}
	positions = append(positions, l.Computation.ListColumns()...)
	slices.Sort(positions)
	return slices.Compact(positions)
}

// ListColumns returns the positions that the expressions and term sources read. c may be nil.
func (c *Computation) ListColumns() (positions []int) {
	if c == nil {
		return nil
	}
	for _, column := range c.listReferences() {
		positions = append(positions, column.Slot)
	}
	return positions
}

func (c *Computation) listReferences() (columns []*expr.Column) {
	for _, root := range c.listExpressions() {
		expr.Walk(root, func(node expr.Expr) bool {
			if column, isColumn := node.(*expr.Column); isColumn {
				columns = append(columns, column)
			}
			return true
		})
	}
	for _, source := range c.TermSources {
		if source.Column < c.FirstPosition {
			columns = append(columns, expr.NewColumn(source.Column, "", source.Type))
		}
	}
	return columns
}

func (c *Computation) listExpressions() []expr.Expr {
	if c.Predicate == nil {
		return c.Values
	}
	return append([]expr.Expr{c.Predicate}, c.Values...)
}

// Computer evaluates the expressions of indexes, and reuses its memory. The zero value is ready.
type Computer struct {
	// Interrupter may be nil. It must be set before the first Apply.
	Interrupter expr.Interrupter
	// HasStoredEntry is that of expr.Context. It is for rows that a complete index already has.
	HasStoredEntry bool
	context        *expr.Context
	row            []types.Datum
}

// Apply returns the row from which layout encodes the entry of a table row, or nil if that has no entry.
// The result is valid until the next call.
func (c *Computer) Apply(layout *IndexLayout, row []types.Datum) ([]types.Datum, error) {
	if layout.Computation == nil {
		return row, nil
	}
	return c.extendRow(layout.Computation, row)
}

func (c *Computer) extendRow(computation *Computation, row []types.Datum) ([]types.Datum, error) {
	if c.context == nil {
		c.context = expr.NewIndexContext()
		c.context.Interrupter = c.Interrupter
	}
	c.context.HasStoredEntry = c.HasStoredEntry
	if computation.Predicate != nil {
		if isIncluded, err := computation.Predicate.Eval(c.context, row); err != nil || !isIncluded.Bool() {
			return nil, err
		}
	}
	c.row = slices.Grow(c.row[:0], computation.FirstPosition)[:computation.FirstPosition]
	copy(c.row, row)
	for _, expression := range computation.Values {
		value, err := expression.Eval(c.context, row)
		if err != nil {
			return nil, err
		}
		c.row = append(c.row, value)
	}
	return c.row, nil
}

// portableComputation is the form in which a store receives a Computation.
type portableComputation struct {
	ColumnTypes map[int]types.StoredType
	// Expressions starts with the predicate, if HasPredicate.
	Expressions   []expr.Stored
	HasPredicate  bool
	FirstPosition int
	TermSources   []TermSource `json:",omitempty"`
}

// Encode returns the input of DecodeComputation. c may be nil.
func (c *Computation) Encode() []byte {
	if c == nil {
		return nil
	}
	portable := portableComputation{
		ColumnTypes: map[int]types.StoredType{}, HasPredicate: c.Predicate != nil, FirstPosition: c.FirstPosition, TermSources: c.TermSources,
	}
	for _, column := range c.listReferences() {
		portable.ColumnTypes[column.Slot] = column.Type().Encode()
	}
	for _, root := range c.listExpressions() {
		portable.Expressions = append(portable.Expressions, expr.Encode(root))
	}
	data, _ := json.Marshal(portable) // It has no type that JSON lacks.
	return data
}

// DecodeComputation is the inverse of Computation.Encode.
func DecodeComputation(data []byte) (_ *Computation, err error) {
	if len(data) == 0 {
		return nil, nil
	}
	var portable portableComputation
	if err := json.Unmarshal(data, &portable); err != nil {
		return nil, err
	}
	columnTypes, expressions := make([]types.Type, portable.FirstPosition), make([]expr.Expr, len(portable.Expressions))
	for position := 0; position < len(columnTypes) && err == nil; position++ {
		columnTypes[position], err = portable.ColumnTypes[position].Decode()
	}
	for i := 0; i < len(expressions) && err == nil; i++ {
		expressions[i], err = portable.Expressions[i].Build(columnTypes)
	}
	if err != nil {
		return nil, err
	}
	result := &Computation{Values: expressions, FirstPosition: portable.FirstPosition, TermSources: portable.TermSources}
	if portable.HasPredicate {
		result.Predicate, result.Values = expressions[0], expressions[1:]
	}
	for _, value := range result.Values {
		columnTypes = append(columnTypes, value.Type())
	}
	for index, source := range result.TermSources {
		result.TermSources[index].Type = columnTypes[source.Column]
	}
	return result, nil
}
