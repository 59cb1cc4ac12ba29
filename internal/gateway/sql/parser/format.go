package parser

import (
	"crypto/rand"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// FormatExpression returns SQL text that ParseExpression turns back into node.
//
// The deparser omits parentheses that the meaning depends on, and a tree has no node for them. So each
// nested operation is wrapped in a call, whose random function name is then removed from the text.
func FormatExpression(node *pg.Node) (string, error) {
	root := proto.CloneOf(node)
	wrapperName := "_" + strings.ToLower(rand.Text())
	var operations []*pg.Node
	var replacements []string
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if node != root && isOperation(node) {
			operations = append(operations, node)
		}
		// The deparser writes CURRENT_TIMESTAMP and its like in lower case, but clients compare defaults with PostgreSQL's text.
		if function := node.GetSqlvalueFunction(); function != nil && function.Typmod < 0 {
			keyword := strings.TrimPrefix(function.Op.String(), "SVFOP_")
			placeholder := wrapperName + strings.ToLower(keyword) + "_"
			node.Node = pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(placeholder)}, 0).Node
			replacements = append(replacements, placeholder, keyword)
		}
		if array := node.GetAIndirection().GetArg(); array != nil && array.GetColumnRef() == nil {
			operations = append(operations, array)
		}
		return true
	})
	for _, operation := range operations {
		operation.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(wrapperName)}, []*pg.Node{{Node: operation.Node}}, 0).Node
	}
	tree, err := pg.Parse("SELECT NULL")
	if err != nil {
		return "", err
	}
	tree.Stmts[0].Stmt.GetSelectStmt().TargetList[0].GetResTarget().Val = root
	text, err := pg.Deparse(tree)
	return strings.NewReplacer(append(replacements, wrapperName, "")...).Replace(strings.TrimPrefix(text, "SELECT ")), err
}

// isOperation reports whether the text of node has an operator outside any parentheses.
func isOperation(node *pg.Node) bool {
	switch kind := node.Node.(type) {
	case *pg.Node_AExpr:
		return kind.AExpr.Kind != pg.A_Expr_Kind_AEXPR_NULLIF
	case *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CollateClause, *pg.Node_JsonIsPredicate:
		return true
	case *pg.Node_SubLink:
		return kind.SubLink.Testexpr != nil
	case *pg.Node_FuncCall:
		return kind.FuncCall.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX // Includes AT TIME ZONE.
	case *pg.Node_AConst:
		return kind.AConst.GetIval().GetIval() < 0 || strings.HasPrefix(kind.AConst.GetFval().GetFval(), "-")
	}
	return false
}

// FormatQuery is FormatExpression for a SELECT or VALUES.
func FormatQuery(query *pg.Node) (string, error) {
	text, err := FormatExpression(&pg.Node{Node: &pg.Node_SubLink{SubLink: &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: query}}})
	return strings.TrimSuffix(strings.TrimPrefix(text, "("), ")"), err
}

// ParseQuery parses a result of FormatQuery.
func ParseQuery(text string) (*pg.Node, error) {
	node, err := ParseExpression("(" + text + ")")
	return node.GetSubLink().GetSubselect(), err
}
