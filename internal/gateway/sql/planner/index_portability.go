package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// IsIndexRefusedByPostgres reports whether PostgreSQL takes an expression of index, which is in table, as not immutable.
func IsIndexRefusedByPostgres(table *catalog.Table, index *catalog.Index) bool {
	// Only the definition tells the cast of a typed constant from a literal.
	for _, expression := range index.ListExpressions() {
		root, err := parser.ParseExpression(table.ExpandExpression(expression.Definition))
		if err != nil {
			continue
		}
		b, _ := findTypes(root, table)
		if containsNode(func(node *pg.Node) bool {
			source, target := b.nodeTypes[node.GetTypeCast().GetArg()], b.nodeTypes[node]
			return source != types.Unknown && target != types.Unknown && expr.IsStableCastInPostgres(source, target)
		}, root) {
			return true
		}
	}
	return index.HasStableCastInPostgres()
}
