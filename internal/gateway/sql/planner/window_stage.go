package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/window"
)

// queriesPerWindow is what a call counts toward maxQueryCount. Windows nest, and planning time grows quickly with depth.
const queriesPerWindow = 32

// addWindowStages evaluates the window calls of result after its HAVING and before its DISTINCT, one window at a time.
func (b *binder) addWindowStages(result *boundSelect, node *pg.SelectStmt) error {
	query := result.query
	switch {
	case len(result.windowCalls) == 0:
		return nil
	case result.setFunctions != nil || len(node.LockingClause) > 0:
		return sqlerror.NewUnsupported("a window function with a locking clause or a set-returning function in the select list")
	}
	if err := b.deferArgumentErrors(query, result.windowCalls); err != nil {
		return err
	}
	input := &logical.Query{
		Relations: query.Relations, Conditions: query.Conditions,
		IsGrouped: query.IsGrouped, GroupKeys: query.GroupKeys, Aggregates: query.Aggregates, Having: query.Having,
	}
	output := logical.Query{DistinctKeys: query.DistinctKeys, IsDistinctOn: query.IsDistinctOn, Order: query.Order, Limit: query.Limit, Offset: query.Offset}
	postponed := slices.Clone(result.windowSlots)
	var read logical.SlotSet
	input.CollectSlots(&read, new(logical.SlotSet))
	for _, definition := range query.Definitions {
		read.AddExpression(definition.Value)
	}
	for _, call := range result.windowCalls {
		read.AddExpression(call.listInputs()...)
	}
	for _, definition := range query.Definitions {
		// As in PostgreSQL, a volatile item of the select list follows the windows.
		if logical.GetInputSlots(definition.Value).Intersects(postponed) || logical.IsVolatile(definition.Value) && !read.Has(definition.Slot) {
			output.Definitions = append(output.Definitions, definition)
			postponed.Add(definition.Slot)
		} else {
			input.Definitions = append(input.Definitions, definition)
		}
	}
	groupingSlots := logical.GetInputSlots(input.Having...)
	groupingSlots.AddColumns(input.GroupKeys)
	if groupingSlots.Intersects(postponed) {
		return sqlerror.New(pgerrcode.WindowingError, "window functions are not allowed in GROUP BY or HAVING")
	}
	if inputs, _ := (&logical.Relation{Query: input}).GetSlots(); inputs.Intersects(postponed) {
		return sqlerror.NewUnsupported("a subquery that depends on a window function of the same query")
	}
	*query = output
	for len(result.windowCalls) > 0 {
		var err error
		input, err = b.addWindowStage(result, input)
		if err != nil {
			return err
		}
	}
	query.Relations = input.Relations
	return nil
}

// makeWindowLazy lets scan return rows before partitions has read, and so locked, a whole partition. The rows are packed
// by a stable sort, so they have the order of the window, and then that of the input, on which later clauses may rely.
func makeWindowLazy(partitions *logical.Query, scan *window.Scan, windowOrder []plan.SortKey, renaming logical.Renaming) {
	var constantSlots logical.SlotSet
	constantSlots.AddColumns(partitions.GroupKeys)
	input := partitions.Relations[0].Query
	for len(input.Order)+len(input.DistinctKeys) == 0 && !input.IsGrouped && len(input.Relations) == 1 && input.Relations[0].Query != nil {
		input = input.Relations[0].Query
	}
	partitions.LazyWindowOrder = []plan.SortKey{}
	isOutput := true
	for index, key := range slices.Concat(windowOrder, input.Order) {
		if constantSlots.Has(key.Slot) {
			continue
		}
		constantSlots.Add(key.Slot)
		outputSlot, isCarried := renaming[key.Slot]
		if isOutput = isOutput && isCarried; !isOutput && index >= len(windowOrder) {
			break
		}
		partitions.LazyWindowOrder = append(partitions.LazyWindowOrder, key)
		if key.Slot = outputSlot; isOutput {
			scan.OutputOrder = append(scan.OutputOrder, key)
		}
	}
}

// addWindowStage returns the rows of input with the results of the calls that share the first remaining window.
func (b *binder) addWindowStage(result *boundSelect, input *logical.Query) (*logical.Query, error) {
	first := result.windowCalls[0]
	var calls, laterCalls []*windowCall
	for _, call := range result.windowCalls {
		if call == first || call.hasSameWindow(first) {
			calls = append(calls, call)
		} else {
			laterCalls = append(laterCalls, call)
		}
	}
	result.windowCalls = laterCalls
	partitions := &logical.Query{Relations: []*logical.Relation{{Query: input}}, IsGrouped: true}
	_, carried := partitions.Relations[0].GetSlots()
	carried.KeepOnly(result.getReadSlots())
	for _, key := range first.partitionKeys {
		column := b.slots.GetColumn(partitions, key)
		partitions.GroupKeys = appendKey(partitions.GroupKeys, column)
		// A key whose equal values are identical keeps its slot, so that a condition on it can choose the partitions.
		if logical.AreEqualValuesIdentical(key.Type()) {
			carried.RemoveAll(logical.GetInputSlots(column))
		}
	}
	scan, renaming := &window.Scan{ReadsPartition: true}, logical.Renaming{}
	var fields []expr.Expr
	for slot := range carried.All() {
		field := expr.NewColumn(slot, b.slots.Names[slot], b.slots.Types[slot])
		column := b.slots.Add(field.Name, field.Type())
		b.inheritCollation(column, field)
		result.ownSlots.Add(column.Slot)
		renaming[slot] = column.Slot
		fields, scan.Slots = append(fields, field), append(scan.Slots, column.Slot)
	}
	ranking := &logical.Ranking{Slot: first.Slot}
	if len(calls) == 1 && first.Name == "row_number" {
		partitions.Ranking = ranking
	}
	for i, key := range first.order {
		column := b.slots.GetColumn(partitions, key.Value)
		first.order[i].Value = column
		ranking.Order = append(ranking.Order, plan.SortKey{Column: logical.ConvertColumn(column), Descending: key.Descending, NullsFirst: key.NullsFirst})
		scan.OrderKeys = append(scan.OrderKeys, plan.SortKey{
			Column: plan.Column{Slot: len(fields), Type: key.Value.Type()}, Descending: key.Descending, NullsFirst: key.NullsFirst,
		})
		fields = append(fields, first.order[i].Value)
	}
	for _, call := range calls {
		fields, scan.Calls = call.AppendFields(fields), append(scan.Calls, call.Call)
	}
	if input.IsVolatile() {
		makeWindowLazy(partitions, scan, ranking.Order, renaming)
	}
	rows, err := b.addPackedRows(partitions, "partition", fields, plan.AggregateCall{IsPartition: true, PartitionOrder: scan.OrderKeys})
	if err != nil {
		return nil, err
	}
	scan.Rows, scan.FieldCount = rows, len(fields)
	result.renameSlots(renaming)
	return &logical.Query{Relations: []*logical.Relation{{Query: partitions}, scan.NewRelation()}}, b.checkComplexity()
}

// addPackedRows completes call as the aggregate that collects fields from the rows of a group, adds it to query, and returns its slot.
func (b *binder) addPackedRows(query *logical.Query, name string, fields []expr.Expr, call plan.AggregateCall) (_ *expr.Column, err error) {
	call.Function, err = expr.NewAggregate("array_agg", []expr.Expr{&expr.ArrayConstructor{Elements: fields, DataType: types.Bytea}})
	if err != nil {
		return nil, err
	}
	rows := b.slots.Add(name, call.Function.Type())
	call.Slot = rows.Slot
	query.Aggregates = append(query.Aggregates, call)
	return rows, nil
}

// getReadSlots returns the slots that the clauses after the windows, and the remaining window calls, read.
func (s *boundSelect) getReadSlots() logical.SlotSet {
	read := logical.GetInputSlots(listValues(s.targets)...)
	s.query.CollectSlots(&read, new(logical.SlotSet))
	for _, call := range s.windowCalls {
		read.AddExpression(call.listInputs()...)
	}
	return read
}

// renameSlots applies renaming to all that getReadSlots covers.
func (s *boundSelect) renameSlots(renaming logical.Renaming) {
	for i, item := range s.targets {
		s.targets[i].value = renaming.Apply(item.value)
	}
	*s.query = *renaming.CopyQuery(s.query)
	s.rewriteWindowInputs(renaming.Apply)
}

func (s *boundSelect) rewriteWindowInputs(rewrite func(expr.Expr) expr.Expr) {
	for _, call := range s.windowCalls {
		for _, values := range [][]expr.Expr{call.Arguments, call.partitionKeys} {
			for i, value := range values {
				values[i] = rewrite(value)
			}
		}
		for i, key := range call.order {
			call.order[i].Value = rewrite(key.Value)
		}
	}
}
