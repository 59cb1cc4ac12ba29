package optimizer

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxUnionBranchCount bounds the branches of an OR that are each given an index of their own.
const maxUnionBranchCount = 32

// disjunction is an OR condition that is replaced by a join with the distinct primary keys that its branches
// select in one table, so that each branch can use other indexes.
type disjunction struct {
	*joinGraph
	// index is that of the OR in the conditions of the query.
	index        int
	branches     []expr.Expr
	dependencies relationSet
}

// rewriteDisjunction returns the rewrites of the condition at index, some of which may be nil.
func (g *joinGraph) rewriteDisjunction(index int, hasDriver bool) (rewrites []*logical.Query) {
	or, ok := g.query.Conditions[index].(*expr.Or)
	// Each OR takes a pass over all conditions, and NOT IN with a list of rows has an OR for each row.
	if !ok || g.query.UnionColumns != nil || g.reserveMemory() != nil {
		return nil
	}
	d := disjunction{joinGraph: g, index: index, branches: groupByColumns(or.Terms), dependencies: g.getExpressionDependencies(or)}
	if len(d.branches) < 2 || len(d.branches) > maxUnionBranchCount || d.dependencies&afterJoins != 0 {
		return nil
	}
	var largest *joinNode
	for _, node := range g.nodes {
		if node.Table == nil || d.dependencies&node.bit == 0 {
			continue
		}
		if largest == nil || estimateRowCount(node.Table) > estimateRowCount(largest.Table) {
			largest = node
		}
	}
	isLimited := g.ordersJoinedRows() && g.getLimitWithOffset() != nil
	if largest != nil && !hasDriver && (isLimited || d.dependencies != largest.bit || !g.readsOnlyColumns(largest, or)) {
		if rewritten := d.splitQuery(largest, isLimited); rewritten != nil {
			return []*logical.Query{rewritten}
		}
	}
	for _, node := range g.nodes {
		if node.Table != nil && d.dependencies&node.bit != 0 && g.readsOnlyColumns(node, or) {
			rewrites = append(rewrites, d.splitTable(node))
		}
	}
	return rewrites
}

// groupByColumns unites the terms that read the same slots, since one index can serve them together.
func groupByColumns(terms []expr.Expr) (branches []expr.Expr) {
	var sets []logical.SlotSet
	var groups [][]expr.Expr
	for _, term := range terms {
		slots := logical.GetInputSlots(term)
		if index := slices.IndexFunc(sets, func(other logical.SlotSet) bool { return slices.Equal(slots, other) }); index >= 0 {
			groups[index] = append(groups[index], term)
		} else if len(sets) <= maxUnionBranchCount {
			sets, groups = append(sets, slots), append(groups, []expr.Expr{term})
		}
	}
	for _, group := range groups {
		branches = append(branches, requireBuilt(expr.NewOr(group...)))
	}
	return branches
}

// splitTable reads the table of node once for each branch, after the other relations of the OR.
func (d disjunction) splitTable(node *joinNode) *logical.Query {
	var branches []logical.Branch
	for _, term := range d.branches {
		conditions := d.chooseBranchConditions(node, expr.SplitConjunction(term), d.dependencies&^node.bit)
		if conditions == nil {
			return nil
		}
		query, renaming := d.slots.Clone(&logical.Query{Relations: []*logical.Relation{node.Relation}, Conditions: conditions})
		branches = append(branches, newKeyBranch(node, query, renaming))
	}
	return d.joinUnion(node, branches, d.dependencies == node.bit, false)
}

// splitQuery runs all joins once for each branch. If isLimited is set, each gives only the rows that can
// reach the query's LIMIT.
func (d disjunction) splitQuery(node *joinNode, isLimited bool) *logical.Query {
	var branches []logical.Branch
	for _, term := range d.branches {
		own := expr.SplitConjunction(term)
		if !d.canNarrow(node, own) {
			return nil
		}
		original := *d.query
		original.Conditions = slices.Concat(original.Conditions[:d.index], own, original.Conditions[d.index+1:])
		var keys logical.SlotSet
		if isLimited {
			keys = listSlots(d.query.Order)
		}
		query, renaming := d.cloneJoins(&original, keys)
		if query == nil {
			return nil
		}
		if isLimited {
			query.Order, query.Limit = renaming.ApplyToOrder(d.query.Order), d.getLimitWithOffset()
			query.TermSlots = logical.GetInputSlots(renaming.Apply(term))
		}
		branches = append(branches, newKeyBranch(node, query, renaming))
	}
	return d.joinUnion(node, branches, true, d.dependencies != node.bit)
}

// canNarrow reports whether conditions can select rows of node without a scan of its table: by an index, or
// through another relation or a subquery.
func (d disjunction) canNarrow(node *joinNode, conditions []expr.Expr) bool {
	var local []expr.Expr
	for _, condition := range conditions {
		relations := d.getExpressionDependencies(condition)
		if test, ok := condition.(*expr.NullTest); relations != 0 && (!ok || test.IsNegated) && !logical.GetInputSlots(condition).Intersects(node.outputs) {
			return true
		}
		if relations == node.bit {
			local = append(local, condition)
		}
	}
	return d.chooseBranchConditions(node, local, 0) != nil
}

func newKeyBranch(node *joinNode, query *logical.Query, renaming logical.Renaming) logical.Branch {
	branch := logical.Branch{Query: query}
	for _, column := range node.Table.ListPrimaryKey() {
		branch.Outputs = append(branch.Outputs, renaming.Apply(column))
	}
	return branch
}

func (d disjunction) joinUnion(node *joinNode, branches []logical.Branch, isDriver, keepsCondition bool) *logical.Query {
	primaryKey := node.Table.ListPrimaryKey()
	var names []string
	for _, column := range primaryKey {
		names = append(names, "selected "+column.Name)
	}
	union, columns, err := d.slots.AddUnionAll(branches, names)
	if err != nil {
		return nil
	}
	d.adoptQuery(union)
	result := d.withRelations(node, node.Relation, &logical.Relation{Query: union, IsDriver: isDriver})
	if !keepsCondition {
		result.Conditions = slices.Delete(result.Conditions, d.index, d.index+1)
	}
	for i, column := range columns {
		union.DistinctKeys = append(union.DistinctKeys, logical.ConvertColumn(column))
		result.Conditions = append(result.Conditions, newEquality(primaryKey[i], column))
	}
	return result
}

// chooseBranchConditions returns own, and those other conditions on node, after the nodes of joined, that
// narrow the best index for some of own. It returns nil if no index serves own.
func (d disjunction) chooseBranchConditions(node *joinNode, own []expr.Expr, joined relationSet) []expr.Expr {
	shared := slices.DeleteFunc(d.listConditions(node, joined), func(condition expr.Expr) bool {
		_, isDisjunction := condition.(*expr.Or)
		return isDisjunction || logical.IsVolatile(condition) || !d.readsOnlyColumns(node, condition)
	})
	var implied []expr.Expr
	for _, condition := range own {
		implied = append(implied, expr.SplitConjunction(expr.FindImpliedCondition(condition))...)
	}
	choices := slices.DeleteFunc(d.listAccessChoices(d.collectTableFacts(node, slices.Concat(own, shared), implied)), func(choice *joinChoice) bool {
		return !slices.ContainsFunc(slices.Concat(own, implied), choice.path.spans.Uses)
	})
	if len(choices) == 0 {
		return nil
	}
	best := slices.MinFunc(choices, func(a, b *joinChoice) int { return cmp.Compare(a.total, b.total) })
	return slices.Concat(own, slices.DeleteFunc(shared, func(condition expr.Expr) bool { return !best.path.spans.Uses(condition) }))
}
