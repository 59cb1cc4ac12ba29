package copyformat

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferGrowsOnlyWithinReservation(t *testing.T) {
	const limitBytes = 1 << 20
	errExhausted := errors.New("the memory is exhausted")
	in := input{source: strings.NewReader(strings.Repeat("a", 2*limitBytes)), maxRowBytes: MaxRowBytes, reserveMemory: func(totalBytes int) error {
		if totalBytes > limitBytes {
			return errExhausted
		}
		return nil
	}}
	_, err := in.require(2 * limitBytes)
	require.ErrorIs(t, err, errExhausted)
	require.LessOrEqual(t, cap(in.buffer), in.reservedBytes)
}
