package planner

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// The subqueries and the RETURNING list of an INSERT ... ON CONFLICT are evaluated before their row is written or locked. Their
// guard passes the keys on which the row's action depends to the ConflictTracker, so that an error can be confirmed.

// newConflictGuard returns the lazy guard of such expressions: condition, unless an earlier row of the statement has written one of
// the keys. buildKeyTest returns their keyTests.
func (b *binder) newConflictGuard(s *scope, condition expr.Expr, buildKeyTest func() (expr.Expr, error)) func() ([]expr.Expr, expr.Expr, error) {
	var guard expr.Expr
	return func() ([]expr.Expr, expr.Expr, error) {
		if guard != nil {
			return nil, guard, nil
		}
		test, err := buildKeyTest()
		if err == nil {
			test, err = expr.NewCase(nil, []expr.Expr{condition}, []expr.Expr{test}, expr.NewBoolean(false))
		}
		if err == nil {
			guard = b.slots.Define(s.query, "is evaluated", test)
		}
		return nil, guard, err
	}
}

func trackExistingRow(table *logical.Table) expr.Expr {
	index, row := table.GetPrimaryIndex(), make([]expr.Expr, len(table.Columns))
	for position := range row {
		row[position] = expr.NewConstant(types.Null, table.Columns[position].Type)
	}
	for _, position := range index.ListKeyPositions() {
		row[position] = table.GetColumn(position)
	}
	return trackRow(index, row)
}

func trackRow(index *catalog.Index, row []expr.Expr) expr.Expr {
	trackKey := func(tracker ConflictTracker, indexes []*catalog.Index, row []types.Datum) bool {
		return tracker.TrackKey(indexes[0], row)
	}
	return &keyTest{"unwritten", trackKey, []*catalog.Index{index}, row}
}
