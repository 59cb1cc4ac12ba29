package decimal

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawNumber(t *rapid.T) (Number, *big.Rat) {
	text := rapid.StringMatching(`-?[0-9]{1,30}(\.[0-9]{1,20})?`).Draw(t, "number")
	number, err := Parse(text)
	require.NoError(t, err)
	exact, _ := new(big.Rat).SetString(text)
	return number, exact
}

func TestArithmeticMatchesRationals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, exactLeft := drawNumber(t)
		right, exactRight := drawNumber(t)
		require.Equal(t, exactLeft.Cmp(exactRight), Compare(left, right))
		// FloatString rounds halves away from zero, as numeric does.
		check := func(operation func(left, right Number) (Number, error), exact *big.Rat) {
			actual, err := operation(left, right)
			require.NoError(t, err)
			expected, err := Parse(exact.FloatString(actual.Scale()))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		check(Add, new(big.Rat).Add(exactLeft, exactRight))
		check(Subtract, new(big.Rat).Sub(exactLeft, exactRight))
		check(Multiply, new(big.Rat).Mul(exactLeft, exactRight))
		check(func(left, _ Number) (Number, error) { return left.Round(3, HalfAwayFromZero) }, exactLeft)
		if right.Sign() != 0 {
			check(Divide, new(big.Rat).Quo(exactLeft, exactRight))
		}
	})
}

// The addends are on both sides of IsSmall, and enough to overflow an int64.
func TestSumMatchesRationals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum Sum
		exactSum, scale := new(big.Rat), 0
		for _, text := range rapid.SliceOf(rapid.StringMatching(`-?(0|[0-9]{1,17})(\.0{0,9}[0-9]{1,9})?|9{16}\.99`)).Draw(t, "addends") {
			number, err := Parse(text)
			require.NoError(t, err)
			exact, _ := new(big.Rat).SetString(text)
			for range 12 {
				sum.Add(number)
				exactSum.Add(exactSum, exact)
			}
			scale = max(scale, number.Scale())
		}
		actual, err := sum.GetResult()
		require.NoError(t, err)
		require.Equal(t, exactSum.FloatString(scale), actual.String())
	})
}

func TestDivideChoosesScale(t *testing.T) {
	for expected, operands := range map[string][2]int64{
		"0.33333333333333333333": {1, 3}, "3.3333333333333333": {10, 3}, "33333.333333333333": {100000, 3},
	} {
		quotient, err := Divide(FromInt(operands[0], 0), FromInt(operands[1], 0))
		require.NoError(t, err)
		require.Equal(t, expected, quotient.String())
	}
}
