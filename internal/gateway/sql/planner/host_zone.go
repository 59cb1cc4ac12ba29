package planner

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// replaceHostZone returns a copy of an index expression that names the gateway's zone in place of localtime, with which
// each machine would compute its own keys.
func replaceHostZone(root *pg.Node) (_ *pg.Node, err error) {
	root = proto.CloneOf(root)
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		for _, literal := range listResultLiterals(findZoneArgument(node.GetFuncCall())) {
			if !datetime.IsHostZone(literal.Sval) {
				continue
			}
			if literal.Sval = datetime.FindHostZoneEquivalent(); literal.Sval == "" {
				err = sqlerror.New(pgerrcode.InvalidObjectDefinition, `an index cannot use time zone "localtime", since no built-in zone has the rules of this machine`).
					WithHint("Name the time zone.")
			}
		}
		return true
	})
	return root, err
}

// findZoneArgument returns the argument of call that names a time zone. Both may be nil.
func findZoneArgument(call *pg.FuncCall) *pg.Node {
	switch name, _ := getBuiltInName(call.GetFuncname()); {
	case name == "timezone" && len(call.Args) == 2:
		return call.Args[0]
	case name == "date_trunc" && len(call.Args) == 3:
		return call.Args[2]
	}
	return nil
}

// listResultLiterals returns the string literals that node, which may be nil, can yield unchanged.
func listResultLiterals(node *pg.Node) (literals []*pg.String) {
	if node == nil {
		return nil
	}
	if literal := node.GetAConst().GetSval(); literal != nil {
		return []*pg.String{literal}
	}
	results := append([]*pg.Node{node.GetTypeCast().GetArg(), node.GetCaseWhen().GetResult(), node.GetCaseExpr().GetDefresult()}, node.GetCaseExpr().GetArgs()...)
	for _, result := range append(results, node.GetCoalesceExpr().GetArgs()...) {
		literals = append(literals, listResultLiterals(result)...)
	}
	return literals
}
