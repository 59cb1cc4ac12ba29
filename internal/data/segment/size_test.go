package segment

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	fullOrderCount = 20_000_000_000
	bucketCount    = 16
	// postgresEpoch is 2000-01-01 in Unix microseconds.
	postgresEpoch = 946_684_800_000_000
)

func newFullShop(t testing.TB) *shop.Shop {
	fullShop, err := shop.New(shop.Parameters{Seed: 1, OrderCount: fullOrderCount})
	require.NoError(t, err)
	return fullShop
}

// listOrderIDs returns consecutive order IDs of one hash bucket.
func listOrderIDs(count int) (ids []int64) {
	key := make([]byte, encoding.IndexIDLength, 32)
	for id := int64(fullOrderCount * 3 / 4); len(ids) < count; id++ {
		column := encoding.KeyColumn{Type: types.Int8}
		if bucket, _ := column.FindBucket(column.Append(key, types.NewInt(id)), nil, bucketCount); bucket == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func generateOrders(t testing.TB, orderCount int) (entries []entry) {
	fullShop := newFullShop(t)
	layout := newLayout(3, 1, types.Int8, types.Int8, types.Int8, types.TimestampTZ, types.Text, types.Int8, types.Text)
	layout.BucketCount = bucketCount
	for _, id := range listOrderIDs(orderCount) {
		order := fullShop.GetOrder(id)
		entries = append(entries, encodeEntry(layout, types.NewInt(id), types.NewInt(order.CustomerID), types.NewInt(order.SellerID),
			types.NewInt(order.CreatedAt-postgresEpoch), types.NewText(shop.StatusNames[order.Status]), types.NewInt(order.TotalCents),
			types.NewBytes(order.AppendShippingAddress(nil))))
	}
	return entries
}

func generateItems(t testing.TB, orderCount int) (entries []entry) {
	fullShop := newFullShop(t)
	layout := newLayout(6, 2, types.Int8, types.Int4, types.Int8, types.Int4, types.Int8)
	layout.BucketCount = bucketCount
	for _, id := range listOrderIDs(orderCount) {
		for line := range fullShop.GetOrderTraits(id).LineCount {
			item := fullShop.GetLineItem(id, line+1)
			entries = append(entries, encodeEntry(layout, types.NewInt(id), types.NewInt(int64(line+1)),
				types.NewInt(item.ProductID), types.NewInt(int64(item.Quantity)), types.NewInt(item.PriceCents)))
		}
	}
	return entries
}

func generateIndexEntries(t testing.TB, orderCount int, isBySeller bool) (entries []entry) {
	fullShop := newFullShop(t)
	listOrders, ownerCount := fullShop.ListCustomerOrders, fullShop.CustomerCount
	if isBySeller {
		listOrders, ownerCount = fullShop.ListSellerOrders, fullShop.SellerCount
	}
	layout := newLayout(4, 3, types.Int8, types.TimestampTZ, types.Int8)
	for ownerID := ownerCount * 3 / 4; len(entries) < orderCount; ownerID++ {
		orders := listOrders(ownerID)
		for rank := range orders.Count {
			order := fullShop.GetOrder(orders.GetOrderID(rank))
			entries = append(entries, encodeEntry(layout, types.NewInt(ownerID), types.NewInt(order.CreatedAt-postgresEpoch), types.NewInt(order.ID)))
		}
	}
	return sortEntries(entries)[:orderCount]
}

func generateShopTables(t testing.TB, orderCount int) map[string][]entry {
	return map[string][]entry{
		"orders":      generateOrders(t, orderCount),
		"items":       generateItems(t, orderCount),
		"by_customer": generateIndexEntries(t, orderCount, false),
		"by_seller":   generateIndexEntries(t, orderCount, true),
	}
}

// generateWorstCaseTables returns tables of about size bytes each that column pages compress least.
func generateWorstCaseTables(size int) map[string][]entry {
	random := newRandom(1)
	generateTable := func(columnTypes ...types.Type) (entries []entry) {
		layout := newLayout(7, 1, columnTypes...)
		row := make([]types.Datum, len(columnTypes))
		for totalSize := 0; totalSize < size; {
			for position, columnType := range columnTypes {
				switch {
				case position > 2 && random.IntN(5) == 0:
					row[position] = types.Null
				case columnType == types.UUID:
					row[position] = types.NewBytes(drawBytes(random, 16))
				case columnType == types.Bytea:
					row[position] = types.NewBytes(drawBytes(random, 100))
				case columnType == types.Varchar:
					row[position] = types.NewText(drawSentence(random))
				case columnType == types.Text:
					row[position] = types.NewText(fmt.Sprintf("%x", random.Uint32()))
				default:
					row[position] = types.NewInt(random.Int64N(1 << 32))
				}
			}
			e := encodeEntry(layout, row...)
			entries = append(entries, e)
			totalSize += len(e.key) + len(e.value)
		}
		return sortEntries(entries)
	}
	return map[string][]entry{
		"uuid_key":       generateTable(types.UUID, types.UUID, types.Int8),
		"incompressible": generateTable(types.Int8, types.Bytea),
		"prose":          generateTable(types.Int8, types.Varchar),
		"40_columns":     generateTable(slices.Repeat([]types.Type{types.Int8, types.Text}, 20)...),
		"200_columns":    generateTable(slices.Repeat([]types.Type{types.Int8, types.Text}, 100)...),
	}
}

// drawSentence returns words of a large vocabulary with skewed frequencies, which compress about as well as English.
func drawSentence(random *rand.Rand) string {
	const letters = "eeeettaaooiinnssrrhldcumfpgwybvk"
	var text []byte
	for range 5 + random.IntN(10) {
		word := uint64(math.Exp(9*random.Float64())) * goldenRatio
		for length := 2 + word>>61; length > 0; length-- {
			text = append(text, letters[word>>(5*length)%32])
		}
		text = append(text, ' ')
	}
	return string(text)
}

func TestOrderWithItemsAndIndexEntriesTakesAtMost75Bytes(t *testing.T) {
	const orderCount = 60_000
	var size int64
	for _, entries := range generateShopTables(t, orderCount) {
		file := buildFile(t, newTestWriter(), entries)
		size += file.summary.Size
		require.Less(t, int64(file.index.MemorySize()), file.summary.Size/200)
	}
	t.Logf("%.1f bytes per order", float64(size)/orderCount)
	require.LessOrEqual(t, size, int64(75*orderCount))
}

func TestUnfavorableTablesGrowOnlyByPadding(t *testing.T) {
	for name, entries := range generateWorstCaseTables(1 << 20) {
		summary := buildFile(t, newTestWriter(), entries).summary
		require.Less(t, summary.Size, summary.LogicalBytes*maxPaddingRatio/(maxPaddingRatio-1), name)
	}
}

func BenchmarkTables(b *testing.B) {
	for _, tables := range []map[string][]entry{generateShopTables(b, 200_000), generateWorstCaseTables(16 << 20)} {
		for name, entries := range tables {
			b.Run(name, func(b *testing.B) { benchmarkTable(b, entries) })
		}
	}
}

func benchmarkTable(b *testing.B, entries []entry) {
	writer := newTestWriter()
	file := buildFile(b, writer, entries)
	var page Page
	reportRowTime := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries)), "ns/row") }
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			writer.Reset(io.Discard)
			for _, e := range entries {
				_ = writer.Add(e.key, e.value)
			}
			_, _ = writer.Finish()
		}
		reportRowTime(b)
		b.ReportMetric(float64(file.summary.Size)/float64(len(entries)), "B/row")
		b.ReportMetric(float64(file.summary.LogicalBytes)/float64(len(entries)), "logical-B/row")
	})
	b.Run("scan", func(b *testing.B) {
		var rows Rows
		for b.Loop() {
			for number := range file.index.PageCount() {
				_ = page.Load(file.index, file.getPage(number))
				_ = page.DecodeRows(&rows, 0, page.RowCount(), AllFields)
			}
		}
		reportRowTime(b)
	})
	b.Run("lookup", func(b *testing.B) {
		random := newRandom(1)
		var value []byte
		for b.Loop() {
			key := entries[random.IntN(len(entries))].key
			_ = page.Load(file.index, file.getPage(file.index.FindPage(key)))
			row, _ := page.SeekKey(key)
			value = page.AppendValue(value[:0], row, AllFields)
		}
	})
}
