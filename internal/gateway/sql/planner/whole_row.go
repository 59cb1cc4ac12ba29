package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// bindArguments binds the arguments of the named function. Ordex has no record type, but a function that
// converts its arguments to JSON can take a whole row.
func (b *binder) bindArguments(s *scope, functionName string, nodes []*pg.Node) ([]expr.Expr, error) {
	if !expr.IsJSONFunction(functionName) {
		return b.bindExpressions(s, nodes)
	}
	arguments := make([]expr.Expr, len(nodes))
	for i, node := range nodes {
		var err error
		if item := s.findWholeRow(node); item != nil {
			b.recorder.recordWholeRow(node.GetColumnRef(), item)
			arguments[i], err = b.convertRowToJSON(item)
		} else {
			arguments[i], err = b.bindExpression(s, node)
		}
		if err != nil {
			return nil, err
		}
	}
	return arguments, b.checkComplexity()
}

// findWholeRow returns the FROM item that node stands for as name or name.*, or nil.
func (s *scope) findWholeRow(node *pg.Node) *source {
	reference := node.GetColumnRef()
	if reference == nil {
		return nil
	}
	qualifier := listStrings(reference.Fields)
	if isStar(reference) {
		qualifier = qualifier[:len(qualifier)-1]
	} else if column, err := s.resolveColumn(qualifier, noLocation); column != nil || err != nil {
		return nil
	}
	if len(qualifier) != 1 {
		return nil
	}
	item, err := s.findSource(qualifier, noLocation)
	if err != nil || item.isScalar() {
		return nil
	}
	return item
}

// isScalar reports whether the name of the item stands for its only column.
func (s *source) isScalar() bool { return s.isFunction && len(s.columns) == 1 }

func (b *binder) convertRowToJSON(item *source) (expr.Expr, error) {
	var operands []expr.Expr
	columns := item.rowColumns
	if columns == nil {
		columns = item.columns
	}
	for _, column := range columns {
		if column.fields != nil {
			return nil, newRecordError(noLocation)
		}
		operands = append(operands, expr.NewConstant(types.NewText(column.name), types.Text), column.value)
	}
	b.expressionCount += len(operands)
	row, err := expr.NewJSONRow(operands)
	if item.isFullyJoined {
		return nil, newUnsupportedError(noLocation, "a whole-row reference to a side of a FULL JOIN")
	}
	if item.marker == nil && item.outerJoin != nil {
		item.marker = b.slots.Define(item.outerJoin, "has "+item.name, expr.NewBoolean(true))
	}
	if err != nil || item.marker == nil {
		return row, err
	}
	return expr.NewOptionalJSONRow(row, item.marker), nil
}
