package optimizer

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

const sqlStateLength = 5

// deferredError evaluates operand for a row that the query may drop later. It is NULL if operand has a data exception.
// With returnsError it is instead the SQLSTATE and the message of that exception, or NULL if there is none.
type deferredError struct {
	operand      expr.Expr
	returnsError bool
}

func (d *deferredError) Eval(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	value, err := d.operand.Eval(ctx, row)
	if err == nil && d.returnsError {
		return types.Null, nil
	} else if err == nil {
		return value, nil
	}
	switch failure := sqlerror.Convert(err); {
	case !pgerrcode.IsDataException(failure.Code):
		return types.Null, err
	case d.returnsError:
		return types.NewText(failure.Code + failure.Message), nil
	}
	return types.Null, nil
}

func (d *deferredError) Type() types.Type {
	if d.returnsError {
		return types.Text
	}
	return d.operand.Type()
}

func (d *deferredError) String() string {
	if d.returnsError {
		return "catch_error(" + d.operand.String() + ")"
	}
	return "ignore_error(" + d.operand.String() + ")"
}

func (d *deferredError) Operands() []expr.Expr { return []expr.Expr{d.operand} }

func (d *deferredError) WithOperands(operands []expr.Expr) expr.Expr {
	return &deferredError{operands[0], d.returnsError}
}

// newErrorCheck returns a condition that raises caught, the error of a deferredError, and is true if that is NULL.
func newErrorCheck(caught expr.Expr) expr.Expr {
	return requireBuilt(expr.NewStableCall("raise_error", types.Bool, []types.Type{types.Text}, []expr.Expr{caught}, func(values []types.Datum) (types.Datum, error) {
		if values[0].IsNull() {
			return types.NewBool(true), nil
		}
		text := string(values[0].Bytes())
		return types.Null, sqlerror.New(text[:sqlStateLength], text[sqlStateLength:])
	}))
}
