package parser

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// statementDepth is the nesting that a dump's statement adds to a stored expression.
const statementDepth = 4

// FormatExpression returns SQL text that ParseExpression turns back into node. The deparser makes mistakes,
// so it parses the text again, and fails unless that gives the same tree.
func FormatExpression(node *pg.Node) (string, error) {
	expected := syntaxtree.CloneWithoutLocations(node)
	f := formatter{wrapperName: "_" + strings.ToLower(rand.Text()), isBare: map[*pg.Node]bool{}}
	text, err := f.format(proto.CloneOf(expected))
	if err != nil {
		return "", err
	}
	actual, err := ParseExpression(strings.Repeat("(", statementDepth) + text + strings.Repeat(")", statementDepth))
	if err != nil && !sqlerror.HasCode(err, pgerrcode.SyntaxError) {
		return "", err
	}
	if err != nil || !proto.Equal(expected, syntaxtree.CloneWithoutLocations(actual)) {
		return "", newUnstorableError()
	}
	return text, nil
}

func newUnstorableError() *sqlerror.Error {
	return sqlerror.NewUnsupported("storing this syntax in a view, default, constraint or index")
}

// formatter corrects the deparser by changing its input, and then its output.
//
// The deparser omits parentheses that the meaning depends on, and a tree has no node for them. So each nested
// operation is wrapped in a call of the random wrapperName, which is then removed from the text. Other text that
// it would write wrongly is hidden behind a placeholder.
type formatter struct {
	wrapperName string
	// operations has the nodes to wrap, and isBare those in a position where the grammar allows no parentheses.
	operations []*pg.Node
	isBare     map[*pg.Node]bool
	// replacements has pairs of a placeholder and its text.
	replacements []string
}

func (f *formatter) format(root *pg.Node) (string, error) {
	f.isBare[root] = true
	// Frameworks compare a default such as ('now'::text)::date with PostgreSQL's text.
	if operand := root.GetTypeCast().GetArg(); operand.GetTypeCast().GetArg().GetAConst() != nil {
		f.operations = append(f.operations, operand)
	}
	syntaxtree.WalkMessages(root, f.correctMessage)
	for _, operation := range f.operations {
		operation.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(f.wrapperName)}, []*pg.Node{{Node: operation.Node}}, 0).Node
	}
	tree, err := parseInC("SELECT NULL", 2)
	if err != nil {
		return "", err
	}
	tree.Stmts[0].Stmt.GetSelectStmt().TargetList[0].GetResTarget().Val = root
	text, err := deparseInC(tree)
	return strings.NewReplacer(append(f.replacements, f.wrapperName, "")...).Replace(strings.TrimPrefix(text, "SELECT ")), err
}

// addPlaceholder returns a name that stands for text.
func (f *formatter) addPlaceholder(text string) string {
	placeholder := f.wrapperName + strconv.Itoa(len(f.replacements)) + "_"
	f.replacements = append(f.replacements, placeholder, text)
	return placeholder
}

// quoteName corrects a name that the deparser writes without quotes.
func (f *formatter) quoteName(name *string) {
	if *name != "" {
		*name = f.addPlaceholder(QuoteName(*name))
	}
}

func (f *formatter) correctMessage(message proto.Message) {
	switch message := message.(type) {
	case *pg.Node:
		f.correctNode(message)
	case *pg.A_Indirection:
		if message.Arg.GetColumnRef() == nil {
			f.operations = append(f.operations, message.Arg)
		}
	case *pg.RangeFunction:
		for _, function := range message.Functions {
			f.isBare[function.GetList().Items[0]] = true
		}
	case *pg.WindowDef:
		f.quoteName(&message.Name)
		if slices.Contains([]string{"partition", "range", "rows", "groups"}, message.Refname) {
			message.Refname = f.addPlaceholder(`"` + message.Refname + `"`)
		}
	case *pg.NamedArgExpr:
		f.quoteName(&message.Name)
	case *pg.FuncCall:
		// A plain call of pg_catalog.overlay would get the SQL syntax.
		if names := message.Funcname; len(names) == 2 && names[1].GetString_().GetSval() == "overlay" && message.Funcformat != pg.CoercionForm_COERCE_SQL_SYNTAX {
			f.quoteName(&names[0].GetString_().Sval)
		}
	case *pg.JoinExpr:
		if message.JoinUsingAlias != nil {
			f.quoteName(&message.JoinUsingAlias.Aliasname)
		}
	case *pg.TypeCast:
		// 't'::boolean would become true, which gives its column another name.
		if literal := message.Arg.GetAConst().GetSval(); literal.GetSval() == "t" || literal.GetSval() == "f" {
			literal.Sval = f.addPlaceholder(literal.Sval)
		}
	case *pg.TypeName:
		for _, modifier := range message.Typmods {
			f.isBare[modifier] = true
		}
		// The deparser writes a space before this precision, and clients compare defaults with PostgreSQL's text.
		if names := message.Names; len(names) == 2 && names[1].GetString_().GetSval() == "timestamptz" && len(message.Typmods) == 1 {
			text := fmt.Sprintf("timestamp(%d) with time zone", message.Typmods[0].GetAConst().GetIval().GetIval())
			message.Names, message.Typmods = []*pg.Node{pg.MakeStrNode(f.addPlaceholder(text))}, nil
		}
		// pg_catalog.bpchar would become char, which is char(1).
		if names := message.Names; len(names) == 2 && names[1].GetString_().GetSval() == "bpchar" && len(message.Typmods) == 0 {
			f.quoteName(&names[0].GetString_().Sval)
		}
	}
}

func (f *formatter) correctNode(node *pg.Node) {
	if !f.isBare[node] && isOperation(node) {
		f.operations = append(f.operations, node)
	}
	// The deparser writes CURRENT_TIMESTAMP and its like in lower case, but clients compare defaults with PostgreSQL's text.
	if function := node.GetSqlvalueFunction(); function != nil && function.Typmod < 0 {
		keyword := strings.TrimPrefix(function.Op.String(), "SVFOP_")
		placeholder := f.wrapperName + strings.ToLower(keyword)
		f.replacements = append(f.replacements, placeholder+"()", keyword)
		node.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(placeholder)}, nil, 0).Node
	}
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

// QuoteName returns name as an SQL identifier, in double quotes only if it needs them.
func QuoteName(name string) string {
	// Only the start of a single word is scanned, since the scanner takes many times the size of its input. No keyword is as long.
	const maxScannedBytes = 64
	if strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_0123456789") == "" {
		if scan, err := pg.Scan(name[:min(len(name), maxScannedBytes)]); err == nil && len(scan.Tokens) == 1 &&
			(scan.Tokens[0].Token == pg.Token_IDENT || scan.Tokens[0].KeywordKind == pg.KeywordKind_UNRESERVED_KEYWORD) {
			return name
		}
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}
