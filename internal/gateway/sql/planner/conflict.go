package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// bindOnConflict left-joins each proposed row to the row that it conflicts with, so that the
// lookups of all rows are batched, and computes what to do with it.
func (b *binder) bindOnConflict(s *scope, node *pg.InsertStmt, table *logical.Table, proposed tableRow, statement *Statement) (*logical.Query, error) {
	clause := node.OnConflictClause
	conflict := &OnConflict{IsUpdate: clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE}
	var err error
	conflict.Arbiters, err = b.findArbiters(s, table, clause)
	if err != nil {
		return nil, err
	}
	// Arbiters with the same columns find the same row, and only DO NOTHING can have different ones.
	var matches []expr.Expr
	for i, index := range conflict.Arbiters {
		if i > 0 && clause.Infer != nil {
			break
		}
		existing := table
		if i > 0 {
			existing = b.slots.AddTable(table.Table, table.Alias)
		}
		match, err := b.addConflictLookup(s, existing, index, proposed)
		if err != nil {
			return nil, err
		}
		matches = append(matches, match)
	}
	hasConflict, err := expr.NewOr(matches...)
	if err != nil {
		return nil, err
	}

	newRow, actionOnConflict := proposed, newAction(SkipRow)
	oldRow := getTableRow(table)
	if conflict.IsUpdate && assignsKey(clause, table.Table, conflict.Arbiters[0]) {
		hasConflict, oldRow, err = b.excludeVacatedKeys(s, table, conflict.Arbiters[0], proposed, hasConflict)
		if err != nil {
			return nil, err
		}
	}
	if conflict.IsUpdate {
		newRow, actionOnConflict, err = b.bindConflictUpdate(s, clause, table, proposed, hasConflict)
		if err != nil {
			return nil, err
		}
	}
	action, err := expr.NewCase(nil, []expr.Expr{hasConflict}, []expr.Expr{actionOnConflict}, newAction(InsertRow))
	if err != nil {
		return nil, err
	}
	s.sources = []*source{newRowSource(table.Alias, table.Table, newRow)}
	if err := b.bindReturning(s.withRowVersions(table.Table, oldRow, newRow), node.ReturningList, statement); err != nil {
		return nil, err
	}
	mutation := &Mutation{Table: table.Table, OldOffset: NoOffset, NewOffset: b.addOutput(newRow...), OnConflict: conflict}
	conflict.ProposedOffset = mutation.NewOffset
	if conflict.IsUpdate {
		mutation.OldOffset, conflict.ProposedOffset = b.addOutput(getTableRow(table)...), b.addOutput(proposed...)
	}
	conflict.ActionOffset = b.addOutput(b.slots.Define(s.query, "action", action))
	statement.Mutation = mutation
	return s.query, b.checkUnusedCommonTables(s)
}

func newAction(action ConflictAction) expr.Expr {
	return expr.NewConstant(types.NewInt(int64(action)), types.Int4)
}

// findArbiters returns the unique indexes that the conflict target of clause stands for.
func (b *binder) findArbiters(s *scope, table *logical.Table, clause *pg.OnConflictClause) ([]*catalog.Index, error) {
	arbiters := slices.DeleteFunc(slices.Clone(table.Indexes), func(index *catalog.Index) bool {
		return index != table.GetPrimaryIndex() && (!index.Unique || index.State != catalog.IndexPublic)
	})
	infer := clause.Infer
	switch {
	case infer == nil && clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE:
		return nil, newError(clause.Location, pgerrcode.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	case infer == nil:
		return arbiters, nil
	case infer.Conname != "":
		index := table.FindIndex(infer.Conname)
		if index == nil || !index.IsConstraint {
			return nil, newError(noLocation, pgerrcode.UndefinedObject, `constraint "%s" for table "%s" does not exist`, infer.Conname, table.Name)
		}
		return []*catalog.Index{index}, nil
	}
	positions, err := listConflictColumns(table.Table, infer)
	if err != nil {
		return nil, err
	}
	if infer.WhereClause != nil {
		// The predicate only admits partial indexes as further arbiters, and there are none.
		predicateScope := s.withBlock(&logical.Query{}).withSources([]*source{newTableSource(table)}).withClause("index predicates")
		if _, err := b.bindCondition(predicateScope, infer.WhereClause, "WHERE"); err != nil {
			return nil, err
		}
	}
	arbiters = slices.DeleteFunc(arbiters, func(index *catalog.Index) bool {
		return !slices.Equal(positions, slices.Compact(slices.Sorted(slices.Values(index.ListKeyPositions()))))
	})
	if len(arbiters) == 0 {
		return nil, newError(noLocation, pgerrcode.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	return arbiters, nil
}

// listConflictColumns returns the sorted positions of the columns of a conflict target.
func listConflictColumns(table *catalog.Table, infer *pg.InferClause) ([]int, error) {
	var positions []int
	for _, node := range infer.IndexElems {
		element := node.GetIndexElem()
		if element.Expr != nil || len(element.Collation) > 0 || len(element.Opclass) > 0 {
			return nil, newUnsupportedError(infer.Location, "an expression, collation or operator class in a conflict target")
		}
		if element.Ordering != pg.SortByDir_SORTBY_DEFAULT || element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			return nil, newError(infer.Location, pgerrcode.InvalidColumnReference, "ASC/DESC and NULLS FIRST/LAST are not allowed in ON CONFLICT clause")
		}
		position, found := table.FindColumn(element.Name)
		if !found {
			return nil, newError(infer.Location, pgerrcode.UndefinedColumn, `column "%s" does not exist`, element.Name)
		}
		positions = append(positions, position)
	}
	slices.Sort(positions)
	return slices.Compact(positions), nil
}

// addConflictLookup left-joins the row of existing that has the key of proposed in index, and
// returns the condition that there is one.
func (b *binder) addConflictLookup(s *scope, existing *logical.Table, index *catalog.Index, proposed tableRow) (expr.Expr, error) {
	lookup := &logical.Query{Relations: []*logical.Relation{{Table: existing}}}
	for _, key := range index.KeyColumns {
		condition, err := expr.NewComparison(expr.Equal, existing.GetColumn(key.Position), proposed[key.Position])
		if err != nil {
			return nil, err
		}
		lookup.Conditions = append(lookup.Conditions, condition)
	}
	s.query.Relations = append(s.query.Relations, &logical.Relation{Join: plan.Left, Query: lookup})
	return expr.NewNullTest(existing.ListPrimaryKey()[0], true)
}

// bindConflictUpdate returns the row to write, and the action for a row that has a conflict.
func (b *binder) bindConflictUpdate(s *scope, clause *pg.OnConflictClause, table *logical.Table, proposed tableRow, hasConflict expr.Expr) (tableRow, expr.Expr, error) {
	existing := newTableSource(table)
	s.register(existing)
	updateScope := s.withSources([]*source{existing, newRowSource("excluded", table.Table, proposed)})
	values, err := b.bindAssignments(updateScope, table.Table, clause.TargetList)
	if err != nil {
		return nil, nil, err
	}
	isUpdated := hasConflict
	if clause.WhereClause != nil {
		condition, err := b.bindPredicate(updateScope.withClause("WHERE"), clause.WhereClause, "WHERE")
		if err != nil {
			return nil, nil, err
		}
		condition, err = expr.NewCase(nil, []expr.Expr{hasConflict}, []expr.Expr{condition}, nil)
		if err != nil {
			return nil, nil, err
		}
		isUpdated = b.slots.Define(s.query, "is updated", condition)
	}
	newRow := make(tableRow, len(values))
	for position, value := range values {
		if value == nil {
			value = table.GetColumn(position)
		}
		value, err = expr.NewCase(nil, []expr.Expr{isUpdated}, []expr.Expr{value}, proposed[position])
		if err != nil {
			return nil, nil, err
		}
		newRow[position] = b.defineColumn(s, table, position, value)
	}
	action, err := expr.NewCase(nil, []expr.Expr{isUpdated}, []expr.Expr{newAction(UpdateRow)}, newAction(SkipRow))
	return newRow, action, err
}
