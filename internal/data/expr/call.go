package expr

import (
	"fmt"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// volatility says on what the result of a function depends besides its arguments.
type volatility uint8

const (
	immutable volatility = iota
	// stable results depend on the Context, and so are constant within a statement.
	stable
	volatile
)

// syntax says how a call is written.
type syntax uint8

const (
	functionSyntax syntax = iota
	operatorSyntax
	castSyntax
	// relabelSyntax is a cast that returns its argument.
	relabelSyntax
)

// arguments holds the values of a call. It is passed by value, so that a call does not allocate.
type arguments [3]types.Datum

type evaluator func(ctx *Context, values arguments) (types.Datum, error)

// function is one overload of a function or operator, or a cast.
type function struct {
	name       string
	syntax     syntax
	parameters []types.Type
	result     types.Type
	volatility volatility
	// acceptsNull is set if a NULL argument does not make the result NULL.
	acceptsNull bool
	// evaluateList replaces evaluate if a call can have more values than arguments holds. If both
	// are nil, PostgreSQL has the overload and Ordex refuses it.
	evaluate     evaluator
	evaluateList func(ctx *Context, values []types.Datum) (types.Datum, error)
}

// Call applies a function, an operator or a cast.
type Call struct {
	Arguments []Expr
	function  *function
}

// newCall applies f to operands that already have the right types.
func (f *function) newCall(operands ...Expr) Expr {
	call := &Call{Arguments: operands, function: f}
	if f.volatility != immutable {
		return call
	}
	return foldConstant(call)
}

func (c *Call) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	if c.function.evaluate == nil {
		values := make([]types.Datum, len(c.Arguments))
		if isNull, err := c.evalArguments(ctx, row, values); isNull {
			return types.Null, err
		}
		return c.function.evaluateList(ctx, values)
	}
	var values arguments
	if isNull, err := c.evalArguments(ctx, row, values[:]); isNull {
		return types.Null, err
	}
	return c.function.evaluate(ctx, values)
}

// evalArguments fills values. isNull reports that the call fails or is NULL without being made.
func (c *Call) evalArguments(ctx *Context, row, values []types.Datum) (isNull bool, err error) {
	for index, argument := range c.Arguments {
		if values[index], err = argument.Eval(ctx, row); err != nil {
			return true, err
		}
		isNull = isNull || values[index].IsNull()
	}
	return isNull && !c.function.acceptsNull, nil
}

func (c *Call) String() string {
	switch {
	case c.function.syntax == functionSyntax:
		return fmt.Sprintf("%s(%s)", c.function.name, joinStrings(c.Arguments, ", "))
	case c.function.syntax != operatorSyntax:
		return fmt.Sprintf("%s::%s", c.Arguments[0], c.function.name)
	case len(c.Arguments) == 1:
		return fmt.Sprintf("(%s %s)", c.function.name, c.Arguments[0])
	}
	return "(" + joinStrings(c.Arguments, " "+c.function.name+" ") + ")"
}
func (c *Call) Type() types.Type { return c.function.result }
func (c *Call) Operands() []Expr { return c.Arguments }
func (c *Call) WithOperands(operands []Expr) Expr {
	return &Call{Arguments: operands, function: c.function}
}

func returnArgument(_ *Context, values arguments) (types.Datum, error) { return values[0], nil }

// maxValueBytes limits the values that functions build, which no query budget accounts for.
const maxValueBytes = 16 << 20

func checkValueSize(byteCount int64) error {
	if byteCount > maxValueBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a computed value of %d bytes exceeds the limit of %d bytes", byteCount, maxValueBytes)
	}
	return nil
}
