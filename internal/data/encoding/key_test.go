package encoding

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

func drawKeyColumn(t *rapid.T, position int, dataType types.Type) KeyColumn {
	return KeyColumn{Column: position, Type: dataType, IsDescending: rapid.Bool().Draw(t, "descending"), NullsFirst: rapid.Bool().Draw(t, "nulls first")}
}

func compareInSQLOrder(column KeyColumn, left, right types.Datum) int {
	switch {
	case left.IsNull() && right.IsNull():
		return 0
	case left.IsNull() || right.IsNull():
		if left.IsNull() == column.NullsFirst {
			return -1
		}
		return 1
	case column.IsDescending:
		left, right = right, left
	}
	return types.GetComparator(column.Type)(left, right)
}

func TestKeyOrderIsSQLOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, elementType := range typestest.ColumnTypes {
			for _, dataType := range []types.Type{elementType, elementType, elementType, elementType.Array()} {
				column := drawKeyColumn(t, 0, dataType)
				left, right := typestest.DrawNullable(t, dataType), typestest.DrawNullable(t, dataType)
				// One buffer has spare capacity and one has none, since integers take different paths.
				leftKey, rightKey := column.Append(AppendIndexID(nil, 7), left), column.Append(AppendIndexID(make([]byte, 0, 64), 7), right)
				order := compareInSQLOrder(column, left, right)
				require.Equal(t, order, bytes.Compare(leftKey, rightKey), "%s: %x, %x", dataType, leftKey, rightKey)
				if order < 0 {
					require.Negative(t, bytes.Compare(AppendKeyEnd(bytes.Clone(leftKey)), rightKey), "a later column could change the order")
				}

				require.Equal(t, len(leftKey), GetPrefixLength(column.Append(bytes.Clone(leftKey), right)))
				require.True(t, HasWholePrefix(leftKey))
				require.False(t, HasWholePrefix(leftKey[:len(leftKey)-1]))
				isInValues := bytes.Compare(column.AppendValuesStart(nil), leftKey[IndexIDLength:]) <= 0 &&
					bytes.Compare(leftKey[IndexIDLength:], column.AppendValuesEnd(nil)) < 0
				require.Equal(t, !left.IsNull(), isInValues)
			}
		}
	})
}

func TestPrefixBoundsHoldExactlyTheExtensions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		column := drawKeyColumn(t, 0, rapid.SampledFrom([]types.Type{types.Text, types.Bytea}).Draw(t, "type"))
		prefix := typestest.DrawValue(t, column.Type).Bytes()
		start, end := column.AppendPrefixStart([]byte{9}, prefix), column.AppendPrefixEnd([]byte{9}, prefix)
		for length := range len(prefix) + 1 {
			value := append(bytes.Clone(prefix[:length]), typestest.DrawValue(t, column.Type).Bytes()...)
			key := column.Append([]byte{9}, types.NewBytes(value))
			require.Equal(t, bytes.HasPrefix(value, prefix), bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0)
		}
	})
}

// TestStoredFormat fails if the bytes change, which would make existing data unreadable.
func TestStoredFormat(t *testing.T) {
	for _, test := range []struct {
		dataType          types.Type
		text, key, packed string
	}{
		{types.Int8, "0", "18", "0a"},
		{types.Int8, "88", "7058", "0158"},
		{types.Int8, "-257", "16feff", "02fffe"},
		{types.Float8, "-1", "10c010000000000000", "08000000000000f0bf"},
		{types.Text, "ab", "78616200", "426162"},
		{types.Bytea, `\x000102`, "78010101020200", "43000102"},
		{types.Numeric, "-1.50", "7802fcfefefefdccfeff00", "4c000200004000000200011388"},
		{types.Date, "2000-01-03", "1a", "0c"},
		{types.Interval, "1 mon", "79800000000000001e0000000000000000", "5000000000000000000000000000000001"},
	} {
		value := typestest.MustParse(test.dataType, test.text)
		require.Equal(t, test.key, hex.EncodeToString(KeyColumn{Type: test.dataType}.Append(nil, value)), test.text)
		require.Equal(t, test.packed, hex.EncodeToString(value.AppendPacked(nil)), test.text)
	}
}

func TestFormatKey(t *testing.T) {
	key := KeyColumn{Type: types.Int8, IsDescending: true}.Append(AppendIndexID(nil, 3), types.NewInt(-300))
	key = KeyColumn{Type: types.Text}.Append(key, types.NewText("a"))
	require.Equal(t, `/3/-300/"a"/NULL/0xff`, FormatKey(AppendKeyEnd(KeyColumn{}.Append(key, types.Null))))
}
