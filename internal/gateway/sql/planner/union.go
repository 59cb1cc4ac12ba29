package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

func (b *binder) bindSetOperation(s *scope, node *pg.SelectStmt) ([]target, error) {
	var branches []logical.Branch
	var firstTargets, allTargets []target
	for _, operand := range listUnionOperands(node, !node.All) {
		bound, err := b.bindSelect(s, operand)
		if err != nil {
			return nil, err
		}
		branch := logical.Branch{Query: bound.query}
		for _, item := range bound.targets {
			branch.Outputs = append(branch.Outputs, item.value)
		}
		branches = append(branches, branch)
		allTargets = append(allTargets, bound.targets...)
		if len(branches) == 1 {
			firstTargets = bound.targets
		} else if err := b.unifyLastBranch(branches, bound.targets); err != nil {
			return nil, err
		}
	}
	var names []string
	for _, item := range firstTargets {
		names = append(names, item.name)
	}
	union, columns, err := b.combineBranches(node, branches, names)
	if err != nil {
		return nil, err
	}
	for i, column := range columns {
		var values []expr.Expr
		for targets := range slices.Chunk(allTargets, len(columns)) {
			values = append(values, targets[i].value)
		}
		if err := b.mergeCollations(column, values); err != nil {
			return nil, err
		}
	}
	s.query.Relations = []*logical.Relation{{Query: union}}
	item := &source{}
	for i, column := range columns {
		item.columns = append(item.columns, target{name: names[i], value: column, location: firstTargets[i].location})
	}
	s.register(item)
	s.sources = []*source{item}
	return slices.Clone(item.columns), nil
}

func (b *binder) combineBranches(node *pg.SelectStmt, branches []logical.Branch, names []string) (*logical.Query, []*expr.Column, error) {
	if node.Op != pg.SetOperation_SETOP_UNION {
		return b.compareBranches(node, branches, names)
	}
	build := b.buildUnion
	if !slices.ContainsFunc(branches, func(branch logical.Branch) bool { return getConstantRow(branch) == nil }) {
		build = b.buildConstantUnion
	}
	union, columns, err := build(branches, names)
	if err != nil {
		return nil, nil, err
	}
	for i := 0; i < len(columns) && !node.All; i++ {
		union.DistinctKeys = append(union.DistinctKeys, logical.ConvertColumn(columns[i]))
	}
	return union, columns, checkKeyTypes(union)
}

// listUnionOperands returns the queries of a chain of unions, or the two of any other set operation. An inner UNION
// without ALL is part of the chain only if isDistinct, which says that the outermost removes the duplicates anyway.
func listUnionOperands(node *pg.SelectStmt, isDistinct bool) []*pg.SelectStmt {
	left := node.Larg
	hasOwnClauses := left.WithClause != nil || left.LimitCount != nil || left.LimitOffset != nil || len(left.SortClause)+len(left.LockingClause) > 0
	if node.Op == left.Op && left.Op == pg.SetOperation_SETOP_UNION && (left.All || isDistinct) && !hasOwnClauses {
		return append(listUnionOperands(left, isDistinct), node.Rarg)
	}
	return []*pg.SelectStmt{left, node.Rarg}
}

// unifyLastBranch gives the last branch, whose select list is targets, and the others common types.
// PostgreSQL also resolves the types of a chain pair by pair, from the left.
func (b *binder) unifyLastBranch(branches []logical.Branch, targets []target) error {
	earlier, last := branches[:len(branches)-1], branches[len(branches)-1]
	if len(earlier[0].Outputs) != len(targets) {
		location := int32(noLocation)
		if len(targets) > 0 {
			location = targets[0].location
		}
		return newError(location, pgerrcode.SyntaxError, "each UNION query must have the same number of columns")
	}
	if len(targets) == 0 {
		return newUnsupportedError(noLocation, "a set operation without columns")
	}
	for i, item := range targets {
		for _, branch := range earlier {
			previousType := branch.Outputs[i].Type()
			values, err := expr.UnifyTypes("UNION", []expr.Expr{branch.Outputs[i], last.Outputs[i]})
			if err != nil {
				return b.locateError(err, item.location)
			}
			// The earlier branches have one base type, so if the first keeps it, all do.
			branch.Outputs[i], last.Outputs[i] = values[0], values[1]
			if values[0].Type().Base() == previousType.Base() {
				break
			}
		}
	}
	return nil
}

// getConstantRow returns the select list of branch, if that has only constants and parameters and gives one row. Otherwise it is nil.
func getConstantRow(branch logical.Branch) (row []expr.Expr) {
	query := branch.Query
	if len(query.Relations)+len(query.Conditions) > 0 || query.IsGrouped || query.HasLimit() || query.IsVolatile() {
		return nil
	}
	for _, output := range branch.Outputs {
		for _, definition := range query.Definitions {
			if column, isColumn := output.(*expr.Column); isColumn && column.Slot == definition.Slot {
				output = definition.Value
			}
		}
		switch output.(type) {
		case *expr.Constant, *expr.Parameter:
			row = append(row, output)
		default:
			return nil
		}
	}
	return row
}

// buildConstantUnion makes one VALUES list of constant rows, which needs no plan for each. JDBC sends one for each result column.
func (b *binder) buildConstantUnion(branches []logical.Branch, names []string) (*logical.Query, []*expr.Column, error) {
	values := &plan.Values{}
	for _, branch := range branches {
		values.Rows = append(values.Rows, getConstantRow(branch))
	}
	var columns []*expr.Column
	for i, name := range names {
		var cells []expr.Expr
		for _, row := range values.Rows {
			cells = append(cells, row[i])
		}
		column := b.slots.Add(name, getCommonType(cells))
		columns, values.Slots = append(columns, column), append(values.Slots, column.Slot)
	}
	return &logical.Query{Relations: []*logical.Relation{{Values: values}}}, columns, nil
}

// buildUnion joins branches in a balanced tree, since the time to plan one grows with the cube of its depth.
func (b *binder) buildUnion(branches []logical.Branch, names []string) (*logical.Query, []*expr.Column, error) {
	middle := (len(branches) + 1) / 2
	var halves []logical.Branch
	for _, part := range [][]logical.Branch{branches[:middle], branches[middle:]} {
		half := part[0]
		if len(part) > 1 {
			union, columns, err := b.buildUnion(part, names)
			if err != nil {
				return nil, nil, err
			}
			half = logical.Branch{Query: union}
			for _, column := range columns {
				half.Outputs = append(half.Outputs, column)
			}
		}
		halves = append(halves, half)
	}
	return b.slots.AddUnionAll(halves, names)
}
