package logical

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

const sqlStateLength = 5

// DeferredError evaluates Operand for a row that the query may drop later. It is NULL if Operand has a data exception.
// With ReturnsError it is instead the SQLSTATE and the message of that exception, or NULL if there is none.
type DeferredError struct {
	Operand      expr.Expr
	ReturnsError bool
}

// Eval implements expr.Expr.
func (d *DeferredError) Eval(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	value, err := d.Operand.Eval(ctx, row)
	if err == nil && d.ReturnsError {
		return types.Null, nil
	} else if err == nil {
		return value, nil
	}
	switch failure := sqlerror.Convert(err); {
	case !pgerrcode.IsDataException(failure.Code):
		return types.Null, err
	case d.ReturnsError:
		return types.NewText(failure.Code + failure.Message), nil
	}
	return types.Null, nil
}

// Type implements expr.Expr.
func (d *DeferredError) Type() types.Type {
	if d.ReturnsError {
		return types.Text
	}
	return d.Operand.Type()
}

// String implements expr.Expr.
func (d *DeferredError) String() string {
	if d.ReturnsError {
		return "catch_error(" + d.Operand.String() + ")"
	}
	return "ignore_error(" + d.Operand.String() + ")"
}

// Operands implements expr.Expr.
func (d *DeferredError) Operands() []expr.Expr { return []expr.Expr{d.Operand} }

// WithOperands implements expr.Expr.
func (d *DeferredError) WithOperands(operands []expr.Expr) expr.Expr {
	return &DeferredError{operands[0], d.ReturnsError}
}

// GetCaughtError returns the error for caught, the value of a DeferredError with ReturnsError, or nil if that is NULL.
func GetCaughtError(caught types.Datum) error {
	if caught.IsNull() {
		return nil
	}
	text := string(caught.Bytes())
	return sqlerror.New(text[:sqlStateLength], text[sqlStateLength:])
}

// NewErrorCheck returns a condition that raises caught, the error of a DeferredError, and is true if that is NULL.
func NewErrorCheck(caught expr.Expr) (expr.Expr, error) {
	return expr.NewStableCall("raise_error", types.Bool, []types.Type{types.Text}, []expr.Expr{caught}, func(values []types.Datum) (types.Datum, error) {
		return types.NewBool(true), GetCaughtError(values[0])
	})
}
