package catalog

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// IndexExpression is the predicate or a computed key column of an index. It is immutable.
type IndexExpression struct {
	// Text is SQL, for catalogs and dumps. Tree is what writers and stores evaluate.
	Text string      `json:"text"`
	Tree expr.Stored `json:"tree"`
	// IsRevised is not set in a legacy definition.
	IsRevised bool `json:"revised,omitempty"`
	// RefusesHostZone reports that Table.RefuseHostZone has changed Tree.
	RefusesHostZone bool `json:"refuses_host_zone,omitempty"`
}

// RefuseHostZone makes a new legacy expression refuse the zone localtime, as a revised one does.
func (t *Table) RefuseHostZone(expression *IndexExpression) {
	tree := expr.Encode(expr.RefuseHostZone(t.buildExpression(expression)))
	if !reflect.DeepEqual(tree, expression.Tree) {
		expression.Tree, expression.RefusesHostZone = tree, true
	}
}

// IsPlain reports whether the index has an entry for every row, and only columns in its key.
func (i *Index) IsPlain() bool {
	return i.Predicate == nil && !slices.ContainsFunc(i.KeyColumns, func(key KeyColumn) bool { return key.Expression != nil })
}

// Clone returns a copy of i whose key columns the caller may change.
func (i *Index) Clone() *Index {
	clone := *i
	clone.KeyColumns = slices.Clone(i.KeyColumns)
	return &clone
}

// EditExpressions replaces each expression of i by a copy that edit has changed.
func (i *Index) EditExpressions(edit func(expression *IndexExpression, isPredicate bool) error) (err error) {
	if i.Predicate != nil {
		i.Predicate = new(*i.Predicate)
		err = edit(i.Predicate, true)
	}
	for k := range i.KeyColumns {
		if key := &i.KeyColumns[k]; key.Expression != nil && err == nil {
			key.Expression = new(*key.Expression)
			err = edit(key.Expression, false)
		}
	}
	return err
}

// ListExpressions returns the predicate and the computed key columns of i.
func (i *Index) ListExpressions() (expressions []*IndexExpression) {
	_ = i.Clone().EditExpressions(func(expression *IndexExpression, _ bool) error {
		expressions = append(expressions, expression)
		return nil
	})
	return expressions
}

// ListColumnTypes returns the type of each of Columns.
func (t *Table) ListColumnTypes() []types.Type {
	columnTypes := make([]types.Type, len(t.Columns))
	for position := range t.Columns {
		columnTypes[position] = t.Columns[position].Type
	}
	return columnTypes
}

// GetIndexedColumn returns the column at a position in Columns or, after those, in ComputedColumns.
func (t *Table) GetIndexedColumn(position int) *Column {
	if position < len(t.Columns) {
		return &t.Columns[position]
	}
	return &t.ComputedColumns[position-len(t.Columns)]
}

// GetKeyType returns the type of a key column, whose index need not be part of t yet.
func (t *Table) GetKeyType(key KeyColumn) types.Type {
	if key.Expression == nil {
		return t.Columns[key.Position].Type
	}
	return t.buildExpression(key.Expression).Type()
}

// buildExpression cannot fail for a table that DecodeDescriptor or a schema change has accepted.
func (t *Table) buildExpression(expression *IndexExpression) expr.Expr {
	built, err := expression.Tree.Build(t.ListColumnTypes())
	if err != nil {
		panic(fmt.Sprintf("index expression %s of table %q is invalid: %v", expression.Text, t.Name, err))
	}
	return built
}

func (t *Table) checkIndexExpressions() (err error) {
	for i := 0; i < len(t.Indexes) && err == nil; i++ {
		err = t.Indexes[i].EditExpressions(func(expression *IndexExpression, _ bool) error {
			expression.restoreNegativeScales()
			_, err := expression.Tree.Build(t.ListColumnTypes())
			return err
		})
	}
	return err
}

// addComputation appends the computed key columns of index to ComputedColumns, and sets their positions.
func (t *Table) addComputation(index *Index) *encoding.Computation {
	if index.IsPlain() {
		return nil
	}
	computation := &encoding.Computation{FirstPosition: len(t.Columns) + len(t.ComputedColumns)}
	if index.Predicate != nil {
		computation.Predicate = t.buildExpression(index.Predicate)
	}
	for k := range index.KeyColumns {
		if key := &index.KeyColumns[k]; key.Expression != nil {
			value := t.buildExpression(key.Expression)
			key.Position = computation.FirstPosition + len(computation.Values)
			computation.Values = append(computation.Values, value)
			t.ComputedColumns = append(t.ComputedColumns, Column{Name: key.Expression.formatKey(), Type: value.Type()})
		}
	}
	return computation
}

// formatKey returns the expression as CREATE INDEX lists it: in parentheses, unless it is a function call.
func (e *IndexExpression) formatKey() string {
	if name, _, _ := strings.Cut(e.Text, "("); e.Tree.Kind == "function" && strings.EqualFold(name, e.Tree.Name) {
		if root, _ := parser.ParseExpression(e.Text); root.GetFuncCall() != nil || root.GetCoalesceExpr() != nil {
			return e.Text
		}
	}
	return "(" + e.Text + ")"
}

// FormatIndexedColumn returns the SQL of the result of GetIndexedColumn.
func (t *Table) FormatIndexedColumn(position int) string {
	if position < len(t.Columns) {
		return QuoteName(t.Columns[position].Name)
	}
	return t.GetIndexedColumn(position).Name
}

// ListRequiredColumns returns the positions of the columns that the definition of i names.
func (i *Index) ListRequiredColumns() []int {
	positions := slices.Concat(i.IncludeColumns, i.Layout.Computation.ListColumns())
	for _, key := range i.KeyColumns {
		if key.Expression == nil {
			positions = append(positions, key.Position)
		}
	}
	return positions
}

// FormatPredicate returns the condition of a partial index, and "" for any other.
func (i *Index) FormatPredicate() string {
	if i.Predicate == nil {
		return ""
	}
	return "(" + i.Predicate.Text + ")"
}
