package planner

import (
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// RemoveRefusedCollations returns root, a stored CHECK of table, or a copy without the COLLATE clauses that would fail its
// evaluation. Cluster version 1 ignored them, and no later version has evaluated them, so every stored row satisfies the result.
func RemoveRefusedCollations(root *pg.Node, table *catalog.Table) *pg.Node {
	if !containsNode(func(node *pg.Node) bool { return node.GetCollateClause() != nil }, root) {
		return root
	}
	result := proto.CloneOf(root)
	_, err := BindCheck(root, table, true)
	if sqlerror.HasCode(err, pgerrcode.CollationMismatch) || sqlerror.HasCode(err, pgerrcode.FeatureNotSupported) {
		removeCollations(result)
		return result
	}
	matches := listRefusedMatches(result, table)
	if len(matches) == 0 {
		return root
	}
	for _, match := range matches {
		removeCollations(match)
	}
	return result
}

func removeCollations(root *pg.Node) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		for node.GetCollateClause() != nil {
			node.Node = node.GetCollateClause().Arg.Node
		}
		return true
	})
}

// listRefusedMatches returns the calls of ~* and !~* in root that fail for every value, since they have a constant
// non-ASCII pattern and an explicit collation "C".
func listRefusedMatches(root *pg.Node, table *catalog.Table) (matches []*pg.Node) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		call := node.GetAExpr()
		if call.GetLexpr() == nil || strings.TrimPrefix(getLastString(call.Name), "!") != "~*" {
			return true
		}
		b, s := newTableBinder(table)
		operands, err := b.setLegacy(true).bindExpressions(s, []*pg.Node{call.Lexpr, call.Rexpr})
		if err != nil || !(b.operandCollation &^ implicitC).isASCII() {
			return true
		}
		if pattern, isConstant := operands[1].(*expr.Constant); isConstant && utf8.RuneCount(pattern.Value.Bytes()) < len(pattern.Value.Bytes()) {
			matches = append(matches, node)
		}
		return true
	})
	return matches
}

// updateCollations is RemoveRefusedCollations for stored text.
func updateCollations(table *catalog.Table, text string) string {
	if !strings.Contains(text, "COLLATE") {
		return text
	}
	root, err := parser.ParseExpression(text)
	if err != nil {
		return text
	}
	if result := RemoveRefusedCollations(root, table); result != root {
		if updated, err := parser.FormatExpression(result); err == nil {
			return updated
		}
	}
	return text
}
