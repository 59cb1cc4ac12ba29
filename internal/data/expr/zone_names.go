package expr

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

// The abbreviations of the session's time zone take precedence in a zone name. The entries of an index are computed
// without a session, so the same call can have another value in a query.

// getZoneName returns the argument of c that names a time zone, or nil.
func (c *Call) getZoneName() Expr {
	switch {
	case c.function.name == "timezone" && len(c.Arguments) == 2 && c.Arguments[0].Type().IsText():
		return c.Arguments[0]
	case c.function.name == "date_trunc" && len(c.Arguments) == 3:
		return c.Arguments[2]
	}
	return nil
}

// IgnoreSessionAbbreviations returns a copy of root that reads zone names as the expression of an index does.
func IgnoreSessionAbbreviations(root Expr) Expr {
	return Rewrite(root, func(node Expr) Expr {
		call, isCall := node.(*Call)
		if !isCall || call.getZoneName() == nil {
			return nil
		}
		result := &Call{function: new(*call.function)}
		for _, argument := range call.Arguments {
			result.Arguments = append(result.Arguments, IgnoreSessionAbbreviations(argument))
		}
		result.function.ignoresSessionAbbreviations = true
		result.function.evaluate = func(ctx *Context, values arguments) (types.Datum, error) {
			location := ctx.Location
			ctx.Location = nil
			defer func() { ctx.Location = location }()
			return call.function.evaluate(ctx, values)
		}
		return result
	})
}

// NewSameZoneTest returns the condition under which two equal calls read their zone name alike, or nil if they always do.
func NewSameZoneTest(left, right Expr) Expr {
	leftCall, isLeftCall := left.(*Call)
	rightCall, isRightCall := right.(*Call)
	if !isLeftCall || !isRightCall || leftCall.function.ignoresSessionAbbreviations == rightCall.function.ignoresSessionAbbreviations {
		return nil
	}
	name := leftCall.getZoneName()
	if rightCall.function.ignoresSessionAbbreviations {
		name = rightCall.getZoneName() // That of an index has no parameters.
	}
	if constant, isConstant := name.(*Constant); isConstant && !datetime.MayBeSessionAbbreviation(constant.Value.Text()) {
		return nil
	} else if !isConstant {
		name = NewConstant(types.Null, types.Text) // It stands for every name.
	}
	return (&function{name: "has_default_meaning", result: types.Bool, volatility: stable, acceptsNull: true,
		evaluate: func(ctx *Context, values arguments) (types.Datum, error) {
			return types.NewBool(!datetime.RedefinesZoneName(ctx.Location, values[0].Text())), nil
		}}).newCall(name)
}

// MayUseHostZone reports whether root can read the zone localtime, as only an index of release 0.2 does.
func MayUseHostZone(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		if !isCall || call.getZoneName() == nil || call.function.refusesHostZone {
			return false
		}
		name, isConstant := call.getZoneName().(*Constant)
		return !isConstant || datetime.IsHostZone(name.Value.Text())
	})
}

// RefuseHostZone returns a copy of root that fails if it computes the zone name localtime, with which each machine
// would compute its own index keys.
func RefuseHostZone(root Expr) Expr {
	var operands []Expr
	for _, operand := range root.Operands() {
		operands = append(operands, RefuseHostZone(operand))
	}
	if operands == nil {
		return root
	}
	return refuseHostZoneInCall(root.WithOperands(operands))
}

func refuseHostZoneInCall(node Expr) Expr {
	call, isCall := node.(*Call)
	if !isCall || call.getZoneName() == nil {
		return node
	}
	nameIndex := 0
	if call.function.name == "date_trunc" {
		nameIndex = 2
	}
	result := &Call{Arguments: call.Arguments, function: new(*call.function)}
	result.function.refusesHostZone = true
	result.function.evaluate = func(ctx *Context, values arguments) (types.Datum, error) {
		if datetime.IsHostZone(values[nameIndex].Text()) {
			return types.Null, sqlerror.New(pgerrcode.InvalidParameterValue, `an index cannot use time zone "localtime", which can differ between machines`).
				WithHint("Name the time zone.")
		}
		return call.function.evaluate(ctx, values)
	}
	return result
}
