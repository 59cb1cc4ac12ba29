package expr

import "math"

// wideFloat is the unevaluated sum of two floats, which has about 106 bits of precision.
type wideFloat struct{ high, low float64 }

var wideLn2 = wideFloat{math.Ln2, 2.3190468138462996e-17}

func addExactly(left, right float64) wideFloat {
	sum := left + right
	rightPart := sum - left
	return wideFloat{sum, (left - (sum - rightPart)) + (right - rightPart)}
}

func (w wideFloat) add(other wideFloat) wideFloat {
	sum := addExactly(w.high, other.high)
	return addExactly(sum.high, sum.low+w.low+other.low)
}

func (w wideFloat) multiply(other wideFloat) wideFloat {
	// The conversion keeps the compiler from fusing the product with a later addition.
	product := float64(w.high * other.high)
	return addExactly(product, math.FMA(w.high, other.low, math.FMA(w.low, other.high, math.FMA(w.high, other.high, -product))))
}

func (w wideFloat) divide(divisor float64) wideFloat {
	quotient := w.high / divisor
	return addExactly(quotient, (math.FMA(-quotient, divisor, w.high)+w.low)/divisor)
}

// computeExpMinusOne sums the Taylor series. The magnitude of w must not exceed ln(2) / 2.
func (w wideFloat) computeExpMinusOne() (sum wideFloat) {
	const termCount = 22
	for index := termCount; index > 0; index-- {
		sum = sum.add(wideFloat{high: 1}).multiply(w).divide(float64(index))
	}
	return sum
}

// raiseToPower is math.Pow with a single rounding. The error of math.Pow grows with the exponent, to thousands of units in the last place.
func raiseToPower(base, exponent float64) float64 {
	estimate := math.Pow(base, exponent)
	isSpecial := estimate == 0 || math.IsNaN(base+exponent+estimate) || math.IsInf(estimate, 0) || math.IsInf(base, 0) || math.Abs(base) == 1
	if isSpecial || exponent == 0 || exponent == 0.5 || exponent == 1 || exponent == 2 {
		return estimate
	}
	fraction, scale := math.Frexp(math.Abs(base))
	if fraction < math.Sqrt2/2 {
		fraction, scale = 2*fraction, scale-1
	}
	// One step of Newton's method doubles the precision of the logarithm.
	logarithm := wideFloat{high: math.Log(fraction)}
	residual := wideFloat{high: -logarithm.high}.computeExpMinusOne().multiply(wideFloat{high: fraction}).add(wideFloat{high: fraction - 1})
	logarithm = logarithm.add(residual).add(wideLn2.multiply(wideFloat{high: float64(scale)})).multiply(wideFloat{high: exponent})

	resultScale := math.Round(logarithm.high / math.Ln2)
	result := logarithm.add(wideLn2.multiply(wideFloat{high: -resultScale})).computeExpMinusOne().add(wideFloat{high: 1})
	return math.Copysign(math.Ldexp(result.high, int(resultScale)), estimate)
}
