package planner

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxGroupingSetCount is PostgreSQL's limit.
const maxGroupingSetCount = 4096

// groupingCall is GROUPING(arguments).
type groupingCall struct {
	result    *expr.Column
	arguments []expr.Expr
	location  int32
}

func (b *binder) bindGroupingCall(s *scope, node *pg.GroupingFunc) (expr.Expr, error) {
	const maxArgumentCount = 31
	switch {
	case s.clause == setFunctionClause:
		return nil, newUnsupportedError(node.Location, "GROUPING in the "+s.clause)
	case s.clause != "":
		return nil, newError(node.Location, pgerrcode.GroupingError, "grouping operations are not allowed in %s", s.clause)
	case len(node.Args) > maxArgumentCount:
		return nil, newError(node.Location, pgerrcode.TooManyArguments, "GROUPING must have fewer than %d arguments", maxArgumentCount+1)
	}
	arguments, err := b.bindExpressions(s, node.Args)
	if err == nil && s.findAggregateScope(logical.GetInputSlots(arguments...)).level != s.level {
		return nil, newUnsupportedError(node.Location, "GROUPING of the columns of an outer query")
	}
	for _, earlier := range s.groupingCalls {
		if err == nil && slices.EqualFunc(earlier.arguments, arguments, expr.AreEqual) {
			return earlier.result, nil
		}
	}
	call := groupingCall{result: b.slots.Add("grouping", types.Int4), arguments: arguments, location: getLocation(node.Args[0])}
	s.groupingCalls = append(s.groupingCalls, call)
	return call.result, err
}

// bindGroupingElements adds the keys of nodes to the query, and returns the product of their sets.
func (k *keyBinder) bindGroupingElements(nodes []*pg.Node) ([]logical.SlotSet, error) {
	sets := []logical.SlotSet{nil}
	for _, node := range nodes {
		factor, err := k.bindGroupingElement(node)
		if err == nil {
			sets, err = multiplySets(sets, factor)
		}
		if err != nil {
			return nil, err
		}
	}
	return sets, nil
}

func multiplySets(left, right []logical.SlotSet) (product []logical.SlotSet, err error) {
	if len(left)*len(right) > maxGroupingSetCount {
		return nil, sqlerror.Newf(pgerrcode.StatementTooComplex, "too many grouping sets present (maximum %d)", maxGroupingSetCount)
	}
	for _, first := range left {
		for _, second := range right {
			union := slices.Clone(first)
			union.AddAll(second)
			product = append(product, union)
		}
	}
	return product, nil
}

func (k *keyBinder) bindGroupingElement(node *pg.Node) ([]logical.SlotSet, error) {
	if row := node.GetRowExpr(); row != nil && row.RowFormat == pg.CoercionForm_COERCE_IMPLICIT_CAST {
		return k.bindGroupingElements(row.Args)
	}
	set := node.GetGroupingSet()
	if set == nil {
		column, err := k.bindGroupKey(node)
		if err != nil {
			return nil, err
		}
		return []logical.SlotSet{logical.GetInputSlots(column)}, nil
	}
	sets := []logical.SlotSet{nil}
	if set.Kind == pg.GroupingSetKind_GROUPING_SET_SETS {
		sets = nil
	}
	for _, element := range set.Content {
		added, err := k.bindGroupingElement(element)
		switch {
		case err != nil:
		case set.Kind == pg.GroupingSetKind_GROUPING_SET_ROLLUP:
			added, err = multiplySets(sets[len(sets)-1:], added)
		case set.Kind == pg.GroupingSetKind_GROUPING_SET_CUBE:
			added, err = multiplySets(sets, added)
		}
		if err == nil {
			sets, err = multiplySets(append(sets, added...), []logical.SlotSet{nil})
		}
		if err != nil {
			return nil, err
		}
	}
	return sets, nil
}

// separateSlots copies each of columns that has the slot of an earlier one, if grouping sets may set only one of them to NULL.
func (b *binder) separateSlots(s *scope, columns []target) {
	var seen logical.SlotSet
	for i, item := range columns {
		column, isColumn := item.value.(*expr.Column)
		if !isColumn || !s.hasGroupingSets {
			continue
		}
		if seen.Has(column.Slot) {
			copied := b.slots.Define(s.block, item.name, column)
			b.inheritCollation(copied, column)
			columns[i].value = copied
		}
		seen.Add(column.Slot)
	}
}

// groupingExpansion joins the input of a grouping with one row per set. It groups by the number of the set, and by
// copies of the keys that are NULL outside the set. So the input is read once, and the stores can still combine its rows.
type groupingExpansion struct {
	*binder
	result *boundSelect
	sets   *plan.Values
	// writtenKeys are the expressions of the group keys, keys those with their USING columns expanded, and copies their replacements.
	writtenKeys, keys []expr.Expr
	copies            []*expr.Column
	// copyOfSlot has the copy of each key by the key's own slot.
	copyOfSlot logical.Renaming
}

func (b *binder) expandGroupingSets(result *boundSelect) error {
	query := result.query
	if result.groupingSets == nil && result.groupingCalls == nil {
		return nil
	}
	if result.groupingSets == nil {
		result.groupingSets = make([]logical.SlotSet, 1)
		result.groupingSets[0].AddColumns(query.GroupKeys)
	}
	b.expressionCount += len(result.groupingSets) * (len(query.GroupKeys) + len(result.groupingCalls))
	if err := b.checkComplexity(); err != nil {
		return err
	}
	e := &groupingExpansion{binder: b, result: result, copyOfSlot: logical.Renaming{}, sets: &plan.Values{Rows: make([][]expr.Expr, len(result.groupingSets))}}
	if err := cmp.Or(e.copyKeys(), e.defineGroupingCalls(), e.keepEmptySets()); err != nil {
		return err
	}
	number := b.slots.Add("grouping set", types.Int4)
	e.addSetColumn(number, func(index int) expr.Expr { return expr.NewConstant(types.NewInt(int64(index)), types.Int4) })
	query.Relations = append(query.Relations, &logical.Relation{Values: e.sets})
	query.GroupKeys = appendKey(nil, number)
	for _, column := range e.copies {
		query.GroupKeys = appendKey(query.GroupKeys, column)
	}
	return e.replaceKeys()
}

func (e *groupingExpansion) addSetColumn(column *expr.Column, getValue func(setIndex int) expr.Expr) {
	e.sets.Slots = append(e.sets.Slots, column.Slot)
	for index, row := range e.sets.Rows {
		e.sets.Rows[index] = append(row, getValue(index))
	}
}

func (e *groupingExpansion) copyKeys() error {
	for _, key := range e.result.query.GroupKeys {
		column := expr.NewColumn(key.Slot, e.slots.Names[key.Slot], key.Type)
		isInSet := e.slots.Add("groups by "+column.Name, types.Bool)
		e.addSetColumn(isInSet, func(index int) expr.Expr { return expr.NewBoolean(e.result.groupingSets[index].Has(key.Slot)) })
		value, err := expr.NewCase(nil, []expr.Expr{isInSet}, []expr.Expr{column}, expr.NewConstant(types.Null, key.Type))
		if err != nil {
			return err
		}
		written := e.result.expandSlot(column)
		e.writtenKeys, e.keys = append(e.writtenKeys, written), append(e.keys, e.result.expandMergedColumns(written))
		copied := e.defineReplacement(column, value)
		e.copies, e.copyOfSlot[key.Slot] = append(e.copies, copied), copied.Slot
	}
	return nil
}

func (e *groupingExpansion) defineReplacement(original *expr.Column, value expr.Expr) *expr.Column {
	column := e.slots.Define(e.result.query, e.slots.Names[original.Slot], value)
	e.inheritCollation(column, original)
	return column
}

// findKey prefers the key that is written as value, since a USING column and the COALESCE of its sides can be two keys.
func (e *groupingExpansion) findKey(value expr.Expr) int {
	index := slices.IndexFunc(e.writtenKeys, func(key expr.Expr) bool { return expr.AreEqual(key, value) })
	if index >= 0 || len(e.result.mergedValues) == 0 {
		return index
	}
	value = e.result.expandMergedColumns(value)
	return slices.IndexFunc(e.keys, func(key expr.Expr) bool { return expr.AreEqual(key, value) })
}

func (e *groupingExpansion) defineGroupingCalls() error {
	for _, call := range e.result.groupingCalls {
		if slices.ContainsFunc(call.arguments, func(argument expr.Expr) bool { return e.findKey(argument) < 0 }) {
			return newError(call.location, pgerrcode.GroupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
		}
		e.addSetColumn(call.result, func(index int) expr.Expr {
			var mask int64
			for _, argument := range call.arguments {
				isAbsent := !e.result.groupingSets[index].Has(e.result.query.GroupKeys[e.findKey(argument)].Slot)
				mask = mask<<1 | types.NewBool(isAbsent).Int()
			}
			return expr.NewConstant(types.NewInt(mask), types.Int4)
		})
	}
	return nil
}

// keepEmptySets gives a set without keys its group even if there is no input, from a row that no aggregate counts.
// That also makes the sets follow the input in the join order, so that a volatile input runs once.
func (e *groupingExpansion) keepEmptySets() (err error) {
	query := e.result.query
	if !slices.ContainsFunc(e.result.groupingSets, logical.SlotSet.IsEmpty) && !query.IsVolatile() {
		return nil
	}
	sharedSlots, err := e.defineVolatileInputs()
	if err != nil {
		return err
	}
	input := detachJoins(query, sharedSlots)
	hasRow, isGrouped := e.slots.Define(input, "has input", expr.NewBoolean(true)), e.slots.Add("is grouped", types.Bool)
	query.Relations = append(query.Relations, &logical.Relation{Join: plan.Left, Query: input, IsCosted: true})
	query.Conditions = []expr.Expr{isGrouped}
	e.addSetColumn(isGrouped, func(index int) expr.Expr {
		if e.result.groupingSets[index].IsEmpty() {
			return expr.NewBoolean(true)
		}
		return hasRow
	})
	for i := 0; i < len(query.Aggregates) && err == nil; i++ {
		call := &query.Aggregates[i]
		call.Filter, err = expr.NewAnd(append([]expr.Expr{hasRow}, expr.SplitConjunction(call.Filter)...)...)
	}
	return err
}

// defineVolatileInputs returns, for a volatile query, the slots of the keys, filters and arguments. All sets must share them.
func (e *groupingExpansion) defineVolatileInputs() (slots logical.SlotSet, err error) {
	query := e.result.query
	if !query.IsVolatile() {
		return nil, nil
	}
	slots.AddColumns(query.GroupKeys)
	for i := range query.Aggregates {
		call := &query.Aggregates[i]
		if logical.IsVolatile(call.Filter) {
			call.Filter = e.slots.GetColumn(query, call.Filter)
		}
		if argument := call.Function.Argument; logical.IsVolatile(argument) {
			if call.Filter != nil {
				argument, err = expr.NewCase(nil, []expr.Expr{call.Filter}, []expr.Expr{argument}, expr.NewConstant(types.Null, argument.Type()))
				if err != nil {
					return nil, err
				}
			}
			call.Function.Argument = e.slots.GetColumn(query, argument)
		}
		slots.AddExpression(call.Function.Argument, call.Filter)
	}
	return slots, nil
}

// replaceKey returns the copy of the key that node is, the sides of a USING column over their copies, or nil.
func (e *groupingExpansion) replaceKey(node expr.Expr) expr.Expr {
	// As in PostgreSQL, a constant is a key only where GROUP BY refers to it.
	if index := e.findKey(node); index >= 0 && !isConstant(node) {
		return e.copies[index]
	}
	if column, isColumn := node.(*expr.Column); isColumn {
		return expr.Rewrite(e.result.mergedValues[column.Slot], e.replaceKey)
	}
	return nil
}

// replaceKeys makes the clauses after the grouping read the copies of the keys.
func (e *groupingExpansion) replaceKeys() error {
	result, query := e.result, e.result.query
	var read logical.SlotSet
	replaceInExpression := func(root expr.Expr) expr.Expr {
		root = expr.Rewrite(root, e.replaceKey)
		read.AddExpression(root)
		return root
	}
	renaming := maps.Clone(e.copyOfSlot)
	values := listValues(result.targets)
	for _, column := range result.keyColumns {
		values = append(values, column)
	}
	for _, value := range values {
		if !expr.AreEqual(renaming.Apply(value), value) {
			continue
		}
		expanded := result.expandSlot(value)
		replaced := replaceInExpression(expanded)
		if column, isColumn := value.(*expr.Column); isColumn && replaced != expanded {
			renaming[column.Slot] = e.defineReplacement(column, replaced).Slot
		}
	}
	for i, item := range result.targets {
		result.targets[i].value = renaming.Apply(item.value)
	}
	query.Order = renaming.ApplyToOrder(query.Order)
	for i, key := range query.DistinctKeys {
		query.DistinctKeys[i].Slot = renaming.GetSlot(key.Slot)
	}
	for i, condition := range query.Having {
		query.Having[i] = replaceInExpression(condition)
	}
	result.rewriteWindowInputs(replaceInExpression)
	// The guard of a subquery and the operand before IN are definitions, which may read further subqueries.
	visited, sharedCopies := slices.Clone(result.ownSlots), map[*logical.SharedQuery]*logical.SharedQuery{}
	visited.AddColumns(query.GroupKeys)
	for !visited.ContainsAll(read) {
		pending := slices.Clone(read)
		pending.RemoveAll(visited)
		visited.AddAll(pending)
		for i, definition := range query.Definitions {
			if pending.Has(definition.Slot) {
				query.Definitions[i].Value = replaceInExpression(definition.Value)
			}
		}
		for _, relation := range query.Relations {
			inputs, outputs := relation.GetSlots()
			if !outputs.Intersects(pending) || relation.Values == e.sets {
				continue
			}
			keyInputs := logical.GetInputSlots(e.keys...)
			for slot, value := range result.mergedValues {
				if logical.GetInputSlots(value).Intersects(logical.GetInputSlots(e.keys...)) {
					keyInputs.Add(slot)
				}
			}
			if relation.Query != nil && inputs.Intersects(keyInputs) {
				relation.Query = e.copyOfSlot.RenameInputs(relation.Query, sharedCopies)
				inputs, _ = relation.GetSlots()
			}
			if inputs.Intersects(keyInputs) {
				return sqlerror.NewUnsupported("a subquery that reads only a part of a key of grouping sets")
			}
			read.AddAll(inputs)
		}
	}
	return nil
}

func isConstant(value expr.Expr) bool {
	switch value.(type) {
	case *expr.Constant, *expr.Parameter:
		return true
	}
	return false
}
