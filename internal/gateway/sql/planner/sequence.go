package planner

import (
	"cmp"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

// SequenceSource generates the values of identity columns. The Session of the expr.Context implements it.
type SequenceSource interface {
	// GetNextValue returns the next value of the identity, serial or hidden key column at position in table.
	GetNextValue(table *catalog.Table, position int) (int64, error)
}

// SequenceFunctions is implemented by the Session of the expr.Context.
type SequenceFunctions interface {
	// CallSequenceFunction evaluates nextval, setval, currval or lastval. arguments are those after the sequence.
	CallSequenceFunction(name string, sequenceID uint32, arguments []types.Datum) (int64, error)
}

func isSequenceFunction(name string, argumentCount int) bool {
	switch name {
	case "lastval":
		return argumentCount == 0
	case "nextval", "currval":
		return argumentCount == 1
	}
	return name == "setval" && (argumentCount == 2 || argumentCount == 3)
}

// sequenceCall has as its first operand, if any, the OID of the sequence.
type sequenceCall struct {
	name     string
	operands []expr.Expr
}

func (c *sequenceCall) Eval(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	source, isSource := ctx.Session.(SequenceFunctions)
	if !isSource {
		return types.Null, sqlerror.NewUnsupported(c.name + " in this context")
	}
	values := make([]types.Datum, max(len(c.operands), 1))
	for i, operand := range c.operands {
		value, err := operand.Eval(ctx, row)
		if err != nil || value.IsNull() {
			return types.Null, err
		}
		values[i] = value
	}
	value, err := source.CallSequenceFunction(c.name, pgcatalog.ConvertOIDToID(values[0].Int()), values[1:])
	return types.NewInt(value), err
}

func (c *sequenceCall) String() string {
	texts := make([]string, len(c.operands))
	for i, operand := range c.operands {
		texts[i] = operand.String()
	}
	return c.name + "(" + strings.Join(texts, ", ") + ")"
}

func (c *sequenceCall) Type() types.Type      { return types.Int8 }
func (c *sequenceCall) Operands() []expr.Expr { return c.operands }
func (c *sequenceCall) WithOperands(operands []expr.Expr) expr.Expr {
	return &sequenceCall{c.name, operands}
}
func (c *sequenceCall) HasSideEffect() {}

func (b *binder) bindSequenceCall(s *scope, name string, nodes []*pg.Node) (expr.Expr, error) {
	call := &sequenceCall{name: name}
	for i, node := range nodes {
		bind := b.bindExpression
		if i == 0 {
			bind = b.bindSequenceName
		}
		operand, err := bind(s, node)
		if err != nil {
			return nil, err
		}
		operand, err = expr.NewCast(operand, [...]types.Type{types.OID, types.Int8, types.Bool}[i], expr.Implicit)
		if sqlerror.HasCode(err, pgerrcode.DatatypeMismatch) {
			return nil, sqlerror.Newf(pgerrcode.UndefinedFunction, "function %s does not exist for the type of argument %d", name, i+1)
		} else if err != nil {
			return nil, err
		}
		call.operands = append(call.operands, operand)
	}
	return call, nil
}

// bindSequenceName returns an OID. In stored text, a literal stands for the sequence that it named at the definition.
func (b *binder) bindSequenceName(s *scope, node *pg.Node) (expr.Expr, error) {
	literal := cmp.Or(node.GetTypeCast().GetArg(), node).GetAConst().GetSval()
	if b.stored == nil || literal == nil {
		return b.bindSystemCall(s, []*pg.Node{node}, func(objects *pgcatalog.Objects, arguments []expr.Expr) (expr.Expr, error) {
			return objects.NewOIDCast("regclass", arguments[0])
		})
	}
	name := literal.Sval
	if b.stored.isBeingDefined {
		entry, err := b.catalog.ResolveRelationText(name)
		if err != nil {
			return nil, err
		}
		b.stored.addDependency(entry)
		name = catalog.FormatName(entry)
		call, err := parser.ParseExpression(catalog.FormatNextValueCall(name))
		if err != nil {
			return nil, err
		}
		node.Node = call.GetFuncCall().Args[0].Node
	}
	return expr.NewConstant(types.NewInt(pgcatalog.ConvertIDToOID(catalog.FindDependency(b.stored.dependencies, name).ID)), types.OID), nil
}
