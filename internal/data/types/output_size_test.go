package types_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestEstimateCoversOutputOfArrays(t *testing.T) {
	for elementType, text := range map[types.Type]string{
		types.Numeric: "{1e131071,-1e-16000,0,NaN,-Infinity,NULL}", types.Int8: "{0,-9223372036854775807,1000}", types.Bool: "{t,f,NULL}",
		types.Text: `{"","a \"b\" \\"}`, types.Bytea: `{"\\x00ff"}`, types.Float8: "{-1.7976931348623157e308}",
		types.TimestampTZ: `{"4000-01-01 01:02:03.456789 BC"}`, types.Interval: `{"-100000 years -11 mons -1000000 days -100000:00:00.000001"}`,
	} {
		value, err := types.ParseText(elementType.Array(), text, nil)
		require.NoError(t, err)
		for _, format := range []types.Format{types.TextFormat, types.BinaryFormat} {
			output := types.GetOutputFunc(elementType.Array(), format)(nil, value, &types.Environment{})
			require.GreaterOrEqual(t, types.EstimateOutputBytes(elementType.Array(), value), len(output), text)
		}
	}
}

func TestTextForMessagesIsCompactAndExact(t *testing.T) {
	arrayType := types.Numeric.Array()
	value, err := types.ParseText(arrayType, "{1e131071,-12345e5000,1.2300e-16000,-7e-2001,0e-3000,1.50,NaN,NULL}", nil)
	require.NoError(t, err)
	text := types.FormatText(arrayType, value)
	require.Less(t, len(text), 100)
	parsed, err := types.ParseText(arrayType, text, nil)
	require.NoError(t, err)
	require.True(t, parsed.IsIdentical(value), text)
}
