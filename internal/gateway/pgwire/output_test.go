package pgwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

func TestEmptyMessageHasItsField(t *testing.T) {
	encoded, err := newErrorResponse("ERROR", sqlerror.New("P0001", "")).Encode(nil)
	require.NoError(t, err)
	require.Contains(t, string(encoded), "\x00M\x00")
}
