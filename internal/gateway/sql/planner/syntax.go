package planner

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// noLocation is the location of a node that is not in the text.
const noLocation = -1

// newError returns an error at a location of the syntax tree.
//
//nolint:forbidigo // fmt's signature requires the empty interface.
func newError(location int32, code, format string, arguments ...any) *sqlerror.Error {
	result := sqlerror.Newf(code, format, arguments...)
	result.Position = int(location) + 1
	return result
}

func newUnsupportedError(location int32, construct string) error {
	return addPosition(sqlerror.NewUnsupported(construct), location)
}

// addPosition returns err at location, unless it has a position.
func addPosition(err error, location int32) error {
	result := *sqlerror.Convert(err)
	if result.Position == 0 {
		result.Position = int(location) + 1
	}
	return &result
}

// unsupportedConstructs has the SQL names of the kinds of node that users are likely to meet.
var unsupportedConstructs = map[protoreflect.Name]string{
	"RowExpr":          "a row constructor outside a comparison",
	"RangeTableSample": "TABLESAMPLE",
	"RangeTableFunc":   "XMLTABLE",
	"CurrentOfExpr":    "WHERE CURRENT OF",
	"NamedArgExpr":     "a named function argument",
	"MergeStmt":        "MERGE",
}

func newUnsupportedNodeError(node *pg.Node) error {
	name := getMessage(node).Descriptor().Name()
	construct, ok := unsupportedConstructs[name]
	if !ok {
		construct = "the construct " + string(name)
	}
	return newUnsupportedError(getLocation(node), construct)
}

// getMessage returns the message that node wraps.
func getMessage(node *pg.Node) protoreflect.Message {
	wrapper := node.ProtoReflect()
	if field := wrapper.WhichOneof(wrapper.Descriptor().Oneofs().Get(0)); field != nil {
		return wrapper.Get(field).Message()
	}
	return wrapper
}

// getOwnLocation returns the location of the token that stands for node, such as its operator.
func getOwnLocation(node *pg.Node) int32 {
	message := getMessage(node)
	if field := message.Descriptor().Fields().ByName("location"); field != nil {
		return int32(message.Get(field).Int())
	}
	return noLocation
}

// getLocation returns the location of the first token of an expression.
func getLocation(node *pg.Node) int32 {
	var first *pg.Node
	switch node := node.GetNode().(type) {
	case *pg.Node_AExpr:
		first = node.AExpr.Lexpr
	case *pg.Node_BoolExpr:
		first = node.BoolExpr.Args[0]
	case *pg.Node_TypeCast:
		first = node.TypeCast.Arg
	case *pg.Node_NullTest:
		first = node.NullTest.Arg
	case *pg.Node_BooleanTest:
		first = node.BooleanTest.Arg
	case *pg.Node_SubLink:
		first = node.SubLink.Testexpr
	}
	location := getOwnLocation(node)
	if first != nil {
		if other := getLocation(first); location == noLocation || other != noLocation && other < location {
			return other
		}
	}
	return location
}

func listStrings(nodes []*pg.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.GetString_().GetSval()
	}
	return names
}

// getBuiltInName returns the name of a function, operator or type without the schema pg_catalog.
// For any other schema it returns the qualified name and false.
func getBuiltInName(nodes []*pg.Node) (string, bool) {
	names := listStrings(nodes)
	if len(names) == 2 && names[0] == "pg_catalog" {
		return names[1], true
	}
	return strings.Join(names, "."), len(names) == 1
}

func getOperatorName(nodes []*pg.Node) (string, error) {
	name, isBuiltIn := getBuiltInName(nodes)
	if !isBuiltIn {
		return "", sqlerror.Newf(pgerrcode.UndefinedFunction, "operator does not exist: %s", name)
	}
	return name, nil
}

// getValueFunctionName returns the lower-case keyword of a function such as CURRENT_DATE.
func getValueFunctionName(node *pg.SQLValueFunction) string {
	return strings.TrimSuffix(strings.ToLower(strings.TrimPrefix(node.Op.String(), "SVFOP_")), "_n")
}

func getMinMaxName(node *pg.MinMaxExpr) string {
	if node.Op == pg.MinMaxOp_IS_LEAST {
		return "least"
	}
	return "greatest"
}

const anonymousColumnName = "?column?"

// deriveColumnName returns PostgreSQL's name for a bound select list item without an alias. A weak
// name gives way to the type name of an enclosing cast.
func (b *binder) deriveColumnName(node *pg.Node) (name string, isStrong bool) {
	switch node := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return getLastString(node.ColumnRef.Fields), true
	case *pg.Node_GroupingFunc:
		return "grouping", true
	case *pg.Node_AIndirection:
		if field := getLastString(node.AIndirection.Indirection); field != "" {
			return field, true
		}
		return b.deriveColumnName(node.AIndirection.Arg)
	case *pg.Node_CollateClause:
		return b.deriveColumnName(node.CollateClause.Arg)
	case *pg.Node_FuncCall:
		return getLastString(node.FuncCall.Funcname), true
	case *pg.Node_AExpr:
		if node.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	case *pg.Node_TypeCast:
		if name, isStrong := b.deriveColumnName(node.TypeCast.Arg); isStrong {
			return name, true
		}
		return getLastString(node.TypeCast.TypeName.Names), false
	case *pg.Node_CaseExpr:
		if name, isStrong := b.deriveColumnName(node.CaseExpr.Defresult); isStrong {
			return name, true
		}
		return "case", false
	case *pg.Node_SubLink:
		if node.SubLink.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
			return "exists", true
		}
		if node.SubLink.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
			return "array", true
		}
		if name, isScalar := b.subqueryNames[node.SubLink]; isScalar {
			return name, true
		}
	case *pg.Node_AArrayExpr:
		return "array", true
	case *pg.Node_JsonObjectConstructor:
		return "json_object", true
	case *pg.Node_JsonArrayConstructor:
		return "json_array", true
	case *pg.Node_CoalesceExpr:
		return "coalesce", true
	case *pg.Node_MinMaxExpr:
		return getMinMaxName(node.MinMaxExpr), true
	case *pg.Node_SqlvalueFunction:
		return getValueFunctionName(node.SqlvalueFunction), true
	}
	return anonymousColumnName, false
}

func (b *binder) getTargetName(target *pg.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	name, _ := b.deriveColumnName(target.Val)
	return name
}

func getLastString(nodes []*pg.Node) string { return nodes[len(nodes)-1].GetString_().GetSval() }

// wrapInCast replaces node by its cast to a built-in type.
func wrapInCast(node *pg.Node, typeName string) {
	cast, _ := parser.ParseExpression("NULL::" + typeName) // The name of a built-in type is valid SQL.
	cast.GetTypeCast().Arg.Node = node.Node
	node.Node = cast.Node
}
