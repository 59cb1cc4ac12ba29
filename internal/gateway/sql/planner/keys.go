package planner

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// keyBinder binds the items of ORDER BY, GROUP BY and DISTINCT ON, which share slots with the
// select list and with each other when their expressions are equal.
type keyBinder struct {
	*binder
	scope   *scope
	targets []target
}

func (b *binder) bindKeyClauses(result *boundSelect, node *pg.SelectStmt) error {
	k := &keyBinder{binder: b, scope: getKeyScope(result.scope, node), targets: result.targets}
	query := result.query
	for _, element := range node.SortClause {
		key, err := k.bindSortKey(element.GetSortBy())
		if err != nil {
			return err
		}
		if node.Op != pg.SetOperation_SETOP_NONE && len(k.scope.keyColumns) > 0 {
			return newError(getLocation(element.GetSortBy().Node), pgerrcode.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
		}
		if len(node.DistinctClause) > 0 && !isDistinctOn(node) && len(k.scope.keyColumns) > 0 {
			return newError(getLocation(element.GetSortBy().Node), pgerrcode.InvalidColumnReference,
				"for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		if !slices.ContainsFunc(query.Order, func(other plan.SortKey) bool { return other.Slot == key.Slot }) {
			query.Order = append(query.Order, key)
		}
	}
	if err := k.bindGroupKeys(node); err != nil {
		return err
	}
	if err := k.bindDistinct(node); err != nil {
		return err
	}
	return checkKeyTypes(query)
}

func checkKeyTypes(query *logical.Query) (err error) {
	for _, key := range slices.Concat(query.GroupKeys, query.DistinctKeys) {
		err = cmp.Or(err, key.Type.CheckKeyType())
	}
	for _, key := range query.Order {
		err = cmp.Or(err, key.Type.CheckKeyType())
	}
	return err
}

func isDistinctOn(node *pg.SelectStmt) bool {
	return len(node.DistinctClause) > 0 && node.DistinctClause[0].GetNode() != nil
}

func appendKey(keys []plan.Column, column *expr.Column) []plan.Column {
	if hasKey(keys, column.Slot) {
		return keys
	}
	return append(keys, logical.ConvertColumn(column))
}

func hasKey(keys []plan.Column, slot int) bool {
	return slices.ContainsFunc(keys, func(key plan.Column) bool { return key.Slot == slot })
}

func (k *keyBinder) bindSortKey(node *pg.SortBy) (key plan.SortKey, err error) {
	key.Descending, key.NullsFirst, err = getSortDirection(node)
	if err != nil {
		return key, err
	}
	column, err := k.bindKey(k.scope, node.Node, "ORDER BY")
	if err == nil {
		key.Column = logical.ConvertColumn(column)
	}
	return key, err
}

func getSortDirection(node *pg.SortBy) (isDescending, nullsFirst bool, err error) {
	if node.SortbyDir == pg.SortByDir_SORTBY_USING {
		return false, false, newUnsupportedError(node.Location, "ORDER BY ... USING")
	}
	isDescending = node.SortbyDir == pg.SortByDir_SORTBY_DESC
	return isDescending, node.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || isDescending && node.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST, nil
}

func (k *keyBinder) bindGroupKeys(node *pg.SelectStmt) error {
	sets, err := k.bindGroupingElements(node.GroupClause)
	if node.GroupDistinct {
		slices.SortFunc(sets, slices.Compare)
		sets = slices.CompactFunc(sets, slices.Equal)
	}
	if len(sets) > 1 {
		k.scope.groupingSets = sets
	}
	k.scope.query.IsGrouped = k.scope.query.IsGrouped || len(node.GroupClause) > 0
	return err
}

func (k *keyBinder) bindGroupKey(node *pg.Node) (*expr.Column, error) {
	query := k.scope.query
	column, err := k.bindKey(k.scope.withClause("GROUP BY"), node, "GROUP BY")
	if err != nil {
		return nil, err
	}
	slots := logical.GetInputSlots(column)
	k.scope.addComputationInputs(&slots)
	if slices.ContainsFunc(query.Aggregates, func(call plan.AggregateCall) bool { return slots.Has(call.Slot) }) ||
		slices.ContainsFunc(k.scope.groupingCalls, func(call groupingCall) bool { return slots.Has(call.result.Slot) }) {
		return nil, newError(getLocation(node), pgerrcode.GroupingError, "aggregate functions are not allowed in GROUP BY")
	}
	query.GroupKeys = appendKey(query.GroupKeys, column)
	return column, nil
}

func (k *keyBinder) bindDistinct(node *pg.SelectStmt) error {
	query := k.scope.query
	if !isDistinctOn(node) {
		for i := 0; i < len(k.targets) && len(node.DistinctClause) > 0; i++ {
			column, err := k.resolveTarget(k.scope, &k.targets[i])
			if err != nil {
				return err
			}
			query.DistinctKeys = appendKey(query.DistinctKeys, column)
		}
		return nil
	}
	for _, element := range node.DistinctClause {
		column, err := k.bindKey(k.scope, element, "DISTINCT ON")
		if err != nil {
			return err
		}
		query.DistinctKeys = appendKey(query.DistinctKeys, column)
	}
	query.IsDistinctOn = true
	for _, key := range query.Order[:min(len(query.Order), len(query.DistinctKeys))] {
		if !hasKey(query.DistinctKeys, key.Slot) {
			return newError(getLocation(node.DistinctClause[0]), pgerrcode.InvalidColumnReference,
				"SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
	}
	return nil
}

// bindKey returns the slot of a key: a select list item by name or number, or an expression.
func (k *keyBinder) bindKey(s *scope, node *pg.Node, clause string) (*expr.Column, error) {
	index, err := k.findTarget(node, clause)
	if err != nil {
		return nil, err
	}
	if index >= 0 {
		return k.resolveTarget(s, &k.targets[index])
	}
	value, err := k.bindExpression(s, node)
	if err != nil {
		return nil, err
	}
	for i := range k.targets {
		if expr.AreEqual(s.expandSlot(k.targets[i].value), value) {
			return k.resolveTarget(s, &k.targets[i])
		}
	}
	for _, column := range k.scope.keyColumns {
		if expr.AreEqual(s.expandSlot(column), value) {
			return column, nil
		}
	}
	column, err := k.assignSlot(s, anonymousColumnName, value)
	if err != nil {
		return nil, k.locateError(err, getLocation(node))
	}
	k.scope.keyColumns = append(k.scope.keyColumns, column)
	return column, k.checkComplexity()
}

// findTarget returns the index of the select list item that node names or numbers, or -1.
func (k *keyBinder) findTarget(node *pg.Node, clause string) (int, error) {
	if constant := node.GetAConst(); constant != nil {
		if constant.GetIval() == nil {
			return 0, newError(constant.Location, pgerrcode.SyntaxError, "non-integer constant in %s", clause)
		}
		number := int(constant.GetIval().Ival)
		if number < 1 || number > len(k.targets) {
			return 0, newError(constant.Location, pgerrcode.InvalidColumnReference, "%s position %d is not in select list", clause, number)
		}
		return number - 1, nil
	}
	reference := node.GetColumnRef()
	if reference == nil || len(reference.Fields) != 1 || isStar(reference) {
		return -1, nil
	}
	name := getLastString(reference.Fields)
	if clause == "GROUP BY" {
		// Only here does a column of FROM hide a select list item of the same name.
		if value, err := findColumn(listUnqualified(k.scope.sources), name, reference.Location); value != nil || err != nil {
			return -1, err
		}
	}
	found := -1
	for i, item := range k.targets {
		switch {
		case item.name != name:
		case found < 0:
			found = i
		case !expr.AreEqual(k.scope.expandSlot(item.value), k.scope.expandSlot(k.targets[found].value)):
			return 0, newError(reference.Location, pgerrcode.AmbiguousColumn, `%s "%s" is ambiguous`, clause, name)
		}
	}
	return found, nil
}

// expandSlot returns the expression that the level computes value from, or value itself.
func (l *level) expandSlot(value expr.Expr) expr.Expr {
	column, ok := value.(*expr.Column)
	if !ok || l.ownSlots.Has(column.Slot) {
		return value
	}
	for _, definition := range l.query.Definitions {
		if definition.Slot == column.Slot {
			return definition.Value
		}
	}
	return value
}

// addComputationInputs adds to slots all those from which the level's definitions and expression subqueries compute them.
func (l *level) addComputationInputs(slots *logical.SlotSet) {
	for isComplete := len(l.query.Aggregates)+len(l.groupingCalls) == 0; !isComplete; {
		var inputs logical.SlotSet
		for _, definition := range l.query.Definitions {
			if slots.Has(definition.Slot) {
				inputs.AddExpression(definition.Value)
			}
		}
		for _, relation := range l.query.Relations {
			if read, written := relation.GetSlots(); written.Intersects(*slots) {
				inputs.AddAll(read)
			}
		}
		isComplete = slots.ContainsAll(inputs)
		slots.AddAll(inputs)
	}
}
