package planner

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// bindAggregate adds a call to the innermost level whose columns it reads, unless that level has an equal
// one, and returns its slot.
func (b *binder) bindAggregate(s *scope, node *pg.FuncCall, name string) (expr.Expr, error) {
	switch {
	case node.AggDistinct && len(node.Args) > 0 && s.findWholeRow(node.Args[0]) != nil:
		return nil, newUnsupportedError(node.Location, "DISTINCT with a whole-row reference")
	case len(node.Args) == 0 && !node.AggStar && name == "count":
		return nil, newError(node.Location, pgerrcode.WrongObjectType, "count(*) must be used to call a parameterless aggregate function")
	}
	// The subqueries of the arguments move with the call.
	inner := s.withBlock(&logical.Query{})
	inner.buildGuard = nil
	if node.AggDistinct && len(node.AggOrder) > 0 {
		// The keys of ORDER BY are compared with the arguments.
		inner.keepsLiterals = true
		b.beginRecordingQualifiers()
	} else if len(node.AggOrder) > 0 && containsNode(isVolatileCall, node.Args...) {
		b.beginRecordingQualifiers()
	}
	argumentScope, bindFilter := b.guardByCondition(inner.withClause(aggregateClause), node.AggFilter, "FILTER")
	arguments, err := b.bindArguments(argumentScope, name, node.Args)
	if err == nil {
		err = b.shareComparedArguments(argumentScope, node, arguments)
	}
	if err != nil {
		return nil, err
	}
	if node.AggDistinct {
		if err := arguments[0].Type().CheckKeyType(); err != nil {
			return nil, err
		}
	}
	call := plan.AggregateCall{Distinct: node.AggDistinct}
	call.Function, err = expr.NewAggregate(name, arguments)
	if err != nil {
		return nil, err
	}
	if err := b.bindAggregateOrder(argumentScope, node, arguments, &call); err != nil {
		return nil, err
	}
	call.Filter, err = bindFilter()
	if err != nil {
		return nil, err
	}
	inputs := logical.GetInputSlots(call.Function.Argument, call.Filter)
	inner.block.CollectSlots(&inputs, new(logical.SlotSet))
	s = s.findAggregateScope(inputs)
	switch {
	case s.clause == aggregateClause || slices.ContainsFunc(s.query.Aggregates, func(other plan.AggregateCall) bool { return inputs.Has(other.Slot) }):
		return nil, newError(node.Location, pgerrcode.GroupingError, "aggregate function calls cannot be nested")
	case s.clause == setFunctionClause:
		return nil, newUnsupportedError(node.Location, "an aggregate function in the "+s.clause)
	case s.clause != "":
		return nil, newError(node.Location, pgerrcode.GroupingError, "aggregate functions are not allowed in %s", s.clause)
	}
	s.query.IsGrouped = true
	s.block.Relations = append(s.block.Relations, inner.block.Relations...)
	s.block.Definitions = append(s.block.Definitions, inner.block.Definitions...)
	for _, other := range s.query.Aggregates {
		if areEqualCalls(call, other) {
			return expr.NewColumn(other.Slot, b.slots.Names[other.Slot], other.Function.Type()), nil
		}
	}
	column := b.slots.Add(call.Function.String(), call.Function.Type())
	call.Slot = column.Slot
	s.query.Aggregates = append(s.query.Aggregates, call)
	s.ownSlots.Add(call.Slot)
	return column, nil
}

// bindOrderedSetAggregate binds a percentile or a mode as a function of the group's distribution, which they can share.
func (b *binder) bindOrderedSetAggregate(s *scope, node *pg.FuncCall, name string) (expr.Expr, error) {
	switch {
	case !expr.IsOrderedSetAggregate(name) || node.Over != nil:
		return nil, newUnsupportedError(node.Location, "WITHIN GROUP for "+name+", or with OVER,")
	case !node.AggWithinGroup || len(node.AggOrder) != 1:
		return nil, newError(node.Location, pgerrcode.WrongObjectType, "WITHIN GROUP with one key is required for ordered-set aggregate %s", name)
	}
	key := node.AggOrder[0].GetSortBy()
	isDescending, _, directionError := getSortDirection(key)
	arguments, argumentError := b.bindExpressions(s, node.Args)
	call := &pg.FuncCall{Args: []*pg.Node{key.Node}, AggFilter: node.AggFilter, Location: node.Location}
	distribution, err := b.bindAggregate(s, call, expr.DistributionName)
	if err := cmp.Or(directionError, argumentError, err); err != nil {
		return nil, err
	}
	return expr.NewOrderedSetCall(name, distribution, arguments, isDescending)
}

// shareComparedArguments gives a slot to each volatile argument that DISTINCT or ORDER BY reads again.
func (b *binder) shareComparedArguments(s *scope, node *pg.FuncCall, arguments []expr.Expr) (err error) {
	for i := 0; i < len(arguments) && len(arguments) == len(node.Args) && err == nil; i++ {
		if node.AggDistinct || slices.ContainsFunc(node.AggOrder, func(key *pg.Node) bool { return areEqualWithoutQualifiers(node.Args[i], key.GetSortBy().Node) }) {
			err = b.shareVolatileValue(s, &arguments[i])
		}
	}
	return err
}

// bindAggregateOrder applies ORDER BY, and the order that DISTINCT implies, where it shows in the result.
func (b *binder) bindAggregateOrder(s *scope, node *pg.FuncCall, arguments []expr.Expr, call *plan.AggregateCall) error {
	// The collation of a key is not that of the result.
	defer func(previous collation) { b.operandCollation = previous }(b.operandCollation)
	var keys []expr.OrderKey
	for _, element := range node.AggOrder {
		item := element.GetSortBy()
		isDescending, nullsFirst, err := getSortDirection(item)
		if err != nil {
			return err
		}
		value, err := b.bindAggregateKey(s, node, arguments, item.Node)
		if err == nil && value.Type() == types.Unknown {
			value, err = expr.NewCast(value, types.Text, expr.Implicit)
		}
		if err != nil {
			return err
		}
		keys = append(keys, expr.OrderKey{Value: value, Descending: isDescending, NullsFirst: nullsFirst})
	}
	if len(keys) == 0 && !call.Distinct {
		return nil
	}
	ordered, err := call.Function.WithOrder(keys, call.Distinct)
	if err == nil && call.Function.DependsOnOrder() {
		call.Function = ordered
	}
	return err
}

// bindAggregateKey binds a key of ORDER BY. One that repeats an argument with a volatile call, or under DISTINCT with a subquery, is that argument.
func (b *binder) bindAggregateKey(s *scope, node *pg.FuncCall, arguments []expr.Expr, key *pg.Node) (expr.Expr, error) {
	index := slices.IndexFunc(node.Args, func(argument *pg.Node) bool { return b.qualifiers.areEqual(argument, key) })
	if index < 0 {
		index = slices.IndexFunc(node.Args, func(argument *pg.Node) bool { return areEqualWithoutQualifiers(argument, key) })
	}
	isBoundOnce := func(part *pg.Node) bool { return isVolatileCall(part) || node.AggDistinct && part.GetSubLink() != nil }
	if index < 0 || len(arguments) != len(node.Args) || !containsNode(isBoundOnce, key) {
		return b.bindExpression(s, key)
	}
	value, err := b.bindUnlessRepeated(s, key, node.Args[index])
	return cmp.Or(value, arguments[index]), err
}

// findAggregateScope returns the innermost scope that owns one of slots, or s.
func (s *scope) findAggregateScope(slots logical.SlotSet) *scope {
	for outer := s; outer != nil; outer = outer.parent {
		if slots.Intersects(outer.ownSlots) {
			return outer
		}
	}
	return s
}

func areEqualCalls(left, right plan.AggregateCall) bool {
	areEqual := func(left, right expr.Expr) bool {
		return left == nil && right == nil || left != nil && right != nil && expr.AreEqual(left, right) && !logical.IsVolatile(left)
	}
	return left.Distinct == right.Distinct && areEqual(left.Function.Argument, right.Function.Argument) && areEqual(left.Filter, right.Filter) &&
		left.Function.String() == right.Function.String()
}

// groupChecker verifies that the expressions after an aggregation have one value per group. They
// need no rewriting, because the executor evaluates them on the group's first row.
type groupChecker struct {
	*binder
	level *level
	keys  []expr.Expr
	// dependentSlots collects the columns that only a primary key determines.
	dependentSlots *logical.SlotSet
}

func (b *binder) checkGrouping(result *boundSelect, node *pg.SelectStmt) error {
	query := result.query
	if !query.IsGrouped {
		return nil
	}
	checker := groupChecker{binder: b, level: result.level, dependentSlots: new(logical.SlotSet)}
	for _, key := range query.GroupKeys {
		checker.keys = append(checker.keys, result.expandMergedColumns(result.expandSlot(expr.NewColumn(key.Slot, "", key.Type))))
	}
	var values []expr.Expr
	for _, item := range result.targets {
		values = append(values, item.value)
	}
	for _, column := range result.keyColumns {
		values = append(values, column)
	}
	for _, call := range result.windowCalls {
		values = append(values, call.listInputs()...)
	}
	err := checker.checkExpressions(append(values, query.Having...))
	b.recorder.recordDependentKeys(result, node, *checker.dependentSlots)
	return err
}

func (c groupChecker) checkExpressions(values []expr.Expr) error {
	for _, value := range values {
		value = c.level.expandMergedColumns(value)
		if slices.ContainsFunc(c.keys, func(key expr.Expr) bool { return expr.AreEqual(key, value) }) {
			continue
		}
		err := c.checkExpressions(value.Operands())
		if column, ok := value.(*expr.Column); ok {
			err = c.checkColumn(column, `column "%s" must appear in the GROUP BY clause or be used in an aggregate function`)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c groupChecker) checkColumn(column *expr.Column, format string) error {
	query, slot := c.level.query, column.Slot
	if hasKey(query.GroupKeys, slot) || slices.ContainsFunc(query.Aggregates, func(call plan.AggregateCall) bool { return call.Slot == slot }) {
		return nil
	}
	if value := c.level.mergedValues[slot]; value != nil {
		return c.checkExpressions([]expr.Expr{value})
	}
	if c.level.ownSlots.Has(slot) {
		if c.isFunctionallyDependent(slot) {
			c.dependentSlots.Add(slot)
			return nil
		}
		location, ok := c.locations[column]
		if !ok {
			location = noLocation
		}
		return newError(location, pgerrcode.GroupingError, format, c.level.describeSlot(slot))
	}
	if value := c.level.expandSlot(column); value != expr.Expr(column) {
		return c.checkExpressions([]expr.Expr{value})
	}
	for _, relation := range query.Relations {
		inputs, outputs := relation.GetSlots()
		if !outputs.Has(slot) {
			continue
		}
		for input := range inputs.All() {
			if err := c.checkColumn(&expr.Column{Slot: input}, `subquery uses ungrouped column "%s" from outer query`); err != nil {
				return err
			}
		}
	}
	return nil
}

// isFunctionallyDependent reports whether slot is of a table in FROM whose primary key is grouped.
func (c groupChecker) isFunctionallyDependent(slot int) bool {
	key := c.findPrimaryKey(c.level, slot)
	return len(key) > 0 && !slices.ContainsFunc(key, func(column *expr.Column) bool { return !c.isInAllSets(column.Slot) })
}

func (c groupChecker) isInAllSets(slot int) bool {
	return hasKey(c.level.query.GroupKeys, slot) && !slices.ContainsFunc(c.level.groupingSets, func(set logical.SlotSet) bool { return !set.Has(slot) })
}

// describeSlot returns the qualified name under which the level's FROM clause has slot.
func (l *level) describeSlot(slot int) string {
	for _, item := range l.allSources {
		for _, target := range item.columns {
			if column, ok := target.value.(*expr.Column); ok && column.Slot == slot {
				return item.name + "." + target.name
			}
		}
	}
	return anonymousColumnName
}
