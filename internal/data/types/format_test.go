package types_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

func TestFormatsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		location, err := types.LoadTimeZone(rapid.SampledFrom([]string{"UTC", "America/New_York", "asia/kolkata", "-3.5"}).Draw(t, "zone"))
		require.NoError(t, err)
		environment := &types.Environment{Location: location}
		for _, elementType := range typestest.ColumnTypes {
			for _, dataType := range []types.Type{elementType, elementType.Array()} {
				value := typestest.DrawValue(t, dataType)
				for _, format := range []types.Format{types.TextFormat, types.BinaryFormat} {
					data := types.GetOutputFunc(dataType, format)(nil, value, environment)
					parsed, err := types.GetInputFunc(dataType, format)(data, environment)
					require.NoError(t, err, "%s %q", dataType, data)
					require.True(t, parsed.IsIdentical(value), "%s %q", dataType, data)
				}
			}
		}
	})
}

func TestParseText(t *testing.T) {
	for _, test := range []struct {
		typeName        string
		modifiers       []int32
		input, expected string
	}{
		{"int2", nil, " -32768 ", "-32768"},
		{"int2", nil, "32768", "22003"},
		{"int4", nil, "010", "10"},
		{"int8", nil, "0x_ff", "255"},
		{"int8", nil, "1.0", "22P02"},
		{"numeric", nil, "1.50e1", "15.0"},
		{"numeric", []int32{4, 2}, "99.995", "22003"},
		{"numeric", []int32{2, -1}, "155", "160"},
		{"float8", nil, "1e15", "1e+15"},
		{"float8", nil, "1e-400", "22003"},
		{"varchar", []int32{2}, "éé  ", "éé"},
		{"varchar", []int32{2}, "ééé", "22001"},
		{"text", nil, "a\x00", "22021"},
		{"text", nil, "\xe9", "22021"},
		{"date", nil, "March 15, 44 BC", "0044-03-15 BC"},
		{"date", nil, "2023-02-29", "22008"},
		{"timestamp", []int32{0}, "2024-12-31 23:59:59.5", "2025-01-01 00:00:00"},
		{"timestamptz", nil, "2024-03-10 02:30 America/New_York", "2024-03-10 07:30:00+00"},
		{"timestamptz", nil, "2024-11-03 01:30 America/New_York", "2024-11-03 06:30:00+00"},
		{"interval", nil, "1.5 months ago", "-1 mons -15 days"},
		{"interval", []int32{1 << 3}, "2.5", "2 days"},
		{"bytea", nil, `a\000`, `\x6100`},
	} {
		dataType, err := types.LookupName(test.typeName, test.modifiers)
		require.NoError(t, err)
		if value, err := types.ParseText(dataType, test.input, nil); err != nil {
			require.Equal(t, test.expected, sqlerror.Convert(err).Code, "%s %q", dataType, test.input)
		} else {
			require.Equal(t, test.expected, types.FormatText(dataType, value), "%s %q", dataType, test.input)
		}
		restored, ok := types.LookupOID(dataType.OID(), dataType.Modifier())
		require.True(t, ok)
		require.Equal(t, dataType, restored)
	}
}

func TestPackedRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := []types.Datum{typestest.DrawNullable(t, types.Int8), types.NewText(strings.Repeat("x", rapid.IntRange(185, 200).Draw(t, "length")))}
		for _, dataType := range typestest.ColumnTypes {
			values = append(values, typestest.DrawNullable(t, dataType))
		}
		decoded := types.AppendElements(nil, types.NewArray(values))
		require.Len(t, decoded, len(values))
		for index, value := range values {
			require.True(t, value.IsIdentical(decoded[index]))
			packed := value.AppendPacked(nil)
			_, next := types.ReadPacked(packed[:len(packed)-1], 0)
			require.Negative(t, next, "a truncated value was accepted")
		}
	})
}

// FuzzInput checks that input is either refused with a client error, or gives a value that prints
// and parses back.
func FuzzInput(f *testing.F) {
	for _, seed := range []string{"1", "-1.5e3", "2024-01-05 04:05:06.7+02 BC", "1 day 2:03 ago", "P1DT2H", `{1,"a",NULL}`, `\x00`, "\x00\x01\x00\x00\x40\x00\x00\x02\x00\x07"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, elementType := range typestest.ColumnTypes {
			for _, dataType := range []types.Type{elementType, elementType.Array()} {
				for _, format := range []types.Format{types.TextFormat, types.BinaryFormat} {
					value, err := types.GetInputFunc(dataType, format)(data, &types.Environment{})
					if err != nil {
						require.Regexp(t, "^(22|0A|42)", sqlerror.Convert(err).Code, "%s: %v", dataType, err)
						require.NoError(t, types.CheckText([]byte(err.Error())))
						continue
					}
					text := types.FormatText(dataType, value)
					parsed, err := types.ParseText(dataType, text, nil)
					if elementType == types.Interval && err != nil {
						continue // As in PostgreSQL, the most negative fields print but do not parse.
					}
					require.NoError(t, err, "%s %q", dataType, text)
					require.Zero(t, types.GetComparator(dataType)(value, parsed), "%s %q", dataType, text)
				}
			}
		}
	})
}

var benchmarkValues = []struct {
	dataType types.Type
	text     string
}{
	{types.Int8, "1234567"}, {types.TimestampTZ, "2024-05-06 07:08:09.123456+00"}, {types.Numeric, "1234.56"},
	{types.Text, "1600 Amphitheatre Parkway, Mountain View, California 94043"},
}

func BenchmarkFormats(b *testing.B) {
	environment := &types.Environment{}
	for _, test := range benchmarkValues {
		for format, name := range []string{"text", "binary"} {
			value, output := typestest.MustParse(test.dataType, test.text), types.GetOutputFunc(test.dataType, types.Format(format))
			data, input := output(nil, value, environment), types.GetInputFunc(test.dataType, types.Format(format))
			b.Run("output/"+test.dataType.CatalogName()+"/"+name, func(b *testing.B) {
				buffer := make([]byte, 0, 128)
				for b.Loop() {
					output(buffer, value, environment)
				}
			})
			b.Run("input/"+test.dataType.CatalogName()+"/"+name, func(b *testing.B) {
				for b.Loop() {
					_, _ = input(data, environment)
				}
			})
		}
	}
}
