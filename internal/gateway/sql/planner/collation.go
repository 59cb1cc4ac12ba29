package planner

import (
	"math/bits"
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
// are letters. An expression has the union of the bits of its operands, in which an explicit one prevails.
type collation uint8

const (
	defaultCollation collation = 0
	// implicitC is that of a column.
	implicitC collation = 1 << iota
	explicitDefault
	explicitC
	explicitPOSIX
	explicitUCSBasic
)

var explicitCollations = map[string]collation{"default": explicitDefault, "C": explicitC, "POSIX": explicitPOSIX, "ucs_basic": explicitUCSBasic}

func (c collation) isASCII() bool { return c != defaultCollation && c&explicitDefault == 0 }

func (c collation) checkConflict() error {
	if bits.OnesCount8(uint8(c&^implicitC)) > 1 {
		return sqlerror.New(pgerrcode.CollationMismatch, "collation mismatch between explicit collations")
	}
	return nil
}

// bindCollation accepts the names of byte order, which is the only order of text.
func (b *binder) bindCollation(s *scope, node *pg.CollateClause) (expr.Expr, error) {
	name, _ := getBuiltInName(node.Collname)
	explicit, isKnown := explicitCollations[name]
	if !isKnown {
		return nil, sqlerror.NewUnsupported(`collation "` + name + `"`)
	}
	value, err := b.bindExpression(s, node.Arg)
	if err == nil && value.Type().IsArray && value.Type().Element().IsText() {
		return nil, sqlerror.NewUnsupported("COLLATE on an array expression")
	}
	if err == nil && value.Type() != types.Unknown && !value.Type().IsText() {
		return nil, sqlerror.Newf(pgerrcode.DatatypeMismatch, "collations are not supported by type %s", value.Type().Base())
	}
	b.operandCollation = explicit
	return value, err
}

// deriveCollation records and returns the collation of value, whose operands have just been bound.
func (b *binder) deriveCollation(node *pg.Node, value expr.Expr) (collation, error) {
	result := b.operandCollation
	if node.GetColumnRef() != nil || node.GetSubLink() != nil {
		result = defaultCollation
		if b.getCollation(value).isASCII() {
			result = implicitC
		}
	}
	if err := result.checkConflict(); err != nil || value.Type() != types.Unknown && !value.Type().Element().IsText() {
		return defaultCollation, err
	}
	if result != defaultCollation {
		b.collations[value] = result
	}
	return result, nil
}

// getCollation returns the common collation of bound values.
func (b *binder) getCollation(values ...expr.Expr) (common collation) {
	for _, value := range values {
		common |= b.collations[value]
		if column, ok := value.(*expr.Column); ok && b.asciiSlots.Has(column.Slot) {
			common |= implicitC
		}
	}
	return common
}

// inheritCollation gives column the collation of the values that it holds.
func (b *binder) inheritCollation(column *expr.Column, values ...expr.Expr) {
	if b.getCollation(values...).isASCII() {
		b.asciiSlots.Add(column.Slot)
	}
}

// mergeCollations is inheritCollation for values whose collations may conflict.
func (b *binder) mergeCollations(column *expr.Column, values []expr.Expr) error {
	b.inheritCollation(column, values...)
	return b.getCollation(values...).checkConflict()
}

// newCollatedCall returns nil unless the collation of the operands, which have just been bound, changes the call.
func (b *binder) newCollatedCall(name string, operands ...expr.Expr) (expr.Expr, error) {
	if !b.operandCollation.isASCII() || slices.Contains(operands, nil) {
		return nil, nil
	}
	return b.variant.NewASCIICall(name, operands)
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
