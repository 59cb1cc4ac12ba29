package ddl

import (
	"cmp"
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// newIndex returns the index that node declares, and the names of its columns for a default name.
func (s *statement) newIndex(table *catalog.Table, node *pg.IndexStmt) (index *catalog.Index, names []string, err error) {
	index = &catalog.Index{Name: node.Idxname, Unique: node.Unique, HasEqualNulls: node.NullsNotDistinct, IsInverted: node.AccessMethod == catalog.InvertedMethod}
	if err := s.checkEnumCasts(table, &pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: node}}); err != nil {
		return nil, nil, err
	}
	var totals expr.StoredTotals
	definer := s.newDefiner(catalog.FormatDefinitionKey(table.GetSchemaName(), table.Name, node.Idxname))
	for _, element := range node.IndexParams {
		key, name, err := newKeyColumn(definer, table, element.GetIndexElem(), index.IsInverted, &totals)
		if err != nil {
			return nil, nil, err
		}
		names = append(names, name)
		// A repeated column changes neither order nor uniqueness.
		isSameColumn := func(other catalog.KeyColumn) bool {
			return other.Expression == key.Expression && other.Position == key.Position && other.HasPathOperators == key.HasPathOperators
		}
		if !slices.ContainsFunc(index.KeyColumns, isSameColumn) {
			index.KeyColumns = append(index.KeyColumns, key)
		}
	}
	for _, element := range node.IndexIncludingParams {
		if element.GetIndexElem().Expr != nil {
			return nil, nil, sqlerror.NewUnsupported("an expression in INCLUDE")
		}
		names = append(names, element.GetIndexElem().Name)
	}
	index.IncludeColumns, err = findColumns(table, names[len(node.IndexParams):])
	if err == nil && node.WhereClause != nil {
		index.Predicate, err = definer.DefineIndexExpression(node.WhereClause, table, true, &totals)
	}
	if err == nil && s.isListedAsLegacy(table.FormatHostZoneKey(index.Name)) {
		for _, expression := range index.ListExpressions() {
			table.RefuseHostZone(expression)
		}
	}
	return index, names, err
}

func newKeyColumn(definer planner.Definer, table *catalog.Table, element *pg.IndexElem, isInverted bool, totals *expr.StoredTotals) (key catalog.KeyColumn, name string, err error) {
	node := cmp.Or(element.Expr, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(element.Name)}, -1))
	key.Expression, err = definer.DefineIndexExpression(node, table, false, totals)
	if err != nil {
		return key, "", err
	}
	if position, isColumn := key.Expression.Tree.GetColumn(); isColumn {
		key = catalog.KeyColumn{Position: position}
	}
	if isInverted {
		err = applyInvertedOperatorClass(&key, table.GetKeyType(key), element.Opclass)
		return key, planner.GetIndexKeyName(node), err
	}
	key.Descending = element.Ordering == pg.SortByDir_SORTBY_DESC
	key.NullsFirst = element.NullsOrdering == pg.SortByNulls_SORTBY_NULLS_FIRST ||
		key.Descending && element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_LAST
	return key, planner.GetIndexKeyName(node), checkOperatorClass(element.Opclass, table.GetKeyType(key))
}

// hasIndexExpressionOn reports whether an expression of index reads the column at position.
func hasIndexExpressionOn(index *catalog.Index, position int) bool {
	return slices.Contains(index.Layout.Computation.ListColumns(), position)
}

// redefineIndexExpressions binds the expressions of index, which is in next, again after a change of the columns of table.
func (s *statement) redefineIndexExpressions(table, next *catalog.Table, index *catalog.Index) error {
	var totals expr.StoredTotals
	return index.EditExpressions(func(expression *catalog.IndexExpression, isPredicate bool) error {
		return planner.RedefineForTypeChange(s.evaluation, expression.Definition, table, next, true, func(node *pg.Node) error {
			newTotals := totals
			redefined, err := s.newRedefiner(expression.Definition).DefineIndexExpression(node, next, isPredicate, &newTotals)
			if err != nil {
				return err
			}
			if expression.RefusesHostZone {
				next.RefuseHostZone(redefined)
			}
			*expression, totals = *redefined, newTotals
			return nil
		})
	})
}

// keepsIndexEntries reports whether the indexes' expressions give the same values in next, in which the column at
// position has been widened. Arithmetic depends on the width of a number, and case mapping on the collation.
func keepsIndexEntries(table, next *catalog.Table, position int) bool {
	previous, column := &table.Columns[position], &next.Columns[position]
	isSameKind := previous.Collation == column.Collation && (previous.Type.Kind == column.Type.Kind || column.Type.Element().IsText())
	for i, index := range table.Indexes {
		if hasIndexExpressionOn(index, position) && (!isSameKind || !reflect.DeepEqual(listTextTrees(index), listTextTrees(next.Indexes[i]))) {
			return false
		}
	}
	return true
}

// listTextTrees returns the expressions of index as they would be if varchar were text.
func listTextTrees(index *catalog.Index) (trees []expr.Stored) {
	for _, expression := range index.ListExpressions() {
		trees = append(trees, removeTextCasts(expression.Tree.MapTypes(func(t types.Type) types.Type {
			if t.Kind == types.KindVarchar && t == t.Base() {
				t.Kind = types.KindText
			}
			return t
		})))
	}
	return trees
}

// removeTextCasts removes the casts of columns to text from tree, a copy.
func removeTextCasts(tree expr.Stored) expr.Stored {
	if tree.Kind == "cast" && tree.Operands[0].Kind == "column" && (tree.Type == types.Text.Encode() || tree.Type == types.Text.Array().Encode()) {
		return tree.Operands[0]
	}
	for i, operand := range tree.Operands {
		tree.Operands[i] = removeTextCasts(operand)
	}
	return tree
}
