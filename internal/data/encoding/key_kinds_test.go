package encoding

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

// sampleTexts has values of each kind, separated by semicolons. They favor the bytes that keys treat specially.
var sampleTexts = map[types.Kind]string{
	types.KindUnknown: ";a", types.KindVoid: "", types.KindJSON: "{};[1]",
	types.KindBool: "f;t", types.KindInt2: "-32768;0;256", types.KindInt4: "-1;0;65536", types.KindInt8: "-9223372036854775808;0;256",
	types.KindOID: "0;256;4294967295", types.KindRegConfig: "simple;english",
	types.KindNumeric: "-1;0;0.0001;1.0;NaN", types.KindFloat4: "-Infinity;-0;1;NaN", types.KindFloat8: "-1;0;5e-324;NaN",
	types.KindBpchar: ";a ;a\x01", types.KindChar: `;a;\000;\001;\377`, types.KindName: ";a;a\x01", types.KindVarchar: ";\x01;a", types.KindText: ";\x01;a;a\x01",
	types.KindBytea: `\x;\x00;\x0001;\x01;\xff`, types.KindUUID: "00000000-0000-0000-0000-000000000000;ff000000-0000-0000-0000-000000000100",
	types.KindDate: "-infinity;2000-01-01", types.KindTimestamp: "2000-01-01;infinity", types.KindTimestampTZ: "1999-12-31Z;2000-01-01Z",
	types.KindTime: "00:00;24:00", types.KindInterval: "-1 day;0;1 mon;30 days",
	types.KindJSONB: `null;0;"";[];{"a": [0]}`, types.KindTSVector: ";a;a:1 b:256", types.KindTSQuery: "a;a & !b;a <-> b:*",
	types.KindLSN: "0/0;0/1;0/100;0/101;0/FF00FF;1/0;1010101/1010101;FF000000/0;FFFFFFFF/FFFFFFFF", types.KindEnum: "low;high",
}

func TestKeysOfEveryKindRoundTrip(t *testing.T) {
	for kind := range types.KindEnum + 1 {
		require.Contains(t, sampleTexts, kind)
		elementType := types.Type{Kind: kind}
		if kind == types.KindEnum {
			elementType = types.NewEnumType(types.Enum{Members: []types.EnumMember{{Key: "a", Label: "low"}, {Key: "b", Label: "high"}}})
		}
		elements, arrays := []types.Datum{types.Null}, []types.Datum{types.Null}
		for text := range strings.SplitSeq(sampleTexts[kind], ";") {
			value := typestest.MustParse(elementType, text)
			elements, arrays = append(elements, value), append(arrays, types.NewArray([]types.Datum{value, value}))
		}
		for _, isDescending := range []bool{false, true} {
			checkKeyRoundTrip(t, KeyColumn{Type: elementType, IsDescending: isDescending}, elements)
			checkKeyRoundTrip(t, KeyColumn{Type: elementType.Array(), IsDescending: isDescending}, arrays)
		}
	}
}

// checkKeyRoundTrip checks the order of the values' keys, and that sorts and indexes restore them and the next column.
func checkKeyRoundTrip(t *testing.T, column KeyColumn, values []types.Datum) {
	layout := &IndexLayout{IndexID: 1, KeyColumns: []KeyColumn{column, {Column: 1, Type: types.Text}}, BucketCount: 16}
	decoder, err := NewDecoder(layout, []ColumnSlot{{0, 0}, {1, 1}})
	require.NoError(t, err)
	for _, value := range values {
		for _, other := range values {
			require.Equal(t, compareInSQLOrder(column, value, other), bytes.Compare(column.Append(nil, value), column.Append(nil, other)), "%+v %x", column, value.Bytes())
		}
		row, decoded := []types.Datum{value, types.NewText("next")}, make([]types.Datum, 2)
		key, _ := layout.AppendKey(nil, row)
		require.NoError(t, decoder.Decode(key, layout.AppendValue(nil, row), decoded, new([]byte)), "%+v %x", column, key)
		require.True(t, value.IsIdentical(decoded[0]) && decoded[1].Text() == "next", "%+v %x", column, key)

		sortKey := layout.KeyColumns[1].Append(column.Append(nil, value), row[1])
		require.Equal(t, key, column.InsertBucket(append(AppendIndexID(nil, 1), sortKey...), 0, layout.BucketCount))
		clear(decoded)
		DecodeKeyColumns(decoded, layout.KeyColumns, sortKey, new([]byte))
		require.True(t, (column.IsLossy() || value.IsIdentical(decoded[0])) && decoded[1].Text() == "next", "%+v %x", column, sortKey)
	}
}
