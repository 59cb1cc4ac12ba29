package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// addSelectListFunctions joins the set-returning functions of a select list to query. As in PostgreSQL,
// they run after an ordered DISTINCT ON, unless a key depends on them.
func (b *binder) addSelectListFunctions(query *logical.Query, functions *logical.Relation) {
	if functions.IsVolatile() || query.IsVolatile() || len(query.Relations) > 1 && functions.ContainsExpression(expr.CanFail) {
		b.nestJoins(query, functions)
	}
	if query.IsDistinctOn && len(query.Order) > 0 {
		if outer := postponeFunctions(*query, functions); outer != nil {
			*query = *outer
			return
		}
	}
	query.Relations = append(query.Relations, functions)
}

// nestJoins moves the joins and conditions of query into a subquery, and makes functions depend on its rows. The optimizer
// can then neither call functions once for all rows, nor evaluate a volatile condition for each of their results.
func (b *binder) nestJoins(query *logical.Query, functions *logical.Relation) {
	input := detachJoins(query, nil)
	input.IsMaterialized = true
	functions.Arguments = append(slices.Clip(functions.Arguments), b.slots.Define(input, "has input", expr.NewBoolean(true)))
	query.Relations = append(query.Relations, &logical.Relation{Query: input})
}

// detachJoins removes from query what GetJoins has, and returns that.
func detachJoins(query *logical.Query, needed logical.SlotSet) *logical.Query {
	input := query.GetJoins(needed)
	query.Relations = slices.DeleteFunc(query.Relations, func(r *logical.Relation) bool { return slices.Contains(input.Relations, r) })
	query.Definitions = slices.DeleteFunc(query.Definitions, func(d logical.Definition) bool { return slices.Contains(input.Definitions, d) })
	query.Conditions = nil
	return input
}

// postponeFunctions returns a query that joins functions, and what depends on them, to the rows of inner
// before their limit. It returns nil if a key of inner depends on them.
func postponeFunctions(inner logical.Query, functions *logical.Relation) *logical.Query {
	var keys logical.SlotSet
	keys.AddColumns(inner.DistinctKeys)
	for _, key := range inner.Order {
		keys.Add(key.Slot)
	}
	outer := &logical.Query{Relations: []*logical.Relation{{Query: &inner}, functions}, Order: inner.Order, Limit: inner.Limit, Offset: inner.Offset}
	inner.Limit, inner.Offset = nil, nil
	_, postponed := functions.GetSlots()
	for count := 0; count < len(outer.Relations)+len(outer.Definitions); {
		count = len(outer.Relations) + len(outer.Definitions)
		inner.Definitions = slices.DeleteFunc(slices.Clone(inner.Definitions), func(definition logical.Definition) bool {
			isPostponed := logical.GetInputSlots(definition.Value).Intersects(postponed) ||
				logical.IsVolatile(definition.Value) && !keys.Has(definition.Slot)
			if isPostponed {
				outer.Definitions = append(outer.Definitions, definition)
				postponed.Add(definition.Slot)
			}
			return isPostponed
		})
		inner.Relations = slices.DeleteFunc(slices.Clone(inner.Relations), func(relation *logical.Relation) bool {
			inputs, outputs := relation.GetSlots()
			isPostponed := inputs.Intersects(postponed)
			if isPostponed {
				outer.Relations = append(outer.Relations, relation)
				postponed.AddAll(outputs)
			}
			return isPostponed
		})
	}
	if inputs, _ := outer.Relations[0].GetSlots(); inputs.Intersects(postponed) {
		return nil
	}
	return outer
}

func isSetFunction(node *pg.FuncCall) bool {
	name, _ := getBuiltInName(node.Funcname)
	return name == "unnest" || name == "generate_series" || name == "generate_subscripts" || name == "pg_partition_ancestors" || expr.IsJSONSetFunction(name)
}

// getJSONKeyFunction returns the function that gives the first column of json_each and its variants, and "" for any other.
func getJSONKeyFunction(name string) string {
	if typeName, _, isEach := strings.Cut(name, "_each"); isEach {
		return typeName + "_object_keys"
	}
	return ""
}

// bindJSONSet returns an array for each column of a set-returning JSON function.
func bindJSONSet(name string, arguments []expr.Expr) ([]expr.Expr, error) {
	values, err := expr.NewFunction(name, arguments)
	if err != nil || getJSONKeyFunction(name) == "" {
		return []expr.Expr{values}, err
	}
	if logical.IsVolatile(arguments...) {
		return nil, sqlerror.NewUnsupported(name + " of a volatile expression")
	}
	keys, err := expr.NewFunction(getJSONKeyFunction(name), arguments)
	return []expr.Expr{keys, values}, err
}

// bindSetFunction adds a call to functions, and returns its columns: one, or one per array of unnest.
func (b *binder) bindSetFunction(s *scope, node *pg.FuncCall, functions *setfunction.Group) ([]*expr.Column, error) {
	name := getLastString(node.Funcname)
	if err := checkPlainCall(node, name); err != nil {
		return nil, err
	}
	arguments, err := b.bindExpressions(s, node.Args)
	if err != nil {
		return nil, err
	}
	if name == "pg_partition_ancestors" && len(arguments) == 1 {
		// No table is a partition.
		name, arguments[0] = "unnest", expr.NewConstant(types.Null, types.OID.Array())
	}
	if expr.IsJSONSetFunction(name) {
		arguments, err = bindJSONSet(name, arguments)
		if err != nil {
			return nil, b.locateError(err, node.Location)
		}
		name = "unnest"
	}
	if name != "unnest" {
		newFunction := setfunction.NewSeries
		if name == "generate_subscripts" {
			newFunction = setfunction.NewSubscripts
		}
		function, err := newFunction(arguments)
		if err != nil {
			return nil, b.locateError(err, node.Location)
		}
		return []*expr.Column{functions.Add(&b.slots, function)}, nil
	}
	var columns []*expr.Column
	for _, array := range arguments {
		if array.Type() == types.Unknown {
			return nil, addPosition(setfunction.NewCallError(pgerrcode.AmbiguousFunction, name, arguments, "is not unique"), node.Location)
		}
		if array.Type() == types.TSVector {
			return nil, newUnsupportedError(node.Location, "unnest(tsvector)")
		}
		if array.Type().IsArray {
			column := functions.Add(&b.slots, setfunction.NewUnnest(array))
			b.inheritCollation(column, array)
			columns = append(columns, column)
		}
	}
	if len(columns) == 0 || len(columns) < len(arguments) {
		return nil, addPosition(setfunction.NewCallError(pgerrcode.UndefinedFunction, name, arguments, "does not exist"), node.Location)
	}
	return columns, nil
}

// bindSelectListSetFunction treats a set-returning function in the select list as a lateral FROM item.
func (b *binder) bindSelectListSetFunction(s *scope, node *pg.FuncCall) (expr.Expr, error) {
	if !s.allowsSetFunctions {
		return nil, sqlerror.NewUnsupported("a set-returning function outside FROM and the top of the select list")
	}
	if name := getLastString(node.Funcname); getJSONKeyFunction(name) != "" {
		return nil, sqlerror.NewUnsupported(name + " outside FROM")
	}
	if s.setFunctions == nil {
		s.setFunctions = &setfunction.Group{}
	}
	columns, err := b.bindSetFunction(s.withClause(setFunctionClause), node, s.setFunctions)
	if err != nil {
		return nil, err
	}
	if len(columns) > 1 {
		return nil, sqlerror.New(pgerrcode.UndefinedFunction, "function unnest with several arguments exists only in FROM")
	}
	s.ownSlots.Add(columns[0].Slot)
	return columns[0], nil
}
