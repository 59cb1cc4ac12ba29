package expr

import (
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

func TestUnicodeVersionIsUnchanged(t *testing.T) {
	require.Equal(t, "15.0.0", unicode.Version, "other tables change the keys of stored indexes: add an upgrade step")
}
