package pushdown

import (
	"errors"
	"time"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Prefilter is a condition for which CanAttempt holds, as a term of a filter. An entry also passes if the
// condition fails, so the gateway must evaluate it again.
type Prefilter struct{ expr.Expr }

func (p *Prefilter) Eval(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	value, err := p.Expr.Eval(ctx, row)
	return types.NewBool(err != nil || value.Bool()), nil
}

func (p *Prefilter) Operands() []expr.Expr                       { return []expr.Expr{p.Expr} }
func (p *Prefilter) WithOperands(operands []expr.Expr) expr.Expr { return &Prefilter{operands[0]} }

// isSessionUTC is the operand of a utcOnly.
type isSessionUTC struct{ expr.Expr }

func (*isSessionUTC) Eval(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
	return types.NewBool(ctx.Location == nil || ctx.Location == time.UTC), nil
}

// utcOnly is a call that reads the time zone. It fails in any zone but UTC, since the store's machine may
// have other rules for that zone than the gateway's.
type utcOnly struct {
	expr.Expr
	isUTC expr.Expr
}

var errTimeZone = errors.New("the time zone of the session is not UTC")

func (u *utcOnly) Eval(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	if isUTC, _ := u.isUTC.Eval(ctx, row); !isUTC.Bool() {
		return types.Null, errTimeZone
	}
	return u.Expr.Eval(ctx, row)
}
