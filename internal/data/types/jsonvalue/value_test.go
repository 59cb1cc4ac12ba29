package jsonvalue

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

func TestLimits(t *testing.T) {
	for text, code := range map[string]string{
		strings.Repeat("[", maxDepth+1) + strings.Repeat("]", maxDepth+1): pgerrcode.StatementTooComplex,
		"1e100000": pgerrcode.ProgramLimitExceeded,
		"[" + strings.Repeat("1e300,", 10_000) + "0]": pgerrcode.ProgramLimitExceeded,
	} {
		_, err := Normalize([]byte(text))
		require.True(t, sqlerror.HasCode(err, code), "%.20s: %v", text, err)
	}
	_, err := Value("[" + strings.Repeat(`"`+strings.Repeat("x", 1000)+`", `, 500) + "1]").Contains(Value("[" + strings.Repeat("1, ", 1000) + "1]"))
	require.True(t, sqlerror.HasCode(err, pgerrcode.ProgramLimitExceeded), "%v", err)
}

func FuzzNormalize(f *testing.F) {
	for _, text := range []string{`1e308`, `5e-324`, ` {"b" :[ "\\", {"]\"":null} ],"a":1,"a":-0.10} `, `"\ufffd"`, `[1,`, `{"a"}`, `"\`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		// A store can be asked to compare any bytes.
		require.NotPanics(t, func() { Value(text).AppendSortKey(nil) })
		normalized, err := Normalize(text)
		if err != nil {
			return
		}
		repeated, err := Normalize(normalized)
		require.NoError(t, err)
		require.Equal(t, normalized, repeated)
		if json.Unmarshal(text, new(any)) == nil {
			require.JSONEq(t, string(text), string(normalized))
		}
	})
}
