package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// BindConversion binds the USING expression of ALTER COLUMN ... TYPE, and casts it to the type of column. Slot i
// is column i of table.
func BindConversion(node *pg.Node, table *catalog.Table, column *catalog.Column) (expr.Expr, error) {
	b, s := newTableBinder(table)
	b.columnTypes = append([]types.Type{column.Type}, b.columnTypes...)
	value, err := b.bindExpression(s.withClause("transform expressions"), node)
	if err != nil {
		return nil, err
	}
	return b.castForAssignment(value, column.Name, column.Type, "the USING expression", noLocation)
}
