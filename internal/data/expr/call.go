package expr

import (
	"fmt"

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
	// ignoresSessionAbbreviations marks a copy from IgnoreSessionAbbreviations.
	ignoresSessionAbbreviations bool
	// refusesHostZone marks a copy from RefuseHostZone.
	refusesHostZone bool
	// isLegacy is set in the legacyVariant of an overload.
	isLegacy      bool
	legacyVariant *function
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
	if c.function.volatility == volatile {
		ctx.VolatileCallCount++
	}
	if c.function.evaluate == nil {
		values := make([]types.Datum, len(c.Arguments))
		heldBytes, isNull, err := c.evalArguments(ctx, row, values)
		if isNull {
			return types.Null, err
		}
		result, err := c.function.evaluateList(ctx, values)
		if heldBytes >= MinCountedBytes {
			result = c.detachResult(result, values)
		}
		return result, err
	}
	var values arguments
	heldBytes, isNull, err := c.evalArguments(ctx, row, values[:])
	if isNull {
		return types.Null, err
	}
	if heldBytes < MinCountedBytes {
		return c.function.evaluate(ctx, values)
	}
	result, err := c.function.evaluate(ctx, values)
	return c.detachResult(result, values[:]), err
}

// detachResult copies a result that may be a small part of a large computed argument. It would keep all of that
// in memory, but count only with its own length.
func (c *Call) detachResult(result types.Datum, values []types.Datum) types.Datum {
	for index, argument := range c.Arguments {
		if byteCount := len(values[index].Bytes()); byteCount < MinCountedBytes || len(result.Bytes()) >= byteCount-byteCount/8 {
			continue
		}
		switch StripRelabel(argument).(type) {
		case *Column, *Constant, *Parameter:
		default:
			return result.Clone()
		}
	}
	return result
}

// evalArguments fills values. isNull reports that the call fails or is NULL without being made.
func (c *Call) evalArguments(ctx *Context, row, values []types.Datum) (heldBytes int, isNull bool, err error) {
	for index, argument := range c.Arguments {
		if heldBytes < MinCountedBytes {
			values[index], err = argument.Eval(ctx, row)
		} else {
			values[index], err = ctx.evalHolding(heldBytes, argument, row)
		}
		if err != nil {
			return 0, true, err
		}
		isNull = isNull || values[index].IsNull()
		heldBytes += len(values[index].Bytes())
	}
	if heldBytes > 0 {
		if err := ctx.countWork(heldBytes); err != nil {
			return 0, true, err
		}
	}
	// A function whose result can be much larger than its arguments reserves that itself.
	if heldBytes >= MinCountedBytes && c.function.result.Size() < 0 && c.function.syntax != relabelSyntax {
		err = ctx.Reserve(2 * heldBytes)
	}
	return heldBytes, err != nil || isNull && !c.function.acceptsNull, err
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

// NewStableCall returns a call of a function that another package defines. It receives NULL arguments too.
func NewStableCall(name string, result types.Type, parameters []types.Type, operands []Expr, evaluate func([]types.Datum) (types.Datum, error)) (Expr, error) {
	return NewSessionCall(name, result, parameters, operands, func(_ *Context, values []types.Datum) (types.Datum, error) { return evaluate(values) })
}

// NewSessionCall is NewStableCall for a function that needs the context.
func NewSessionCall(name string, result types.Type, parameters []types.Type, operands []Expr, evaluate func(*Context, []types.Datum) (types.Datum, error)) (Expr, error) {
	overload, operands, err := resolveFunction(name, []*function{{
		name: name, parameters: parameters, result: result, volatility: stable, acceptsNull: true,
		evaluateList: evaluate,
	}}, operands)
	if err != nil {
		return nil, err
	}
	return overload.newCall(operands...), nil
}
