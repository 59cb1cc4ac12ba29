// Package planner turns a syntax tree into a physical plan.
package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex/internal/sql/catalog"
	"ordex/internal/sql/expr"
	"ordex/internal/sql/parser"
	"ordex/internal/sql/types"
)

// Options are the inputs of Build other than the statement and the catalog.
type Options struct {
	// ParameterTypes has the types that the client declared. An unknown or missing type is inferred.
	ParameterTypes []types.Type
	// Literals, if set, are the literals of the statement text, which the plan may read as parameters.
	Literals []parser.Literal
}

// Build plans a statement for which parser.IsPlannable is true.
func Build(schema *catalog.Catalog, node *pg.Node, options Options) (*Statement, error) {
	panic("unimplemented")
}

// BindDefault binds the DEFAULT expression of a column, and casts it to the column's type.
func BindDefault(node *pg.Node, columnName string, columnType types.Type) (expr.Expr, error) {
	panic("unimplemented")
}

// BindCheck binds a CHECK expression of table. Slot i is the table's column i.
func BindCheck(node *pg.Node, table *catalog.Table) (expr.Expr, error) {
	panic("unimplemented")
}

// BindType resolves a type name with its modifiers.
func BindType(name *pg.TypeName) (types.Type, error) {
	panic("unimplemented")
}
