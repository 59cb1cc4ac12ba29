package escrow

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// maxDigitCount keeps sums cheap, and far from the limits of the type numeric.
const maxDigitCount = 4096

// Number is an integer or a finite numeric. NULL stands for every other value, and results from an overflow or from operands
// of both kinds.
type Number struct{ types.Datum }

// NewNumber converts the value of an integer or a numeric.
func NewNumber(value types.Datum) Number {
	if number := decimal.Number(value.Bytes()); value.IsBytes() && (!number.HasHeader() || !number.IsFinite() || number.GetMaxTextBytes() > maxDigitCount) {
		return Number{}
	}
	return Number{value}
}

// Add returns n + other.
func (n Number) Add(other Number) Number {
	if sum := n.Int() + other.Int(); n.IsScalar() && other.IsScalar() && sum > n.Int() == (other.Int() > 0) {
		return Number{types.NewInt(sum)}
	}
	return n.applyDecimal(other, decimal.Add)
}

// Subtract returns n - other.
func (n Number) Subtract(other Number) Number {
	if difference := n.Int() - other.Int(); n.IsScalar() && other.IsScalar() && difference < n.Int() == (other.Int() > 0) {
		return Number{types.NewInt(difference)}
	}
	return n.applyDecimal(other, decimal.Subtract)
}

func (n Number) applyDecimal(other Number, compute func(left, right decimal.Number) (decimal.Number, error)) Number {
	if n.IsBytes() && other.IsBytes() {
		if result, err := compute(n.Bytes(), other.Bytes()); err == nil {
			return Number{types.NewBytes(result)}
		}
	}
	return Number{}
}

// removeScaleOf drops the trailing zeros that n may have got from delta, down to the scale of original. All are of one kind.
func (n Number) removeScaleOf(delta, original Number) Number {
	number := decimal.Number(n.Bytes())
	if !n.IsBytes() || number.Scale() > decimal.Number(delta.Bytes()).Scale() {
		return n
	}
	for scale := decimal.Number(original.Bytes()).Scale(); scale < number.Scale(); scale++ {
		if rounded, err := number.Round(scale, decimal.TowardZero); err == nil && decimal.Compare(rounded, number) == 0 {
			return Number{types.NewBytes(rounded)}
		}
	}
	return n
}

// compare orders two numbers of one kind.
func (n Number) compare(other Number) (order int, isComparable bool) {
	if n.IsBytes() && other.IsBytes() {
		return decimal.Compare(n.Bytes(), other.Bytes()), true
	}
	return cmp.Compare(n.Int(), other.Int()), n.IsScalar() && other.IsScalar()
}

// Direction is the side of an interval.
type Direction int

// The values are the signs of the changes that approach the bound.
const (
	Lower Direction = -1
	Upper Direction = 1
)

// exceeds reports whether n lies beyond other in direction.
func (n Number) exceeds(other Number, direction Direction) bool {
	order, isComparable := n.compare(other)
	return !isComparable || order == int(direction)
}

// Bound is one end of an interval. The zero value admits every number.
type Bound struct {
	Limit       Number
	IsExclusive bool
}

func (b *Bound) admits(value Number, direction Direction) bool {
	if b.Limit.IsNull() {
		return !value.IsNull()
	}
	order, isComparable := value.compare(b.Limit)
	return isComparable && order != int(direction) && (order != 0 || !b.IsExclusive)
}

func (a *Addition) getBound(direction Direction) *Bound {
	if direction == Lower {
		return &a.Min
	}
	return &a.Max
}

// Restrict intersects the interval of a with bound.
func (a *Addition) Restrict(direction Direction, bound Bound) {
	a.getBound(direction).restrict(bound, direction)
}

func (b *Bound) restrict(other Bound, direction Direction) {
	if b.admits(other.Limit, direction) {
		*b = other
	}
}
