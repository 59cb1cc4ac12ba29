package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func checkRows(t *testing.T, page *Page, firstRow, endRow int, pageEntries []entry) {
	var rows Rows
	require.NoError(t, page.DecodeRows(&rows, firstRow, endRow, AllFields))
	for index, expected := range pageEntries[firstRow:endRow] {
		if !bytes.Equal(rows.Key(index), expected.key) || !bytes.Equal(rows.Value(index), expected.value) {
			t.Fatalf("row %d is %.200x = %.200x, expected %.200x = %.200x", firstRow+index, rows.Key(index), rows.Value(index), expected.key, expected.value)
		}
	}
}

// checkFile compares scans, point reads and seeks of arbitrary bounds with entries.
func checkFile(t *testing.T, random *rand.Rand, file *testFile, entries []entry) {
	var page Page
	firstRows := []int{0}
	for number := range file.index.PageCount() {
		require.NoError(t, file.index.VerifyPage(number, file.getPage(number)))
		require.NoError(t, page.Load(file.index, file.getPage(number)))
		pageEntries := entries[firstRows[number]:]
		checkRows(t, &page, 0, page.RowCount(), pageEntries)
		endRow := random.IntN(page.RowCount() + 1)
		checkRows(t, &page, random.IntN(endRow+1), endRow, pageEntries)
		firstRows = append(firstRows, firstRows[number]+page.RowCount())
	}
	require.Equal(t, len(entries), firstRows[file.index.PageCount()])
	require.Equal(t, file.summary.Properties, file.index.Properties())

	for _, e := range entries {
		for _, target := range [][]byte{e.key, mutateBytes(random, e.key)} {
			expectedRow, isExpected := searchEntries(entries, target)
			number := file.index.FindPage(target)
			err := page.Load(file.index, file.getPage(number))
			row, isEqual := page.SeekKey(target)
			if err != nil || firstRows[number]+row != expectedRow || isEqual != isExpected {
				t.Fatalf("SeekKey(%x) = %d, %t, %v; expected %d, %t", target, firstRows[number]+row, isEqual, err, expectedRow, isExpected)
			}
			if isEqual && (!bytes.Equal(page.AppendValue(nil, row, AllFields), entries[expectedRow].value) || page.Err() != nil) {
				t.Fatalf("key %x has a wrong value, error %v", target, page.Err())
			}
			if isEqual {
				checkPackedValue(t, file.index, &page, row, []FieldMask{AllFields, FieldMask(uint64(expectedRow) * goldenRatio)}[expectedRow%2])
			}
		}
	}
}

func checkPackedValue(t *testing.T, index *Index, page *Page, row int, fields FieldMask) {
	expected := page.AppendValue(nil, row, fields)
	packed, isPacked := page.AppendPackedValue(nil, index, row, fields, 2*MaxEntrySize)
	if !isPacked || !bytes.Equal(index.AppendUnpackedValue(nil, packed), expected) {
		t.Fatalf("fields %x of row %d are packed as %.200x (%t), which does not decode to %.200x", fields, row, packed, isPacked, expected)
	}
	if _, isPacked := page.AppendPackedValue(nil, index, row, fields, len(packed)-1); isPacked {
		t.Fatalf("row %d was packed into %d bytes, above maxLength", row, len(packed))
	}
}

func TestRandomLayoutsRoundTrip(t *testing.T) {
	writer := newTestWriter()
	for seed := range 60 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := newRandom(seed)
			entries := drawEntries(random)
			if seed%4 == 0 {
				entries = sortEntries(append(entries, drawEntries(random)...))
			}
			checkFile(t, random, buildFile(t, writer, entries), entries)
		})
	}
}

func TestExtremeSizesRoundTrip(t *testing.T) {
	random := newRandom(1)
	lengths := []int{0, 1 << 20, 10, 4070, 4080, 4090, 10, 8192, 2048, 2048, 2048, 0, 32 << 20, 1}
	mixedEntries := generateTextEntries(1, len(lengths), func(row int) string {
		data := make([]byte, lengths[row])
		_, _ = rand.NewChaCha8([32]byte{byte(row)}).Read(data)
		return string(data)
	})
	var longKeyEntries []entry
	for index := range byte(6) {
		longKeyEntries = append(longKeyEntries, entry{key: append(bytes.Repeat([]byte{1}, 20_000), index)})
	}
	for name, entries := range map[string][]entry{
		"no entries":         nil,
		"empty entry":        {{}},
		"mixed sizes":        mixedEntries,
		"long keys":          longKeyEntries,
		"most rows per page": generateTextEntries(1, 20_000, func(int) string { return "" }),
		"equal long values":  generateTextEntries(1, 40, func(int) string { return strings.Repeat("x", 100_000) }),
	} {
		t.Run(name, func(t *testing.T) { checkFile(t, random, buildFile(t, newTestWriter(), entries), entries) })
	}
}

func TestFieldMaskKeepsSelectedFields(t *testing.T) {
	const fieldCount = 70
	layout := newLayout(1, 1, append([]types.Type{types.Int8}, slices.Repeat([]types.Type{types.Bytea}, fieldCount)...)...)
	random := newRandom(1)
	var entries []entry
	for id := range 300 {
		row := []types.Datum{types.NewInt(int64(id))}
		for range fieldCount {
			row = append(row, []types.Datum{types.Null, types.NewInt(random.Int64N(999)), types.NewText("abc")}[random.IntN(3)])
		}
		rowLayout := *layout
		rowLayout.StoredColumns = layout.StoredColumns[:random.IntN(fieldCount+1)]
		entries = append(entries, encodeEntry(&rowLayout, row...))
	}
	// A field that a value lacks is left out, because it differs from NULL.
	selectFields := func(value []byte, fields FieldMask) (selected []string) {
		for index, field := range types.AppendElements(nil, types.NewBytes(value[min(1, len(value)):])) {
			if fields>>min(index, 63)&1 != 0 {
				selected = append(selected, string(field.AppendPacked(nil)))
			}
		}
		return selected
	}
	file := buildFile(t, newTestWriter(), entries)
	var page Page
	var rows Rows
	require.NoError(t, page.Load(file.index, file.getPage(0)))
	for _, fields := range []FieldMask{0, 1, 0b10100, 1 << 30, 1 << 31, 1<<50 | 2, 1 << 63} {
		require.NoError(t, page.DecodeRows(&rows, 0, page.RowCount(), fields))
		for row := range page.RowCount() {
			require.Equal(t, entries[row].key, rows.Key(row))
			require.Equal(t, selectFields(entries[row].value, fields), selectFields(rows.Value(row), fields))
			require.Equal(t, string(rows.Value(row)), string(page.AppendValue(nil, row, fields)))
			if fields == 1 {
				require.LessOrEqual(t, len(rows.Value(row)), 5)
			}
		}
	}
}

func TestDecodingDoesNotAllocate(t *testing.T) {
	entries := generateOrders(t, 5000)
	file := buildFile(t, newTestWriter(), entries)
	var page Page
	var rows Rows
	var value []byte
	require.Zero(t, testing.AllocsPerRun(10, func() {
		_ = page.Load(file.index, file.getPage(file.index.FindPage(entries[2000].key)))
		row, _ := page.SeekKey(entries[2000].key)
		value = page.AppendValue(value[:0], row, AllFields)
		_ = page.DecodeRows(&rows, 0, page.RowCount(), AllFields)
	}))
	require.Equal(t, entries[2000].value, value)
}
