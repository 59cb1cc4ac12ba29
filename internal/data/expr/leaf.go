package expr

import (
	"fmt"
	"math"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Column reads row[Slot].
type Column struct {
	Slot int
	// Name is for display only.
	Name     string
	DataType types.Type
}

// NewColumn returns a reference to row[slot].
func NewColumn(slot int, name string, dataType types.Type) *Column {
	return &Column{Slot: slot, Name: name, DataType: dataType}
}

func (c *Column) Eval(_ *Context, row []types.Datum) (types.Datum, error) { return row[c.Slot], nil }
func (c *Column) Type() types.Type                                        { return c.DataType }
func (c *Column) String() string                                          { return c.Name }
func (c *Column) Operands() []Expr                                        { return nil }
func (c *Column) WithOperands([]Expr) Expr                                { return c }

// Constant is a literal value. One of type Unknown holds the literal's text, or NULL.
type Constant struct {
	Value    types.Datum
	DataType types.Type
	// AssignedTypes, unless it is nil, collects the types that constructors give to a quoted literal.
	AssignedTypes *[]types.Type
	// Identifiers, unless it is nil, replaces that of the session if the literal names an object.
	Identifiers types.IdentifierResolver
}

// NewConstant returns a constant. NewConstant(types.NewText(s), types.Unknown) is a quoted literal.
func NewConstant(value types.Datum, dataType types.Type) *Constant {
	return &Constant{Value: value, DataType: dataType}
}

// NewBoolean returns TRUE or FALSE.
func NewBoolean(value bool) Expr { return NewConstant(types.NewBool(value), types.Bool) }

// ParseNumberLiteral returns the integer, bigint or numeric constant that text denotes.
func ParseNumberLiteral(text string) (*Constant, error) {
	if value, err := types.ParseText(types.Int8, text, nil); err == nil {
		if value.Int() >= math.MinInt32 && value.Int() <= math.MaxInt32 {
			return NewConstant(value, types.Int4), nil
		}
		return NewConstant(value, types.Int8), nil
	}
	value, err := types.ParseText(types.Numeric, text, nil)
	if err != nil {
		return nil, err
	}
	return NewConstant(value, types.Numeric), nil
}

func (c *Constant) Eval(*Context, []types.Datum) (types.Datum, error) { return c.Value, nil }
func (c *Constant) Type() types.Type                                  { return c.DataType }
func (c *Constant) Operands() []Expr                                  { return nil }
func (c *Constant) WithOperands([]Expr) Expr                          { return c }

func (c *Constant) String() string {
	text := types.FormatText(c.DataType, c.Value)
	switch {
	case c.Value.IsNull():
		return "NULL"
	case c.DataType == types.Bool:
		return fmt.Sprint(c.Value.Bool())
	case c.DataType.IsNumber() && !strings.ContainsAny(text, "IN"):
		return text
	}
	return types.QuoteText(text)
}

// Parameter reads Context.Parameters[Index]. Index is 0 for $1.
type Parameter struct {
	Index    int
	DataType types.Type
	// owner receives the inferred type, if DataType is Unknown.
	owner *ParameterTypes
}

// ParameterTypes collects the types of a statement's parameters while it is bound. An entry that
// is Unknown is set when a constructor infers its type.
type ParameterTypes struct{ Types []types.Type }

// NewParameter returns a reference to parameter index, and extends Types to include it.
func (p *ParameterTypes) NewParameter(index int) Expr {
	for len(p.Types) <= index {
		p.Types = append(p.Types, types.Unknown)
	}
	return &Parameter{Index: index, DataType: p.Types[index], owner: p}
}

// inferType returns the reference to an untyped parameter that is used as a target value.
func (p *Parameter) inferType(target types.Type) (Expr, error) {
	inferred := &p.owner.Types[p.Index]
	if *inferred != types.Unknown && *inferred != target {
		return nil, sqlerror.Newf(pgerrcode.AmbiguousParameter, "inconsistent types deduced for parameter %s", p).
			WithDetail(fmt.Sprintf("%s versus %s", *inferred, target))
	}
	*inferred = target
	return &Parameter{Index: p.Index, DataType: target}, nil
}

func (p *Parameter) Eval(ctx *Context, _ []types.Datum) (types.Datum, error) {
	return ctx.Parameters[p.Index], nil
}
func (p *Parameter) Type() types.Type         { return p.DataType }
func (p *Parameter) String() string           { return fmt.Sprintf("$%d", p.Index+1) }
func (p *Parameter) Operands() []Expr         { return nil }
func (p *Parameter) WithOperands([]Expr) Expr { return p }
