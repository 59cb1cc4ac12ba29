package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// collation is that of a text value. All collations order by bytes, but under "C" only ASCII characters
// are letters. An expression takes the greatest collation of its operands.
type collation uint8

const (
	defaultCollation collation = iota
	// implicitC is that of a column.
	implicitC
	explicitDefault
	explicitC
)

func (c collation) isASCII() bool { return c == implicitC || c == explicitC }

// bindCollation accepts the names of byte order, which is the only order of text.
func (b *binder) bindCollation(s *scope, node *pg.CollateClause) (expr.Expr, error) {
	name, _ := getBuiltInName(node.Collname)
	if !slices.Contains([]string{"C", "POSIX", "default", "ucs_basic"}, name) {
		return nil, sqlerror.NewUnsupported(`collation "` + name + `"`)
	}
	value, err := b.bindExpression(s, node.Arg)
	if err == nil && value.Type() != types.Unknown && !value.Type().IsText() {
		return nil, sqlerror.Newf(pgerrcode.DatatypeMismatch, "collations are not supported by type %s", value.Type().Base())
	}
	b.operandCollation = explicitC
	if name == "default" {
		b.operandCollation = explicitDefault
	}
	return value, err
}

// deriveCollation records and returns the collation of value, whose operands have just been bound.
func (b *binder) deriveCollation(node *pg.Node, value expr.Expr) collation {
	if value.Type() != types.Unknown && !value.Type().Element().IsText() {
		return defaultCollation
	}
	result := b.operandCollation
	if node.GetColumnRef() != nil || node.GetSubLink() != nil {
		result = defaultCollation
		if b.isASCII(value) {
			result = implicitC
		}
	}
	if result != defaultCollation {
		b.collations[value] = result
	}
	return result
}

// isASCII reports whether a bound value has the collation "C".
func (b *binder) isASCII(value expr.Expr) bool {
	if recorded, ok := b.collations[value]; ok {
		return recorded.isASCII()
	}
	column, ok := value.(*expr.Column)
	return ok && b.asciiSlots.Has(column.Slot)
}

// inheritCollation gives column the collation of the values that it holds.
func (b *binder) inheritCollation(column *expr.Column, values ...expr.Expr) {
	if slices.ContainsFunc(values, b.isASCII) {
		b.asciiSlots.Add(column.Slot)
	}
}

// newCollatedCall returns nil unless the collation of the operands, which have just been bound, changes the call.
func (b *binder) newCollatedCall(name string, operands ...expr.Expr) (expr.Expr, error) {
	if !b.operandCollation.isASCII() || slices.Contains(operands, nil) {
		return nil, nil
	}
	return expr.NewASCIICall(name, operands)
}

// addTable allocates the slots of a table.
func (b *binder) addTable(descriptor *catalog.Table, alias string) *logical.Table {
	table := b.slots.AddTable(descriptor, alias)
	for position, column := range table.Columns {
		if column.Collation != "" {
			b.asciiSlots.Add(table.FirstSlot + position)
		}
	}
	return table
}
