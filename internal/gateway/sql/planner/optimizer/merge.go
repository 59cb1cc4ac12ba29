package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxPageExclusionCount is the most estimated rows of an anti-join that a page may hash. Unlike a semi-join,
// it cannot drive a competing plan.
const maxPageExclusionCount = 10000

// chooseSingleRead returns the choice that reads the large table of node once, or nil. It replaces a lookup per row
// when a report joins much of that table. With isMerged it is read beside input rows that ascend in the join key.
// Otherwise node is an outer, semi- or anti-join, and its rows are hashed. With hasLongList, it need have no large table.
func (g *joinGraph) chooseSingleRead(node *joinNode, conditions []expr.Expr, isMerged, hasLongList bool) *joinChoice {
	if !isMerged && node.Join == plan.Inner {
		return nil
	}
	build := &logical.Query{Relations: []*logical.Relation{node.Relation}}
	choice := &joinChoice{node: node, isHashed: true, isMerged: isMerged}
	if node.Query != nil {
		if !canFlatten(build, node.Query) || node.UnionOutputs != nil {
			return nil
		}
		build.Relations, build.Definitions = node.Query.Relations, node.Query.Definitions
		conditions, choice.filters = node.Query.Conditions, conditions
	}
	isLarge := func(relation *logical.Relation) bool { return relation.Table != nil && isKnownLarge(relation.Table) }
	if !hasLongList && (g.usage.isRepeated || g.isInPage() && (isMerged || node.Join != plan.Anti) ||
		isMerged && len(build.Relations) != 1 || !slices.ContainsFunc(build.Relations, isLarge)) {
		return nil
	}
	parts := g.splitCorrelation(node, conditions)
	if len(parts.keys) != 1 || parts.hasOthers || len(parts.outer) > 0 {
		return nil
	}
	build.Conditions = parts.own
	if isMerged {
		build.Order = []plan.SortKey{{Column: parts.keys[0]}}
	} else if node.Join != plan.Left {
		build.DistinctKeys = parts.keys
	}
	for _, pair := range listEqualityPairs(parts.equalities[0]) {
		if probe, ok := pair[1].(*expr.Column); ok && !node.outputs.Has(probe.Slot) {
			choice.hashKeys = []hashKey{{build: pair[0], probe: probe}}
		}
	}
	if inputs, _ := (&logical.Relation{Query: build}).GetSlots(); !inputs.IsEmpty() || build.IsVolatile() || choice.hashKeys == nil {
		return nil
	}
	var err error
	choice.child, err = g.planQuery(build, usage{executionCount: 1})
	if err != nil || choice.child.sort != nil {
		return nil
	}
	if g.isInPage() && !hasLongList && (choice.child.rowCount > maxPageExclusionCount || choice.child.findFullScan() != nil) {
		return nil
	}
	choice.once = choice.child.once + choice.child.total + choice.child.rowCount*rowCost
	choice.rowCount = choice.child.rowCount * g.estimateSelectivity(parts.equalities, node.outputs)
	choice.matchCount, choice.total = choice.rowCount, (1+choice.rowCount)*rowCost
	if !isMerged {
		choice.addHashTableCost()
		// Lookups stop at the first match, and so are often cheaper than estimated.
		choice.once *= 2
	}
	choice.ordering.isUnique = hasAtMostOneRow(&logical.Query{Relations: build.Relations, Definitions: build.Definitions, Conditions: conditions})
	g.applyJoinKind(choice)
	return choice
}

// canMerge reports whether the rows of state ascend in the key of a merge join.
func (g *joinGraph) canMerge(state *joinState, choice *joinChoice) bool {
	_, presortedCount := g.matchOrder(state.ordering, []plan.SortKey{{Column: logical.ConvertColumn(choice.hashKeys[0].probe.(*expr.Column))}})
	return presortedCount == 1
}

// chooseMergedUnion returns a variant of choice, whose subquery is union, that merges branches which each have order, or nil.
func (g *joinGraph) chooseMergedUnion(choice *joinChoice, union *logical.Query, usage usage) *joinChoice {
	if len(union.DistinctKeys) > 0 || union.IsVolatile() {
		return nil
	}
	merged := &joinChoice{node: choice.node, filters: choice.filters, ordering: newSortedOrdering(union.Order), mergeKeys: union.Order}
	for _, query := range union.ListOrderedBranches(g.slots) {
		branch, err := g.planQuery(query, usage)
		if err != nil {
			return nil
		}
		merged.branches = append(merged.branches, branch)
		merged.estimate = merged.add(branch.estimate)
		merged.startup += branch.startup + roundTripCost
		merged.total += roundTripCost
	}
	if !slices.ContainsFunc(merged.branches, func(branch *queryPlan) bool { return branch.describeDriver().orderLevel > 1 }) {
		return nil
	}
	g.applyJoinKind(merged)
	return merged
}

func (p *pipeline) emitMergedUnion(choice *joinChoice) {
	step := &plan.MergeUnion{Keys: choice.mergeKeys}
	for _, query := range choice.branches {
		branch := p.newBranch(query)
		branch.emitQuery(query)
		step.Branches = append(step.Branches, branch.finish())
	}
	p.steps = append(p.steps, step)
}

// findMergeSlot returns the slot of a large table in which provided ascends and which a join compares, or -1.
func (g *joinGraph) findMergeSlot(provided ordering) int {
	if len(provided.keys) == 0 || provided.keys[0].descending || g.usage.isRepeated || g.isInPage() {
		return -1
	}
	slot := provided.keys[0].slot
	isLarge, isJoined := false, g.classOf[slot] != nil
	for _, node := range g.nodes {
		isLarge = isLarge || node.outputs.Has(slot) && node.Table != nil && isKnownLarge(node.Table)
		isJoined = isJoined || node.inputs.Has(slot)
	}
	if !isLarge || !isJoined {
		return -1
	}
	return slot
}
