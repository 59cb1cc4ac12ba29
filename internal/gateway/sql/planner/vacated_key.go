package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// ConflictTracker knows what the earlier rows of an INSERT ... ON CONFLICT have done. The Session of the
// expr.Context implements it.
type ConflictTracker interface {
	// IsKeyVacated reports whether the statement has updated the row that had the key of row in index, and changed that key.
	IsKeyVacated(index *catalog.Index, row []types.Datum) bool
	// TrackKey precedes expressions whose error stands only if no other transaction is changing the key of row in index.
	// It reports false if an earlier row of the statement has written that key.
	TrackKey(index *catalog.Index, row []types.Datum) (isUnwritten bool)
	// ReserveKeys is TrackKey for all arbiters of a DO NOTHING. It reports false, and tracks nothing, if an earlier row
	// has written or reserved one of the keys. Otherwise row must be inserted.
	ReserveKeys(arbiters []*catalog.Index, row []types.Datum) (isReserved bool)
}

// keyTest asks the ConflictTracker about the keys of row in indexes. It is true without a tracker.
type keyTest struct {
	name    string
	test    func(ConflictTracker, []*catalog.Index, []types.Datum) bool
	indexes []*catalog.Index
	row     []expr.Expr
}

// isKeyStillTaken is false for a proposed row whose conflict an earlier row of the statement has removed.
func isKeyStillTaken(tracker ConflictTracker, indexes []*catalog.Index, row []types.Datum) bool {
	return !tracker.IsKeyVacated(indexes[0], row)
}

func assignsKey(clause *pg.OnConflictClause, table *catalog.Table, index *catalog.Index) bool {
	return slices.ContainsFunc(clause.TargetList, func(node *pg.Node) bool {
		position, isFound := table.FindColumn(node.GetResTarget().GetName())
		return isFound && slices.Contains(append(index.ListKeyPositions(), index.Layout.Computation.ListColumns()...), position)
	})
}

// excludeVacatedKeys turns hadConflict, which describes the table before the statement, into the condition
// that the conflict remains. It also returns the conflicting row, which is otherwise NULL.
func (b *binder) excludeVacatedKeys(s *scope, table *logical.Table, index *catalog.Index, proposed tableRow, hadConflict expr.Expr) (expr.Expr, tableRow, error) {
	isTaken := &keyTest{"still_taken", isKeyStillTaken, []*catalog.Index{index}, listExpressions(proposed)}
	condition, err := expr.NewAnd(hadConflict, isTaken)
	if err != nil {
		return nil, nil, err
	}
	hasConflict, oldRow := b.slots.Define(s.query, "has conflict", condition), getTableRow(table)
	for position, column := range oldRow {
		value, err := expr.NewCase(nil, []expr.Expr{hasConflict}, []expr.Expr{column}, nil)
		if err != nil {
			return nil, nil, err
		}
		oldRow[position] = b.defineColumn(s, table, position, value)
	}
	return hasConflict, oldRow, nil
}

func (k *keyTest) Eval(ctx *expr.Context, row []types.Datum) (_ types.Datum, err error) {
	values := make([]types.Datum, len(k.row))
	for _, index := range k.indexes {
		for _, position := range index.Layout.ListInputColumns() {
			values[position], err = k.row[position].Eval(ctx, row)
			if err != nil {
				return types.Null, err
			}
		}
	}
	tracker, isTracked := ctx.Session.(ConflictTracker)
	return types.NewBool(!isTracked || k.test(tracker, k.indexes, values)), nil
}

func (k *keyTest) String() string        { return k.name + "(" + k.indexes[0].Name + ")" }
func (k *keyTest) Type() types.Type      { return types.Bool }
func (k *keyTest) Operands() []expr.Expr { return k.row }
func (k *keyTest) HasSideEffect()        {}

func (k *keyTest) WithOperands(operands []expr.Expr) expr.Expr {
	return &keyTest{k.name, k.test, k.indexes, operands}
}

func listExpressions(row tableRow) (values []expr.Expr) {
	for _, column := range row {
		values = append(values, column)
	}
	return values
}
