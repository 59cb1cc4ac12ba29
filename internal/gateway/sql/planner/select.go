package planner

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxTargetCount is PostgreSQL's limit on the length of a select list.
const maxTargetCount = 1664

// boundSelect is a query and its select list. Each target is a slot of the query, except for a
// literal or parameter of unknown type, which the consumer may still give a type.
type boundSelect struct {
	*scope
	targets []target
	// hasPlainRows reports that the query has no set operation, WITH, locking clause, window, grouping or set-returning function.
	hasPlainRows bool
}

func (b *binder) bindTopSelect(node *pg.SelectStmt, statement *Statement) (*logical.Query, error) {
	result, err := b.bindSelectClauses(b.parts.outer, node)
	if err == nil {
		err = b.resolveTargets(result.scope, result.targets)
	}
	if err != nil {
		return nil, err
	}
	b.setResult(result.scope, statement, result.targets)
	return result.query, b.bindLockingClauses(result.scope, node, true)
}

// bindSelect binds a query inside another statement.
func (b *binder) bindSelect(parent *scope, node *pg.SelectStmt) (*boundSelect, error) {
	pendingCount := len(b.pendingShared)
	result, err := b.bindSelectClauses(parent, node)
	if err == nil {
		err = b.bindLockingClauses(result.scope, node, false)
	}
	if err != nil {
		return nil, err
	}
	b.repeatSharedQueries(result, pendingCount)
	return result, nil
}

// bindResolvedSelect is bindSelect with a slot for every target.
func (b *binder) bindResolvedSelect(parent *scope, node *pg.SelectStmt) (*boundSelect, error) {
	result, err := b.bindSelect(parent, node)
	if err != nil {
		return nil, err
	}
	return result, b.resolveTargets(result.scope, result.targets)
}

// resolveTargets gives a slot, of type text, to the targets of unknown type.
func (b *binder) resolveTargets(s *scope, targets []target) error {
	for i := range targets {
		if _, err := b.resolveTarget(s, &targets[i]); err != nil {
			return err
		}
	}
	return nil
}

func (b *binder) resolveTarget(s *scope, item *target) (*expr.Column, error) {
	if column, ok := item.value.(*expr.Column); ok {
		return column, nil
	}
	column, err := b.assignSlot(s, item.name, item.value)
	if err != nil {
		return nil, b.locateError(err, item.location)
	}
	item.value = column
	return column, nil
}

func (b *binder) bindSelectClauses(parent *scope, node *pg.SelectStmt) (*boundSelect, error) {
	switch {
	case node.IntoClause != nil:
		return nil, newUnsupportedError(node.IntoClause.Rel.GetLocation(), "SELECT INTO")
	case node.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES:
		return nil, newUnsupportedError(noLocation, "FETCH FIRST ... WITH TIES")
	}
	node = nestAggregatedArgument(node)
	s, err := b.newStatementScope(parent, node.WithClause)
	if err != nil {
		return nil, err
	}
	s.windowDefinitions, s.keySyntax = node.WindowClause, b.analyzeKeySyntax(node)
	result := &boundSelect{scope: s}
	switch {
	case node.Op != pg.SetOperation_SETOP_NONE:
		result.targets, err = b.bindSetOperation(s, node)
	case len(node.ValuesLists) > 0:
		result.targets, err = b.bindValues(s, node.ValuesLists)
	default:
		result.targets, err = b.bindSimpleSelect(s, node)
	}
	if err != nil {
		return nil, err
	}
	if err := b.bindKeyClauses(result, node); err != nil {
		return nil, err
	}
	s.query.Offset, err = b.bindLimit(s, node.LimitOffset, "OFFSET")
	if err != nil {
		return nil, err
	}
	// The optimizer needs the number in LIMIT, which rarely varies.
	limitScope := *s
	limitScope.keepsLiterals = true
	s.query.Limit, err = b.bindLimit(&limitScope, node.LimitCount, "LIMIT")
	if err != nil {
		return nil, err
	}
	if s.setFunctions != nil {
		if s.query.IsGrouped {
			return nil, newUnsupportedError(noLocation, "a set-returning function in the select list of an aggregate query")
		}
		b.addSelectListFunctions(s.query, s.setFunctions.NewRelation())
	}
	if err := b.checkGrouping(result, node); err != nil {
		return nil, err
	}
	b.sequenceSettingChanges(result)
	result.hasPlainRows = node.Op == pg.SetOperation_SETOP_NONE && node.WithClause == nil && len(node.LockingClause)+len(result.windowCalls) == 0 &&
		!s.query.IsGrouped && s.setFunctions == nil
	if err := b.expandGroupingSets(result); err != nil {
		return nil, err
	}
	if err := b.addWindowStages(result, node); err != nil {
		return nil, err
	}
	result.query.IsRepeated = canRepeat(result.query) && !canMerge(result)
	return result, b.checkUnusedCommonTables(s)
}

// sequenceSettingChanges makes each set_config of the select list follow the earlier targets, which must see the previous
// setting. It skips group keys, since those are computed before any target that reads an aggregate.
func (b *binder) sequenceSettingChanges(result *boundSelect) {
	var keySlots logical.SlotSet
	for _, key := range result.query.GroupKeys {
		keySlots.Add(key.Slot)
	}
	targetSlots := b.copyColumnsBeforeSettingChanges(result.scope, result.targets, keySlots)
	targetSlots.RemoveAll(keySlots)
	precedesChange := false
	for i, definition := range slices.Backward(result.query.Definitions) {
		if targetSlots.Has(definition.Slot) && !result.ownSlots.Has(definition.Slot) {
			precedesChange = precedesChange || expr.ChangesSetting(definition.Value)
			result.query.Definitions[i].IsSequenced = precedesChange
		}
	}
}

// copyColumnsBeforeSettingChanges defines, before each set_config of targets, a copy of the earlier targets that a subquery
// or view computes on first use, except those in skipped. It returns the slots of targets and of the copies.
func (b *binder) copyColumnsBeforeSettingChanges(s *scope, targets []target, skipped logical.SlotSet) logical.SlotSet {
	slots := logical.GetInputSlots(listValues(targets)...)
	if !slices.ContainsFunc(s.block.Definitions, func(d logical.Definition) bool { return slots.Has(d.Slot) && expr.ChangesSetting(d.Value) }) {
		return slots
	}
	var earlier []*expr.Column
	for _, item := range targets {
		column, isColumn := item.value.(*expr.Column)
		if !isColumn || skipped.Has(column.Slot) {
			continue
		}
		index := slices.IndexFunc(s.block.Definitions, func(d logical.Definition) bool { return d.Slot == column.Slot })
		if index < 0 || s.ownSlots.Has(column.Slot) {
			earlier = append(earlier, column)
		} else if expr.ChangesSetting(s.block.Definitions[index].Value) {
			for _, source := range earlier {
				copied := b.slots.Add(source.Name, source.Type())
				s.block.Definitions = slices.Insert(s.block.Definitions, index, logical.Definition{Slot: copied.Slot, Value: source})
				slots.Add(copied.Slot)
			}
			earlier = nil
		}
	}
	return slots
}

// getKeyScope returns the scope for the clauses after WHERE. GROUP BY and DISTINCT compare their
// expressions with each other, so literals in them must stay constants.
func getKeyScope(s *scope, node *pg.SelectStmt) *scope {
	result := s.withClause("")
	result.keepsLiterals, result.matchesKeys = len(node.GroupClause) > 0 || len(node.DistinctClause) > 0, true
	return result
}

func (b *binder) bindSimpleSelect(s *scope, node *pg.SelectStmt) ([]target, error) {
	if err := b.bindFrom(s, node.FromClause); err != nil {
		return nil, err
	}
	if s.hasGroupingSets {
		// Any column may turn out to be a key, which is NULL outside its sets.
		for _, item := range s.sources {
			b.notNull.RemoveAll(logical.GetInputSlots(listValues(item.columns)...))
		}
	}
	listScope := getKeyScope(s, node)
	listScope.allowsSetFunctions = true
	targets, err := b.bindTargets(listScope, node.TargetList)
	if err != nil {
		return nil, err
	}
	if err := b.addConditions(s.withClause("WHERE"), node.WhereClause, "WHERE"); err != nil {
		return nil, err
	}
	if node.HavingClause != nil {
		condition, err := b.bindPredicate(getKeyScope(s, node), node.HavingClause, "HAVING")
		if err != nil {
			return nil, err
		}
		s.query.IsGrouped, s.query.Having = true, expr.SplitConjunction(condition)
	}
	return targets, nil
}

// bindTargets binds a select list or a RETURNING list.
func (b *binder) bindTargets(s *scope, nodes []*pg.Node) ([]target, error) {
	var targets []target
	for _, node := range nodes {
		if len(targets) > maxTargetCount {
			break
		}
		item := node.GetResTarget()
		if reference := item.Val.GetColumnRef(); reference != nil && isStar(reference) {
			expanded, err := b.expandStar(s, reference)
			if err != nil {
				return nil, err
			}
			targets = append(targets, expanded...)
			continue
		}
		if call := findExpandedRecord(item.Val); call != nil {
			fields, err := b.bindSelectListRecord(s, call, false)
			if err != nil {
				return nil, err
			}
			targets = append(targets, fields...)
			continue
		}
		value, err := b.bindExpression(s, item.Val)
		if err != nil {
			return nil, err
		}
		targets = append(targets, target{name: b.getTargetName(item), value: value, location: item.Location})
	}
	if len(targets) > maxTargetCount {
		return nil, newError(noLocation, pgerrcode.TooManyColumns, "target lists can have at most %d entries", maxTargetCount)
	}
	for i, item := range targets {
		if item.value.Type() == types.Unknown {
			continue
		}
		value, err := b.guardValue(s, item.value)
		if err != nil {
			return nil, err
		}
		column, err := b.assignSlot(s, item.name, value)
		if err != nil {
			return nil, err
		}
		targets[i].value = column
	}
	b.separateSlots(s, targets)
	return targets, nil
}

// addConditions adds the conjuncts of a WHERE or ON clause, which may be nil, to s.block.
func (b *binder) addConditions(s *scope, node *pg.Node, clause string) error {
	if node == nil {
		return nil
	}
	b.addJoinedSubqueries(node)
	condition, err := b.bindPredicate(s, node, clause)
	if err == nil {
		s.block.Conditions = append(s.block.Conditions, expr.SplitConjunction(condition)...)
	}
	return err
}

func (b *binder) bindValues(s *scope, lists []*pg.Node) ([]target, error) {
	values := &plan.Values{}
	for _, list := range lists {
		items := list.GetList().Items
		if len(items) != len(lists[0].GetList().Items) {
			return nil, newValuesLengthError(items)
		}
		row, err := b.bindExpressions(s.withClause("VALUES"), items)
		if err != nil {
			return nil, err
		}
		values.Rows = append(values.Rows, row)
	}
	item := &source{name: "*VALUES*"}
	for i := range values.Rows[0] {
		cells := make([]expr.Expr, len(values.Rows))
		for j, row := range values.Rows {
			cells[j] = row[i]
		}
		unified, err := expr.UnifyTypes("VALUES", cells)
		if err != nil {
			return nil, b.locateError(err, getLocation(lists[len(lists)-1].GetList().Items[i]))
		}
		column := b.slots.Add(fmt.Sprintf("column%d", i+1), getCommonType(unified))
		if err := b.mergeCollations(column, cells); err != nil {
			return nil, err
		}
		for j, row := range values.Rows {
			row[i] = unified[j]
		}
		values.Slots = append(values.Slots, column.Slot)
		item.columns = append(item.columns, target{name: column.Name, value: column})
	}
	s.query.Relations = append(s.query.Relations, &logical.Relation{Values: values})
	s.register(item)
	s.sources = []*source{item}
	return slices.Clone(item.columns), nil
}

func newValuesLengthError(items []*pg.Node) error {
	return newError(getLocation(items[0]), pgerrcode.SyntaxError, "VALUES lists must all be the same length")
}

// getCommonType returns the type of unified values, with its modifier only if all have the same.
func getCommonType(values []expr.Expr) types.Type {
	result := values[0].Type()
	if slices.ContainsFunc(values, func(value expr.Expr) bool { return value.Type() != result }) {
		return result.Base()
	}
	return result
}

func (b *binder) bindLimit(s *scope, node *pg.Node, clause string) (expr.Expr, error) {
	if node == nil {
		return nil, nil
	}
	relationCount := len(s.block.Relations)
	value, err := b.bindExpression(s.withClause(clause), node)
	if err != nil {
		return nil, err
	}
	if len(s.block.Relations) > relationCount {
		return nil, newUnsupportedError(getLocation(node), "a subquery in "+clause)
	}
	if logical.GetInputSlots(value).Intersects(s.ownSlots) {
		return nil, newError(getLocation(node), pgerrcode.InvalidColumnReference, "argument of %s must not contain variables", clause)
	}
	if valueType := value.Type(); valueType != types.Unknown && !valueType.IsNumber() {
		return nil, newError(getLocation(node), pgerrcode.DatatypeMismatch, "argument of %s must be type bigint, not type %s", clause, valueType.Base())
	}
	value, err = expr.NewCast(value, types.Int8, expr.Assignment)
	if err != nil {
		return nil, b.locateError(err, getLocation(node))
	}
	if constant, ok := value.(*expr.Constant); ok && constant.Value.IsNull() {
		return nil, nil
	}
	return value, nil
}
