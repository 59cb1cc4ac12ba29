package logical

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// GetSlotCount returns the number of slots of t: those of its columns, and then those of its indexes' expressions.
// Only the lookup of such an index writes the latter.
func (t *Table) GetSlotCount() int { return len(t.Columns) + len(t.ComputedColumns) }

// adoptExpression translates an expression of an index, which may be nil, to the slots of t.
func (t *Table) adoptExpression(root expr.Expr) expr.Expr {
	return expr.Rewrite(expr.IgnoreSessionAbbreviations(root), func(node expr.Expr) expr.Expr {
		if column, isColumn := node.(*expr.Column); isColumn {
			return t.GetColumn(column.Slot)
		}
		return nil
	})
}

// ListIndexConditions returns the conjuncts of the predicate of index, if it is partial.
func (t *Table) ListIndexConditions(index *catalog.Index) []expr.Expr {
	if index.Predicate == nil {
		return nil
	}
	return expr.SplitConjunction(t.adoptExpression(index.Layout.Computation.Predicate))
}

// ListIndexKeys returns the column or expression of each key column of index.
func (t *Table) ListIndexKeys(index *catalog.Index) []expr.Expr {
	keys, computation := make([]expr.Expr, len(index.KeyColumns)), index.Layout.Computation
	for i, key := range index.KeyColumns {
		if key.Expression == nil {
			keys[i] = t.GetColumn(key.Position)
		} else {
			keys[i] = t.adoptExpression(computation.Values[key.Position-computation.FirstPosition])
		}
	}
	return keys
}

// NewIndexView returns t as a partial or expression index sees it: a table that has only the indexed rows, and
// a column for each expression. It also returns the index, which is a plain one of that table.
func (t *Table) NewIndexView(index *catalog.Index) (*Table, *catalog.Index) {
	plain := index.Clone()
	plain.Predicate = nil
	for i := range plain.KeyColumns {
		plain.KeyColumns[i].Expression = nil
	}
	view := *t
	view.Table = new(*t.Table)
	view.Columns, view.ComputedColumns = slices.Concat(t.Columns, t.ComputedColumns), nil
	view.Indexes = append(slices.Clip(t.Indexes), plain)
	return &view, plain
}
