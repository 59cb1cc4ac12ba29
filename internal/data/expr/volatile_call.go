package expr

import "ordex.invalid/ordex.git/internal/data/types"

// NewVolatileCall returns a call of a function that another package implements, and that reads or changes state
// outside the snapshot. Its result is NULL if an argument is.
func NewVolatileCall(name string, result types.Type, parameters []types.Type, operands []Expr, evaluate func(*Context, []types.Datum) (types.Datum, error)) (Expr, error) {
	functions := registry{}
	functions.addVolatile(name, result, func(ctx *Context, values arguments) (types.Datum, error) {
		return evaluate(ctx, values[:len(parameters)])
	}, parameters...)
	overload, operands, err := resolveFunction(name, functions[name], operands)
	if err != nil {
		return nil, err
	}
	return overload.newCall(operands...), nil
}

// NewVolatileListCall is NewVolatileCall for any number of arguments, which may be NULL.
func NewVolatileListCall(name string, result types.Type, parameters []types.Type, operands []Expr, evaluate func(*Context, []types.Datum) (types.Datum, error)) (Expr, error) {
	overload, operands, err := resolveFunction(name, []*function{{
		name: name, parameters: parameters, result: result, volatility: volatile, acceptsNull: true, evaluateList: evaluate,
	}}, operands)
	if err != nil {
		return nil, err
	}
	return overload.newCall(operands...), nil
}
