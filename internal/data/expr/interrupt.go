package expr

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// interruptInterval is the work between two checks of the Interrupter. A unit of work is about that of reading one byte.
const interruptInterval = 1 << 20

// Interrupter ends or pauses a long evaluation.
type Interrupter interface {
	// CheckInterrupt may block. Its error becomes that of the evaluation, and every later call must repeat it.
	CheckInterrupt() error
}

// NewInterrupter returns the Interrupter that ends an evaluation with the cause of ctx.
func NewInterrupter(ctx context.Context) Interrupter { return contextInterrupter{ctx} }

type contextInterrupter struct{ ctx context.Context }

func (i contextInterrupter) CheckInterrupt() error { return context.Cause(i.ctx) }

// planningInterrupter leaves a long evaluation to the execution, which can be canceled.
type planningInterrupter struct{}

var errPlanningWork = sqlerror.New(pgerrcode.ProgramLimitExceeded, "the expression is too expensive to evaluate during planning")

func (planningInterrupter) CheckInterrupt() error { return errPlanningWork }

// countWork is the cancellation point of expressions. It precedes or accompanies work that grows with the size of a value.
func (c *Context) countWork(unitCount int) error {
	c.workCount += unitCount
	if c.workCount < interruptInterval {
		return nil
	}
	return c.checkInterrupt()
}

// checkInterrupt keeps workCount after an error, so that a caller that ignores the error gets it again at once.
func (c *Context) checkInterrupt() error {
	if c.Interrupter != nil {
		if err := c.Interrupter.CheckInterrupt(); err != nil {
			return err
		}
	}
	c.workCount = 0
	return nil
}

// countNumericWork counts the digits of a large numeric, which can be 10,000 times its size. value may be NULL, or the
// empty result of a failed operation.
func (c *Context) countNumericWork(value types.Datum) error {
	const unitsPerDigit = 16
	if !value.Numeric().HasHeader() || value.Numeric().IsSmall() {
		return nil
	}
	return c.countWork(unitsPerDigit * value.Numeric().GetMaxTextBytes())
}

// CountAggregateWork precedes the addition of a value of t to an aggregate. It returns the error of the Interrupter.
func (c *Context) CountAggregateWork(t types.Type, value types.Datum) error {
	const unitsPerValue = 8
	if t.Kind == types.KindNumeric && !t.IsArray {
		if err := c.countNumericWork(value); err != nil {
			return err
		}
	}
	return c.countWork(unitsPerValue + len(value.Bytes()))
}

// interruptibleComparator is for repeated comparisons, each of which can read both values whole.
type interruptibleComparator struct {
	ctx        *Context
	comparator types.Comparator
	// err is that of the Interrupter. Once it is set, all values are equal.
	err error
}

// compare orders NULL last.
func (c *interruptibleComparator) compare(left, right types.Datum) int {
	if c.err == nil {
		c.err = c.ctx.countWork(1 + len(left.Bytes()) + len(right.Bytes()))
	}
	if c.err != nil {
		return 0
	}
	return types.CompareInOrder(c.comparator, left, right, false, false)
}
