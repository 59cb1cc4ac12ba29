package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

type entry struct{ key, value []byte }

// testFile is a file in memory that counts its reads.
type testFile struct {
	data      []byte
	summary   Summary
	index     *Index
	readCount int
}

func (f *testFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readCount++
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *testFile) getPage(page int) []byte {
	return slices.Clip(f.data[f.index.PageOffset(page):f.index.PageOffset(page+1)])
}

func buildFile(t testing.TB, writer *Writer, entries []entry) *testFile {
	var output bytes.Buffer
	writer.Reset(&output)
	for _, e := range entries {
		if err := writer.Add(e.key, e.value); err != nil {
			t.Fatal(err)
		}
	}
	summary, err := writer.Finish()
	require.NoError(t, err)
	index, err := ReadIndex(bytes.NewReader(output.Bytes()), summary.Size)
	require.NoError(t, err)
	return &testFile{data: output.Bytes(), summary: summary, index: index}
}

func newTestWriter() *Writer { return NewWriter(nil, WriterOptions{Salt: 1}) }

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func searchEntries(entries []entry, key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(entries, key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
}

// newLayout returns a layout whose first keyCount columns form the key.
func newLayout(indexID uint32, keyCount int, columnTypes ...types.Type) *encoding.IndexLayout {
	layout := &encoding.IndexLayout{IndexID: indexID}
	for position, columnType := range columnTypes {
		if position < keyCount {
			layout.KeyColumns = append(layout.KeyColumns, encoding.KeyColumn{Column: position, Type: columnType})
		} else {
			layout.StoredColumns = append(layout.StoredColumns, encoding.StoredColumn{Column: position, Type: columnType})
		}
	}
	return layout
}

func encodeEntry(layout *encoding.IndexLayout, row ...types.Datum) entry {
	key, _ := layout.AppendKey(nil, row)
	return entry{key, layout.AppendValue(nil, row)}
}

// generateTextEntries returns entries with consecutive integer keys and one text field.
func generateTextEntries(indexID uint32, count int, getText func(row int) string) (entries []entry) {
	layout := newLayout(indexID, 1, types.Int8, types.Text)
	for row := range count {
		entries = append(entries, encodeEntry(layout, types.NewInt(int64(row)), types.NewText(getText(row))))
	}
	return entries
}

func drawBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.Uint32() >> random.IntN(32))
	}
	return data
}

// drawColumn returns a type and a generator with a random distribution, NULL rate and repetition rate.
func drawColumn(random *rand.Rand) (types.Type, func() types.Datum) {
	shift, counter := random.IntN(64), random.Int64()>>random.IntN(64)
	words := []string{"", "a", "order ", "Straße ", "https://example.com/", "0123", "zzzzzzzzzzzz"}[:1+random.IntN(7)]
	generators := []struct {
		dataType types.Type
		draw     func() types.Datum
	}{
		{types.Int8, func() types.Datum { return types.NewInt(int64(random.Uint64()) >> shift) }},
		{types.Int8, func() types.Datum { counter += random.Int64() >> shift; return types.NewInt(counter) }},
		{types.Float8, func() types.Datum { return types.NewFloat(random.NormFloat64()) }},
		{types.UUID, func() types.Datum { return types.NewBytes(drawBytes(random, 16)) }},
		{types.Bytea, func() types.Datum { return types.NewBytes(drawBytes(random, 30_000/(1+random.IntN(3000))-10)) }},
		{types.Text, func() types.Datum { return types.NewText(words[random.IntN(len(words))]) }},
		{types.Text, func() types.Datum {
			return types.NewText(strings.Repeat(words[random.IntN(len(words))], random.IntN(12)) + string(rune(1+random.IntN(2000))))
		}},
		{types.Text, func() types.Datum {
			return types.NewText(strings.Repeat(fmt.Sprint(random.Uint64()), random.IntN(80)))
		}},
		{types.Numeric, func() types.Datum {
			value, _ := types.ParseText(types.Numeric, fmt.Sprintf("%de-%d", int64(random.Uint64())>>shift, random.IntN(1+shift%16)), nil)
			return value
		}},
	}
	generator, rates := generators[random.IntN(len(generators))], []float64{0, 0, 0.02, 0.5, 0.95}
	nullRate, repetitionRate := rates[random.IntN(len(rates))], rates[random.IntN(len(rates))]
	previous := generator.draw()
	return generator.dataType, func() types.Datum {
		if random.Float64() < nullRate {
			return types.Null
		}
		if random.Float64() >= repetitionRate {
			previous = generator.draw()
		}
		return previous
	}
}

// mutateBytes returns a truncated, extended or modified copy of data.
func mutateBytes(random *rand.Rand, data []byte) []byte {
	data = bytes.Clone(data)
	if len(data) > 0 && random.IntN(2) == 0 {
		data[random.IntN(len(data))] = drawBytes(random, 1)[0]
		return data
	}
	return append(data[:random.IntN(len(data)+1)], [][]byte{nil, {0}, {0xff}}[random.IntN(3)]...)
}

// drawEntries encodes rows of a random index layout. Some seeds add malformed entries.
func drawEntries(random *rand.Rand) []entry {
	layout := encoding.IndexLayout{IndexID: random.Uint32(), IsUnique: random.IntN(2) == 0, BucketCount: random.IntN(2) * 16}
	keyCount, suffixCount := 1+random.IntN(3), random.IntN(3)
	storedCount := random.IntN(70) >> random.IntN(5)
	var generators []func() types.Datum
	for position := range keyCount + suffixCount + storedCount {
		dataType, generator := drawColumn(random)
		generators = append(generators, generator)
		keyColumn := encoding.KeyColumn{Column: position, Type: dataType, IsDescending: random.IntN(3) == 0, NullsFirst: random.IntN(2) == 0}
		switch {
		case position < keyCount:
			layout.KeyColumns = append(layout.KeyColumns, keyColumn)
		case position < keyCount+suffixCount:
			layout.SuffixColumns = append(layout.SuffixColumns, keyColumn)
		default:
			layout.StoredColumns = append(layout.StoredColumns, encoding.StoredColumn{Column: position, Type: dataType})
		}
	}
	hasAddedColumns, hasMalformedEntries := random.IntN(3) == 0, random.IntN(4) == 0
	entries, row := make([]entry, 1+random.IntN(4000)>>random.IntN(5)), make([]types.Datum, len(generators))
	for index := range entries {
		for position, generator := range generators {
			row[position] = generator()
		}
		rowLayout := layout
		if hasAddedColumns {
			rowLayout.StoredColumns = layout.StoredColumns[:random.IntN(storedCount+1)]
		}
		key, _ := rowLayout.AppendKey(nil, row)
		entries[index] = entry{key, rowLayout.AppendValue(nil, row)}
		if hasMalformedEntries && random.IntN(5) == 0 {
			entries[index] = entry{mutateBytes(random, key), mutateBytes(random, entries[index].value)}
		}
	}
	return sortEntries(entries)
}

func sortEntries(entries []entry) []entry {
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(entries, func(a, b entry) bool { return bytes.Equal(a.key, b.key) })
}
