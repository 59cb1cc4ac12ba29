// Package typestest generates SQL values for property tests, with a bias toward each type's extremes.
package typestest

import (
	"math"
	"strings"

	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

// ColumnTypes lists the types that a table column can have.
var ColumnTypes = []types.Type{
	types.Bool, types.Int2, types.Int4, types.Int8, types.Numeric, types.Float4, types.Float8, types.Text,
	types.Bytea, types.Date, types.Timestamp, types.TimestampTZ, types.Interval, types.UUID, types.Bpchar,
}

// MustParse returns the value with a text format, and panics if there is none.
func MustParse(dataType types.Type, text string) types.Datum {
	value, err := types.ParseText(dataType, text, nil)
	if err != nil {
		panic(err)
	}
	return value
}

// DrawType returns one of ColumnTypes.
func DrawType(t *rapid.T) types.Type { return rapid.SampledFrom(ColumnTypes).Draw(t, "type") }

// DrawNullable returns a value of dataType, or sometimes NULL.
func DrawNullable(t *rapid.T, dataType types.Type) types.Datum {
	if rapid.IntRange(0, 7).Draw(t, "null selector") == 7 {
		return types.Null
	}
	return DrawValue(t, dataType)
}

var specialTexts = map[types.Kind]string{
	types.KindNumeric:     "NaN Infinity -Infinity 0 0.00 1 1.0 -1 -1.0001 0.9999 10000 1e-300 -1e300",
	types.KindFloat4:      "NaN Infinity -Infinity 0 -0 1e-45 3.4e38",
	types.KindFloat8:      "NaN Infinity -Infinity 0 -0 5e-324 -5e-324 9007199254740992",
	types.KindDate:        "infinity -infinity 5874897-12-31 2024-11-03",
	types.KindTimestamp:   "infinity -infinity 2024-11-03 2024-11-03T01:30",
	types.KindTimestampTZ: "infinity -infinity 2024-11-03T04:00Z 2024-11-03T05:30Z 2024-11-03T06:30Z",
	types.KindInterval:    "infinity -infinity P1M P30D PT720H PT-1S",
}

// DrawValue returns a non-NULL value of dataType.
func DrawValue(t *rapid.T, dataType types.Type) types.Datum {
	if dataType.IsArray {
		elements := make([]types.Datum, rapid.IntRange(0, 4).Draw(t, "length"))
		for index := range elements {
			elements[index] = DrawNullable(t, dataType.Element())
		}
		return types.NewArray(elements)
	}
	if texts := specialTexts[dataType.Kind]; texts != "" && rapid.IntRange(0, 2).Draw(t, "special selector") == 0 {
		return MustParse(dataType, rapid.SampledFrom(strings.Fields(texts)).Draw(t, "special"))
	}
	drawInt := func(least, greatest int64) int64 { return rapid.Int64Range(least, greatest).Draw(t, "integer") }
	switch dataType.Kind {
	case types.KindBool:
		return types.NewInt(drawInt(0, 1))
	case types.KindNumeric:
		return MustParse(dataType, rapid.StringMatching(`-?[019]{1,22}(\.[059]{1,9})?`).Draw(t, "numeric"))
	case types.KindFloat4:
		return types.NewFloat(float64(rapid.Float32().Draw(t, "float")))
	case types.KindFloat8:
		return types.NewFloat(rapid.Float64().Draw(t, "float"))
	case types.KindText, types.KindBpchar:
		return types.NewText(rapid.StringOfN(rapid.SampledFrom([]rune("ab\x01\n\r\\\"',;.N{ %é\ufeff\U0010ffff")), 0, 5, -1).Draw(t, "text"))
	case types.KindBytea:
		return types.NewBytes(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 'a', 0xfe, 0xff}), 0, 4).Draw(t, "bytes"))
	case types.KindUUID:
		return types.NewBytes(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "uuid"))
	case types.KindDate:
		return types.NewInt(drawInt(datetime.MakeDate(-4713, 11, 24), datetime.MakeDate(5874897, 12, 31)))
	case types.KindTimestamp, types.KindTimestampTZ:
		return types.NewInt(drawInt(datetime.MakeDate(-4713, 11, 26)*datetime.Day, datetime.MakeDate(294276, 12, 30)*datetime.Day))
	case types.KindInterval:
		interval := datetime.Interval{Microseconds: drawInt(math.MinInt64+1, math.MaxInt64-1), Days: rapid.Int32().Draw(t, "days"), Months: rapid.Int32().Draw(t, "months")}
		return types.NewBytes(interval.AppendBinary(nil))
	default:
		return types.NewInt(drawInt(dataType.GetIntegerRange()))
	}
}
