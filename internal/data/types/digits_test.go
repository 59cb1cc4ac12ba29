package types

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAppendDecimal(t *testing.T) {
	check := func(t require.TestingT, value int64) {
		require.Equal(t, "x"+strconv.FormatInt(value, 10), string(appendDecimal([]byte("x"), value)))
	}
	// The two halves of a word are computed independently, so this covers every value of both.
	for half := range int64(10001) {
		check(t, half)
		check(t, half*10000)
	}
	check(t, math.MinInt64)
	rapid.Check(t, func(t *rapid.T) { check(t, rapid.Int64().Draw(t, "value")) })
}
