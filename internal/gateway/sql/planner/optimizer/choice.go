package optimizer

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/window"
)

// joinChoice is one way to join a node. Its estimate and ordering are for one input row.
type joinChoice struct {
	node *joinNode
	estimate
	ordering ordering
	// path is set for a table, and child for a subquery. Both are nil for VALUES and functions.
	path  *accessPath
	child *queryPlan
	// isHashed makes child the build side of a hash join on hashKeys.
	isHashed bool
	hashKeys []hashKey
	// isMerged makes that a merge join.
	isMerged bool
	// isLongList reports that a function, VALUES or a shared query gives the same many rows for each input row,
	// or drives a subquery that is read to its end.
	isLongList bool
	// branches, if set, are those of a union, which are merged by mergeKeys.
	branches  []*queryPlan
	mergeKeys []plan.SortKey
	// filters are the conditions that path or child leaves to a Filter step.
	filters []expr.Expr
	// generator, if set, replaces that of a set-returning function.
	generator plan.Generator
	// matchLimit, if set, is the number of matches of each input row that can reach the result.
	matchLimit expr.Expr
}

// hashKey is an equality between an expression over the hashed relation and one over the input row.
type hashKey struct{ build, probe expr.Expr }

// choiceKey has all that the choices of a node depend on.
type choiceKey struct {
	joined  relationSet
	isFirst bool
	// magnitude is the rounded logarithm of the number of input rows.
	magnitude int
}

// listChoices returns the ways to join node to the nodes of joined, for inputCount input rows.
func (g *joinGraph) listChoices(node *joinNode, joined relationSet, inputCount float64) ([]*joinChoice, error) {
	key := choiceKey{joined: joined & node.neighbors, isFirst: joined == 0}
	if node.Query != nil {
		key.magnitude = int(math.Round(math.Log10(max(inputCount, 1))))
		inputCount = math.Pow10(key.magnitude)
	}
	if choices, ok := node.choices[key]; ok {
		return choices, nil
	}
	g.effort++
	conditions, isRepeated := g.listConditions(node, joined), g.usage.isRepeated || !key.isFirst
	var choices []*joinChoice
	switch {
	case node.Table != nil:
		facts := g.collectTableFacts(node, conditions, g.listImpliedConditions(node, joined))
		if !key.isFirst {
			facts.singleRowNodes = g.findSingleRowNodes()
		}
		choices = g.listAccessChoices(facts)
	case node.Query != nil:
		drivesPage := key.isFirst && g.isPage() && node.Join == plan.Inner
		nodeUsage := usage{executionCount: inputCount, isRepeated: isRepeated, drivesPage: drivesPage, isInPage: g.isInPage()}
		if node.IsDriver && node.Query.IsGrouped {
			nodeUsage.drivesPage, nodeUsage.isInPage = false, g.usage.isInPage
		}
		choice, err := g.chooseSubqueryPlan(node, slices.Concat(conditions, g.listImpliedFilters(node, joined)), nodeUsage)
		if err != nil {
			return nil, err
		}
		choices = []*joinChoice{choice}
		if ordered := g.chooseOrderedPlan(choice); ordered != nil {
			choices = append(choices, ordered)
		}
	case node.Shared != nil:
		choice, err := g.chooseSharedScan(node, conditions)
		if err != nil {
			return nil, err
		}
		choices = []*joinChoice{choice}
	default:
		choices = []*joinChoice{g.chooseGeneratedRows(node, conditions)}
	}
	rereadsSettings := key.isFirst && g.usage.rereadsSettings && node.Query != nil && !node.Query.IsCommonTable &&
		!node.IsVolatile() && node.ContainsExpression(expr.ReadsSetting)
	if isRepeated && !rereadsSettings && g.canHash(node, choices) {
		choice, err := g.chooseHashJoin(node, slices.Concat(conditions, g.listImpliedFilters(node, 0)))
		if err != nil {
			return nil, err
		}
		if node.IsVolatile() || node.Query != nil && node.Query.IsScalarAggregate() {
			// Running it for each input row would give each its own values, or only repeat its work.
			choices = nil
		}
		if node.readsStoredRows() && len(choice.hashKeys) > 0 {
			// The estimates of both sides can be far too low.
			choices = nil
		}
		if node.Table != nil && hasStatistics(node.Table) && !isKnownLarge(node.Table) {
			// However few input rows are expected, a scan for each is not worth the risk.
			choices = slices.DeleteFunc(choices, func(other *joinChoice) bool { return other.isFullScan && len(choice.hashKeys) > 0 })
		}
		choices = append(choices, choice)
	}
	// The estimate of a semi-join expects an early match, but each row without one takes a pass over the whole list.
	repeatsLongList := node.Join != plan.Inner && !slices.ContainsFunc(choices, func(choice *joinChoice) bool { return !choice.readsLongList() })
	for _, isMerged := range []bool{true, false} {
		switch choice := g.chooseSingleRead(node, conditions, isMerged, repeatsLongList && !isMerged); {
		case choice != nil && repeatsLongList:
			choices = []*joinChoice{choice}
		case choice != nil:
			choices = append(choices, choice)
		}
	}
	if node.choices == nil {
		node.choices = map[choiceKey][]*joinChoice{}
	}
	node.choices[key] = choices
	return choices, nil
}

func (c *joinChoice) readsLongList() bool {
	if c.node.Query == nil || c.isHashed {
		return c.isLongList && c.generator == nil
	}
	return c.child != nil && c.child.hasChoice((*joinChoice).readsLongList)
}

// EstimatedGenerator is a plan.Generator of the stored rows of another plan, whose number is only an estimate.
type EstimatedGenerator interface{ GetRowEstimate() float64 }

func (n *joinNode) readsStoredRows() (isStored bool) {
	if n.Generate != nil {
		_, isStored = n.Generate.Generator.(EstimatedGenerator)
	}
	return isStored
}

func (g *joinGraph) chooseGeneratedRows(node *joinNode, conditions []expr.Expr) *joinChoice {
	choice := &joinChoice{node: node, filters: conditions}
	choice.rowCount = defaultGeneratedRowCount
	g.generatedSlots.AddAll(node.outputs)
	if len(node.Arguments) > 0 && node.Arguments[0].Type().IsArray {
		choice.rowCount = g.estimateLength(node.Arguments[0])
	}
	if node.Generate != nil {
		switch generator := node.Generate.Generator.(type) {
		case *pgcatalog.Scan:
			choice.rowCount = generator.EstimateRowCount(conditions)
		case EstimatedGenerator:
			g.hasSeries, choice.rowCount = true, generator.GetRowEstimate()
			for _, slot := range node.Generate.Slots {
				g.storedRowCounts[slot] = choice.rowCount
			}
		case *window.Scan:
			choice.ordering = newSortedOrdering(generator.OutputOrder)
		case *setfunction.Group:
			choice.generator = g.restrictSeries(generator, conditions)
			if length := requireBuilt(generator.NewSeriesLength()); length != nil {
				g.hasSeries = true
				choice.rowCount = g.classify(probeCount, length).getCount(defaultGeneratedRowCount)
			}
		}
	}
	if node.Values != nil {
		choice.rowCount = float64(len(node.Values.Rows))
		choice.ordering.isUnique = len(node.Values.Rows) == 1
	}
	choice.total, choice.isLongList = choice.rowCount*rowCost, node.inputs.IsEmpty() && choice.rowCount > maxSmallRowCount || node.readsStoredRows()
	choice.rowCount = max(choice.rowCount*g.estimateSelectivity(conditions, node.outputs), 1)
	return choice
}

// restrictSeries returns a generator of only the value that a condition takes from an enclosing query, or nil. The estimate
// of a subquery expects an early match, but a value without one would take a pass over the whole series.
func (g *joinGraph) restrictSeries(group *setfunction.Group, conditions []expr.Expr) plan.Generator {
	if slices.ContainsFunc(conditions, func(condition expr.Expr) bool { return g.getExpressionDependencies(condition)&afterJoins != 0 }) {
		return nil
	}
	for _, condition := range conditions {
		comparison, isComparison := condition.(*expr.Comparison)
		if !isComparison || comparison.Operator != expr.Equal {
			continue
		}
		for _, pair := range [][2]expr.Expr{{comparison.Left, comparison.Right}, {comparison.Right, comparison.Left}} {
			if column, isColumn := pair[0].(*expr.Column); isColumn && expr.HasColumn(pair[1]) && g.readsOnlyOuterSlots(pair[1]) {
				if restricted := group.WithEqualityFilter(column.Slot, pair[1]); restricted != nil {
					return restricted
				}
			}
		}
	}
	return nil
}

func (g *joinGraph) readsOnlyOuterSlots(expression expr.Expr) bool {
	for slot := range logical.GetInputSlots(expression).All() {
		if _, isOwn := g.dependencies[slot]; isOwn || g.getSlotDependencies(slot) != 0 {
			return false
		}
	}
	return true
}

// chooseSubqueryPlan plans the subquery of node to run for each input row.
func (g *joinGraph) chooseSubqueryPlan(node *joinNode, conditions []expr.Expr, usage usage) (*joinChoice, error) {
	query, filters := node.Query, conditions
	if node.UnionOutputs != nil {
		usage.executionCount, usage.isRepeated = g.usage.executionCount, g.usage.isRepeated
	}
	if node.Join == plan.Inner {
		query, filters = g.pushConditions(node, conditions)
	}
	isSubquery := node.Join == plan.Inner || isExpressionSubquery(node.Relation)
	usage.rereadsSettings = g.variesSetting && isSubquery && !node.inputs.IsEmpty() ||
		g.usage.rereadsSettings && usage.isRepeated && !node.Query.IsCommonTable
	usage.needsOneRow = node.Join == plan.Semi || node.Join == plan.Anti || node.Join == plan.First
	child, err := g.planQuery(query, usage)
	if err != nil {
		return nil, err
	}
	return g.newSubqueryChoice(node, child, filters), nil
}

// chooseOrderedPlan returns a variant of the subquery of choice that gives its rows in the order of the
// query, if an index has that order, and otherwise nil.
func (g *joinGraph) chooseOrderedPlan(choice *joinChoice) *joinChoice {
	node, usage := choice.node, choice.child.graph.usage
	query := *choice.child.original
	if g.isSearchMinimal() || choice.ordering.isSingleRow() || query.HasLimit() || len(query.Order) > 0 || query.IsDistinctOn || node.IsDriver && query.IsGrouped {
		return nil
	}
	for _, key := range g.query.Order {
		if column := g.findEquivalent(key.Slot, node); column != nil {
			key.Column = logical.ConvertColumn(column)
		}
		if node.outputs.Has(key.Slot) {
			query.Order = append(query.Order, key)
		} else if len(query.Order) > 0 {
			break
		}
	}
	if len(query.Order) == 0 {
		return nil
	}
	usage.orderedDemand, usage.drivesPage = min(g.demand, defaultLimit), false
	if query.UnionColumns != nil && node.Join == plan.Inner {
		return g.chooseMergedUnion(choice, &query, usage)
	}
	child, err := g.planQuery(&query, usage)
	if err != nil || child.describeDriver().orderLevel < 2 {
		return nil
	}
	return g.newSubqueryChoice(node, child, choice.filters)
}

func (g *joinGraph) newSubqueryChoice(node *joinNode, child *queryPlan, filters []expr.Expr) *joinChoice {
	choice := &joinChoice{node: node, child: child, estimate: child.estimate, ordering: child.restrictOrdering(node.outputs), filters: filters}
	if node.Join == plan.Inner && child.graph.usage.isRepeated && !child.original.IsScalarAggregate() {
		choice.rowCount = min(choice.rowCount, choice.matchCount)
	}
	if driver := child.joins.driver; driver != nil && (node.Join == plan.Inner || node.Join == plan.Left) && !child.original.HasLimit() {
		choice.isLongList = driver.isLongList
	}
	g.applyJoinKind(choice)
	return choice
}

// applyJoinKind turns the estimate of the matches of choice into that of its rows after the join and the filters.
func (g *joinGraph) applyJoinKind(choice *joinChoice) {
	node := choice.node
	switch node.Join {
	case plan.Left:
		choice.rowCount = max(choice.rowCount, 1)
	case plan.Semi:
		choice.rowCount, choice.ordering = min(choice.matchCount, defaultSelectivity), singleRow
	case plan.Anti:
		choice.rowCount, choice.ordering = defaultSelectivity, singleRow
	}
	choice.rowCount = max(choice.rowCount*g.estimateSelectivity(choice.filters, node.outputs), min(choice.rowCount, 1)*minMatchCount)
}

// pushConditions returns a copy of the subquery of node with those conditions that commute with its
// clauses, and the other conditions.
func (g *joinGraph) pushConditions(node *joinNode, conditions []expr.Expr) (*logical.Query, []expr.Expr) {
	query := *node.Query
	if query.Limit != nil || query.Offset != nil || query.IsScalarAggregate() {
		return node.Query, conditions
	}
	isVolatile := query.IsVolatile()
	isAmong := func(keys []plan.Column, slot int) bool {
		return len(keys) == 0 || slices.ContainsFunc(keys, func(key plan.Column) bool { return key.Slot == slot })
	}
	query.Conditions = slices.Clone(query.Conditions)
	var remaining []expr.Expr
	for _, condition := range conditions {
		canPush := g.getExpressionDependencies(condition)&afterJoins == 0 && (!query.IsMaterialized || !canFailInside(&query, condition)) &&
			(!isVolatile || canPrecedeVolatileSlots(condition, node))
		for slot := range logical.GetInputSlots(condition).All() {
			if g.dependencies[slot]&node.bit != 0 {
				canPush = canPush && node.outputs.Has(slot) && isAmong(query.GroupKeys, slot) && isAmong(query.DistinctKeys, slot) &&
					(len(query.GroupKeys)+len(query.DistinctKeys) == 0 || treatsEqualValuesAlike(condition, slot))
			}
		}
		switch {
		case !canPush:
			remaining = append(remaining, condition)
		case query.UnionColumns != nil:
			query.Relations = query.PushIntoBranches(condition)
		default:
			query.Conditions = append(query.Conditions, condition)
		}
	}
	if len(remaining) == len(conditions) {
		return node.Query, conditions
	}
	return &query, remaining
}

// treatsEqualValuesAlike reports whether condition has one result for all values of slot that are equal, such as 1.0 and 1.00.
func treatsEqualValuesAlike(condition expr.Expr, slot int) bool {
	if column, isColumn := condition.(*expr.Column); isColumn {
		return column.Slot != slot || logical.AreEqualValuesIdentical(column.Type())
	}
	isComparison := false
	switch condition.(type) {
	case *expr.Comparison, *expr.RowComparison, *expr.Quantified, *expr.NullTest:
		isComparison = true
	}
	return !slices.ContainsFunc(condition.Operands(), func(operand expr.Expr) bool {
		_, isColumn := operand.(*expr.Column)
		return operand != nil && (!isComparison || !isColumn) && !treatsEqualValuesAlike(operand, slot)
	})
}

// canFailInside reports whether condition, or a slot of query that it reads, can fail for a row that query drops.
func canFailInside(query *logical.Query, condition expr.Expr) bool {
	slots := logical.GetInputSlots(condition)
	return expr.CanFail(condition) || query.ContainsQuery(func(nested *logical.Query) bool {
		return slices.ContainsFunc(nested.Definitions, func(d logical.Definition) bool { return slots.Has(d.Slot) && canFailInside(query, d.Value) })
	})
}

// isExport reports whether the query returns all rows of a join in an order.
func (g *joinGraph) isExport() bool {
	return len(g.nodes) > 1 && len(g.query.Order) > 0 && !g.query.IsGrouped && !g.isPage()
}

// canHash reports whether node may be read once into a hash table, as an alternative to choices.
func (g *joinGraph) canHash(node *joinNode, choices []*joinChoice) bool {
	if node.Join != plan.Inner || !node.inputs.IsEmpty() && node.Scope == nil || node.startsEachExecution || node.IsEndless() {
		return false
	}
	// A page must not read a whole table on the word of statistics that may be out of date.
	// An export must not write a whole table to the temporary file before its first row.
	if node.Table == nil || hasStatistics(node.Table) && !g.isInPage() && (!g.isExport() || estimateRowCount(node.Table) <= maxHashedRowCount) {
		return true
	}
	return !slices.ContainsFunc(choices, func(choice *joinChoice) bool { return len(choice.path.spans.GetInputSlots()) > 0 })
}

func (g *joinGraph) chooseHashJoin(node *joinNode, conditions []expr.Expr) (*joinChoice, error) {
	isLocal := func(expression expr.Expr) bool {
		slots := logical.GetInputSlots(expression)
		slots.RemoveAll(node.outputs)
		return slots.IsEmpty() && !logical.IsVolatile(expression) && (!g.usage.rereadsSettings || !expr.MayDependOnSetting(expression))
	}
	choice := &joinChoice{node: node, isHashed: true}
	build := &logical.Query{Relations: []*logical.Relation{node.Relation}}
	var keyConditions []expr.Expr
	for _, condition := range conditions {
		if isLocal(condition) || node.Scope != nil && isConstantInScope(node, condition) {
			build.Conditions = append(build.Conditions, condition)
		} else if key, ok := g.matchHashKey(node, condition, isLocal); ok {
			choice.hashKeys, keyConditions = append(choice.hashKeys, key), append(keyConditions, condition)
		} else {
			choice.filters = append(choice.filters, condition)
		}
	}
	buildUsage := usage{executionCount: 1}
	if node.Scope != nil && !isUncorrelated(build) {
		source := *node.Relation
		source.IsRepeated, source.Scope = true, nil
		build.Relations[0], buildUsage.isRepeated = &source, true
	}
	child, err := g.planQuery(build, buildUsage)
	if err != nil {
		return nil, err
	}
	choice.child = child
	matchCount := max(child.rowCount*g.estimateSelectivity(keyConditions, node.outputs), g.getMinMatchCount())
	choice.once = child.once + child.total
	choice.total = (1 + matchCount) * rowCost
	choice.addHashTableCost()
	choice.rowCount = max(matchCount*g.estimateSelectivity(choice.filters, node.outputs), g.getMinMatchCount())
	var unknown logical.SlotSet
	node.CollectSlots(new(logical.SlotSet), &unknown)
	choice.ordering.isUnique = isDetermined(node.Relation, slices.Concat(keyConditions, build.Conditions), unknown)
	if choice.ordering.isUnique {
		choice.rowCount = min(choice.rowCount, 1)
	}
	return choice, nil
}

func (g *joinGraph) matchHashKey(node *joinNode, condition expr.Expr, isLocal func(expr.Expr) bool) (hashKey, bool) {
	comparison, ok := condition.(*expr.Comparison)
	if !ok || comparison.Operator != expr.Equal {
		return hashKey{}, false
	}
	operands := []expr.Expr{comparison.Left, comparison.Right}
	if !isLocal(operands[0]) {
		slices.Reverse(operands)
	}
	if !isLocal(operands[0]) || g.getExpressionDependencies(operands[1])&(node.bit|afterJoins) != 0 {
		return hashKey{}, false
	}
	// Conversion to the common type is how the comparison works, except between real and double
	// precision or times of different types, which stay filters.
	left, right := operands[0].Type(), operands[1].Type()
	if !haveSameEquality(left, right) && (!left.IsNumber() || !right.IsNumber() || left.IsFloat() || right.IsFloat()) {
		return hashKey{}, false
	}
	if left != right {
		var err error
		operands, err = expr.UnifyTypes("JOIN", operands)
		if err != nil {
			return hashKey{}, false
		}
	}
	return hashKey{build: operands[0], probe: operands[1]}, true
}
