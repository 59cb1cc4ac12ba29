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

const executionNumberName = "execution_number"

// NewExecutionNumber returns a volatile bigint that has another value in each evaluation of a statement.
func NewExecutionNumber() Expr {
	return (&function{name: executionNumberName, result: types.Int8, volatility: volatile, evaluate: func(ctx *Context, _ arguments) (types.Datum, error) {
		return types.NewInt(int64(ctx.VolatileCallCount)), nil
	}}).newCall()
}

// IsExecutionNumber reports whether node is a result of NewExecutionNumber.
func IsExecutionNumber(node Expr) bool {
	call, isCall := node.(*Call)
	return isCall && call.function.name == executionNumberName
}
