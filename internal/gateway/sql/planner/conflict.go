package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// bindOnConflict left-joins each proposed row to the row that it conflicts with, so that the
// lookups of all rows are batched, and computes what to do with it.
func (b *binder) bindOnConflict(s *scope, node *pg.InsertStmt, table *logical.Table, proposed tableRow, statement *Statement) (*logical.Query, error) {
	clause := node.OnConflictClause
	conflict := &OnConflict{IsUpdate: clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE}
	var err error
	conflict.Arbiters, err = findArbiters(table, clause)
	if err != nil {
		return nil, err
	}
	conflict.HasBuildingArbiter = clause.Infer == nil && slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool {
		return index.Unique && index.State == catalog.IndexBuilding
	})
	// Only DO NOTHING can have several arbiters.
	var matches []expr.Expr
	for i, index := range conflict.Arbiters {
		existing := table
		if i > 0 {
			existing = b.slots.AddTable(table.Table, table.Alias)
		}
		match, err := b.addConflictLookup(s, existing, index, proposed)
		if err != nil {
			return nil, err
		}
		matches = append(matches, match)
		// The lookup is a left join.
		b.notNull.RemoveAll(logical.GetInputSlots(listExpressions(getTableRow(existing))...))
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
	actionColumn := b.slots.Define(s.query, "action", action)
	isWritten, err := expr.NewComparison(expr.NotEqual, actionColumn, newAction(SkipRow))
	if err != nil {
		return nil, err
	}
	reservesKeys := false
	buildGuard := b.newConflictGuard(s, isWritten, func() (expr.Expr, error) {
		if conflict.IsUpdate {
			return expr.NewCase(nil, []expr.Expr{hasConflict}, []expr.Expr{trackExistingRow(table)}, trackRow(conflict.Arbiters[0], listExpressions(proposed)))
		}
		reservesKeys = true
		return &keyTest{"reserved", ConflictTracker.ReserveKeys, conflict.Arbiters, listExpressions(proposed)}, nil
	})
	if err := b.bindReturning(s.withRowVersions(table.Table, oldRow, newRow).withGuard(buildGuard), node.ReturningList, statement); err != nil {
		return nil, err
	}
	if reservesKeys {
		// The guard decides which of two rows with one key is inserted, so the order of the later steps does not matter.
		_, isReserved, _ := buildGuard() // It returns the guard that RETURNING has built.
		action, err = expr.NewCase(nil, []expr.Expr{isReserved, isWritten}, []expr.Expr{newAction(InsertRow), newAction(SkipRepeatedRow)}, newAction(SkipRow))
		if err != nil {
			return nil, err
		}
		actionColumn = b.slots.Define(s.query, "final action", action)
	}
	mutation := &Mutation{Table: table.Table, OldOffset: NoOffset, NewOffset: b.addOutput(newRow...), OnConflict: conflict}
	conflict.ProposedOffset = mutation.NewOffset
	if conflict.IsUpdate {
		if err := b.catalog.CheckReplicaIdentity(table.Table, catalog.PublishUpdate); err != nil {
			return nil, err
		}
		mutation.OldOffset, conflict.ProposedOffset = b.addOutput(getTableRow(table)...), b.addOutput(proposed...)
	}
	conflict.ActionOffset = b.addOutput(actionColumn)
	if len(matches) > 1 {
		var indexes []expr.Expr
		for index := range matches {
			indexes = append(indexes, expr.NewConstant(types.NewInt(int64(index)), types.Int4))
		}
		arbiter, err := expr.NewCase(nil, matches, indexes, nil)
		if err != nil {
			return nil, err
		}
		conflict.ArbiterOffset = b.addOutput(b.slots.Define(s.query, "arbiter", arbiter))
	}
	statement.Mutation = mutation
	return s.query, b.checkUnusedCommonTables(s)
}

func newAction(action ConflictAction) expr.Expr {
	return expr.NewConstant(types.NewInt(int64(action)), types.Int4)
}

// bindConflictUpdate returns the row to write, and the action for a row that has a conflict.
func (b *binder) bindConflictUpdate(s *scope, clause *pg.OnConflictClause, table *logical.Table, proposed tableRow, hasConflict expr.Expr) (tableRow, expr.Expr, error) {
	existing := newTableSource(table)
	s.register(existing)
	updateScope := s.withSources([]*source{existing, newRowSource("excluded", table.Table, proposed)})
	updateScope = updateScope.withGuard(b.newConflictGuard(s, hasConflict, func() (expr.Expr, error) { return trackExistingRow(table), nil }))
	assignmentScope, bindCondition := b.guardByCondition(updateScope, clause.WhereClause, "WHERE")
	values, err := b.bindAssignments(assignmentScope, table.Table, clause.TargetList)
	if err != nil {
		return nil, nil, err
	}
	isUpdated := hasConflict
	if clause.WhereClause != nil {
		condition, err := bindCondition()
		if err != nil {
			return nil, nil, err
		}
		condition, err = expr.NewCase(nil, []expr.Expr{hasConflict}, []expr.Expr{newConflictValue(table, condition)}, nil)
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
		value, err = expr.NewCase(nil, []expr.Expr{isUpdated}, []expr.Expr{newConflictValue(table, value)}, proposed[position])
		if err != nil {
			return nil, nil, err
		}
		newRow[position] = b.defineColumn(s, table, position, value)
	}
	action, err := expr.NewCase(nil, []expr.Expr{isUpdated}, []expr.Expr{newAction(UpdateRow)}, newAction(SkipRow))
	return newRow, action, err
}
