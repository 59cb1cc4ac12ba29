package encoding

import (
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

func TestDecoderRestoresIdenticalValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := &IndexLayout{IndexID: 1, IsUnique: rapid.Bool().Draw(t, "unique")}
		row := make([]types.Datum, 12)
		for position := range row {
			dataType := typestest.DrawType(t)
			row[position] = typestest.DrawNullable(t, dataType)
			switch rapid.IntRange(0, 2).Draw(t, "role") {
			case 0:
				layout.KeyColumns = append(layout.KeyColumns, drawKeyColumn(t, position, dataType))
			case 1:
				layout.SuffixColumns = append(layout.SuffixColumns, drawKeyColumn(t, position, dataType))
			default:
				layout.StoredColumns = append(layout.StoredColumns, StoredColumn{Column: position, Type: dataType, Missing: types.NewInt(-1)})
			}
		}
		key, isUnique := layout.AppendKey(nil, row)
		value := layout.AppendValue(nil, row)
		hasNull := slices.ContainsFunc(layout.KeyColumns, func(column KeyColumn) bool { return row[column.Column].IsNull() })
		require.Equal(t, layout.IsUnique && !hasNull, isUnique)

		// A column that is added after the entry was written has its default.
		row = append(row, typestest.DrawNullable(t, types.Text))
		layout.StoredColumns = append(layout.StoredColumns, StoredColumn{Column: len(row) - 1, Type: types.Text, Missing: row[len(row)-1]})

		var slots []ColumnSlot
		for slot, column := range rapid.SliceOfN(rapid.IntRange(0, len(row)-1), 0, 16).Draw(t, "columns") {
			slots = append(slots, ColumnSlot{Column: column, Slot: slot})
		}
		decoder, err := NewDecoder(layout, slots)
		require.NoError(t, err)
		projected, err := decoder.AppendProjection(nil, key, value)
		require.NoError(t, err)
		for _, value := range [][]byte{value, projected} {
			decoded := make([]types.Datum, len(slots))
			require.NoError(t, decoder.Decode(key, value, decoded, new([]byte)))
			for _, pair := range slots {
				require.True(t, decoded[pair.Slot].IsIdentical(row[pair.Column]), "column %d", pair.Column)
			}
		}
	})
}

// newOrderEntry returns the primary index entry of a typical row, and a decoder of all its columns.
func newOrderEntry(t testing.TB) (layout *IndexLayout, decoder *Decoder, row []types.Datum, key, value []byte) {
	layout = &IndexLayout{IndexID: 1, KeyColumns: []KeyColumn{{Type: types.Int8}}, IsUnique: true}
	row, slots := []types.Datum{types.NewInt(1234567)}, []ColumnSlot{{}}
	for _, column := range []struct {
		dataType types.Type
		text     string
	}{
		{types.Int8, "12345"}, {types.Int8, "321"}, {types.TimestampTZ, "2024-05-06 07:08:09"}, {types.Text, "shipped"},
		{types.Int8, "129900"}, {types.Text, "1600 Amphitheatre Parkway, Mountain View, California 94043"},
	} {
		layout.StoredColumns = append(layout.StoredColumns, StoredColumn{Column: len(row), Type: column.dataType})
		slots, row = append(slots, ColumnSlot{len(row), len(row)}), append(row, typestest.MustParse(column.dataType, column.text))
	}
	decoder, err := NewDecoder(layout, slots)
	require.NoError(t, err)
	key, _ = layout.AppendKey(nil, row)
	return layout, decoder, row, key, layout.AppendValue(nil, row)
}

func TestDecoderRefusesDamagedEntries(t *testing.T) {
	layout, decoder, row, key, value := newOrderEntry(t)
	for _, entry := range [][2][]byte{{key[:len(key)-1], value}, {key, value[:len(value)-1]}, {key, append([]byte{valueVersion + 1}, value[1:]...)}} {
		require.True(t, sqlerror.HasCode(decoder.Decode(entry[0], entry[1], row, new([]byte)), pgerrcode.DataCorrupted))
	}
	_, err := NewDecoder(layout, []ColumnSlot{{Column: len(row)}})
	require.ErrorContains(t, err, "does not hold column")
}

func TestDecodeDoesNotAllocate(t *testing.T) {
	_, decoder, row, key, value := newOrderEntry(t)
	var scratch []byte
	require.Zero(t, testing.AllocsPerRun(10, func() { _ = decoder.Decode(key, value, row, &scratch) }))
}

// FuzzDecode checks that no decoder, key or value causes a panic or another kind of error.
func FuzzDecode(f *testing.F) {
	_, decoder, row, key, value := newOrderEntry(f)
	f.Add(decoder.AppendPacked(nil), key, value)
	f.Fuzz(func(t *testing.T, packedDecoder, key, value []byte) {
		require.LessOrEqual(t, GetPrefixLength(key), len(key))
		require.NotEmpty(t, FormatKey(key))
		decoder, err := UnpackDecoder(packedDecoder, len(row))
		if err != nil {
			return
		}
		_, projectionErr := decoder.AppendProjection(nil, key, value)
		for _, err := range []error{projectionErr, decoder.Decode(key, value, row, new([]byte))} {
			require.True(t, err == nil || sqlerror.HasCode(err, pgerrcode.DataCorrupted))
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	_, decoder, row, key, value := newOrderEntry(b)
	var scratch []byte
	for b.Loop() {
		_ = decoder.Decode(key, value, row, &scratch)
	}
}

func BenchmarkEncode(b *testing.B) {
	layout, _, row, key, value := newOrderEntry(b)
	for b.Loop() {
		key, _ = layout.AppendKey(key[:0], row)
		value = layout.AppendValue(value[:0], row)
	}
}
