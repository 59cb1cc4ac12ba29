package catalog

import (
	"cmp"
	"errors"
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
	// Definition gives the SQL, for catalogs and dumps. Tree is what writers and stores evaluate.
	Definition Definition  `json:"text"`
	Tree       expr.Stored `json:"tree"`
	// HasCurrentVariant is set only in the text format.
	HasCurrentVariant bool `json:"revised,omitempty"`
	// RefusesHostZone reports that Table.RefuseHostZone has changed Tree.
	RefusesHostZone bool `json:"refuses_host_zone,omitempty"`
}

// RefuseHostZone makes an expression refuse the zone localtime, as all but those of release 0.2 do.
func (t *Table) RefuseHostZone(expression *IndexExpression) {
	tree := expr.Encode(expr.RefuseHostZone(t.buildExpression(expression)))
	if !reflect.DeepEqual(tree, expression.Tree) {
		expression.Tree, expression.RefusesHostZone = tree, true
	}
}

// IsPlain reports whether the index has one entry for every row, and only columns in its key.
func (i *Index) IsPlain() bool {
	return i.Predicate == nil && !i.IsInverted && !slices.ContainsFunc(i.KeyColumns, func(key KeyColumn) bool { return key.Expression != nil })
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
	if i.Predicate != nil {
		expressions = append(expressions, i.Predicate)
	}
	for _, key := range i.KeyColumns {
		if key.Expression != nil {
			expressions = append(expressions, key.Expression)
		}
	}
	return expressions
}

// IsLegacy reports whether an expression of i keeps the results of release 0.2.
func (i *Index) IsLegacy() bool {
	return slices.ContainsFunc(i.ListExpressions(), func(expression *IndexExpression) bool { return expression.Definition.IsLegacy() })
}

// MayUseHostZone reports whether the entries of i can depend on the time zone of the machines that have written them.
func (i *Index) MayUseHostZone() bool { return i.hasComputation(expr.MayUseHostZone) }

// MayHaveWrongEntries reports whether release 0.2 may have written entries of i that today's functions do not give.
func (i *Index) MayHaveWrongEntries() bool {
	return i.MayUseHostZone() || i.IsLegacy() && i.hasComputation(expr.MayDifferFromLegacyResult)
}

// HasStableCastInPostgres is expr.HasStableCastInPostgres for the expressions of i.
func (i *Index) HasStableCastInPostgres() bool { return i.hasComputation(expr.HasStableCastInPostgres) }

func (i *Index) hasComputation(isMatch func(expr.Expr) bool) bool {
	computation := i.Layout.Computation
	return computation != nil && (isMatch(computation.Predicate) || slices.ContainsFunc(computation.Values, isMatch))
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
		panic(fmt.Sprintf("index expression %s of table %q is invalid: %v", t.FormatExpression(expression.Definition), t.Name, err))
	}
	return built
}

// checkDefinitions verifies that the definitions of a decoded table can be printed, and its index expressions built.
func (t *Table) checkDefinitions() (err error) {
	VisitDefinitions(t, func(definition *Definition) {
		isQuery := t.Materialized != nil && definition == &t.Materialized.Query
		if !isQuery && slices.ContainsFunc(definition.Parts, func(part Part) bool { return uint(part.Position) >= uint(len(t.Columns)) || part.Kind == PartRelation }) {
			err = errors.New("an expression refers to a missing column or to a relation")
		}
	})
	for _, index := range t.Indexes {
		for _, expression := range index.ListExpressions() {
			_, buildError := expression.Tree.Build(t.ListColumnTypes())
			err = cmp.Or(err, buildError)
		}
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
			t.ComputedColumns = append(t.ComputedColumns, Column{Name: t.formatKey(key.Expression), Type: value.Type()})
		}
		if key := index.KeyColumns[k]; index.IsInverted {
			computation.TermSources = append(computation.TermSources, encoding.TermSource{Column: key.Position, Type: t.GetKeyType(key), OmitsKeys: key.HasPathOperators})
		}
	}
	return computation
}

// formatKey returns expression as CREATE INDEX lists it: in parentheses, unless it is a function call.
func (t *Table) formatKey(expression *IndexExpression) string {
	text := t.FormatExpression(expression.Definition)
	if name, _, _ := strings.Cut(text, "("); expression.Tree.Kind == "function" && strings.EqualFold(name, expression.Tree.Name) {
		if root, _ := parser.ParseExpression(text); root.GetFuncCall() != nil || root.GetCoalesceExpr() != nil {
			return text
		}
	}
	return "(" + text + ")"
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

// FormatPredicate returns the condition of a partial index of t, and "" for any other.
func (t *Table) FormatPredicate(index *Index) string {
	if index.Predicate == nil {
		return ""
	}
	return "(" + t.FormatExpression(index.Predicate.Definition) + ")"
}
