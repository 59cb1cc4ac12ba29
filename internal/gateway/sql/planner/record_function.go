package planner

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// findRecordFunction returns the catalog function with several result columns that node, which may be nil, calls, or nil.
func findRecordFunction(node *pg.FuncCall) *pgcatalog.RecordFunction {
	name, _ := getBuiltInName(node.GetFuncname())
	return pgcatalog.FindRecordFunction(name)
}

// bindRecordFunction adds a call to functions. It returns the fields or, if isWhole is set, the text form of the record.
func (b *binder) bindRecordFunction(s *scope, node *pg.FuncCall, functions *setfunction.Group, isWhole bool) (targets []target, err error) {
	function, name := findRecordFunction(node), getLastString(node.Funcname)
	plainCall := proto.CloneOf(node)
	plainCall.FuncVariadic = false
	if err := checkPlainCall(plainCall, name); err != nil {
		return nil, err
	}
	records, err := b.bindSystemCall(s, node.Args, func(objects *pgcatalog.Objects, arguments []expr.Expr) (expr.Expr, error) {
		return function.NewCall(objects, name, arguments, node.FuncVariadic, isWhole)
	})
	if err != nil {
		return nil, b.locateError(err, node.Location)
	}
	columns := function.Columns
	if isWhole {
		columns = []pgcatalog.Column{{Name: name, Type: types.Text}}
	}
	fields := make([]*expr.Column, len(columns))
	for i, column := range columns {
		fields[i] = b.slots.Add(column.Name, column.Type)
		targets = append(targets, target{name: column.Name, value: fields[i]})
	}
	functions.AddRecords(&b.slots, records, fields)
	return targets, nil
}

// bindSelectListRecord is bindRecordFunction for a call in the select list.
func (b *binder) bindSelectListRecord(s *scope, node *pg.FuncCall, isWhole bool) ([]target, error) {
	if !s.allowsSetFunctions || b.stored != nil {
		return nil, newUnsupportedError(node.Location, "this use of a function that returns a composite type")
	}
	s.setFunctions = cmp.Or(s.setFunctions, &setfunction.Group{})
	targets, err := b.bindRecordFunction(s.withClause(setFunctionClause), node, s.setFunctions, isWhole)
	s.ownSlots.AddAll(logical.GetInputSlots(listValues(targets)...))
	return targets, err
}

// findExpandedRecord returns the call in (function(...)).*, or nil.
func findExpandedRecord(node *pg.Node) *pg.FuncCall {
	call, path := node.GetAIndirection().GetArg().GetFuncCall(), node.GetAIndirection().GetIndirection()
	if len(path) == 1 && path[0].GetAStar() != nil && findRecordFunction(call) != nil {
		return call
	}
	return nil
}

// nestAggregatedArgument moves the aggregation of SELECT (function(aggregate(...))).* FROM ... WHERE ..., which a subscriber
// sends, into a scalar subquery. It returns any other query unchanged.
func nestAggregatedArgument(node *pg.SelectStmt) *pg.SelectStmt {
	if len(node.TargetList) != 1 {
		return node
	}
	arguments := findExpandedRecord(node.TargetList[0].GetResTarget().Val).GetArgs()
	if len(arguments) != 1 || !proto.Equal(node, newSimpleSelect(node.TargetList[0], node.FromClause, node.WhereClause)) {
		return node
	}
	if name, _ := getBuiltInName(arguments[0].GetFuncCall().GetFuncname()); !expr.IsAggregate(name) || arguments[0].GetFuncCall().Over != nil {
		return node
	}
	item := proto.CloneOf(node.TargetList[0])
	subquery := newSimpleSelect(pg.MakeResTargetNodeWithVal(arguments[0], getLocation(arguments[0])), node.FromClause, node.WhereClause)
	findExpandedRecord(item.GetResTarget().Val).Args[0] = &pg.Node{Node: &pg.Node_SubLink{SubLink: &pg.SubLink{
		SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: subquery}},
	}}}
	return newSimpleSelect(item, nil, nil)
}

func newSimpleSelect(item *pg.Node, from []*pg.Node, where *pg.Node) *pg.SelectStmt {
	return &pg.SelectStmt{
		TargetList: []*pg.Node{item}, FromClause: from, WhereClause: where, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}
}
