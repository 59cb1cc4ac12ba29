package reads

import (
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const benchmarkRowCount = 4_000_000

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkService reports the CPU time of the process, which includes both ends of a loopback connection.
func BenchmarkService(b *testing.B) {
	for _, source := range []struct {
		name                          string
		pageCacheBytes, rowCacheBytes int64
		changedRowCount               int
	}{{"device", 0, 0, 0}, {"device_and_delta", 0, 0, benchmarkRowCount / 20}, {"page_cache", 1 << 30, 0, 0}, {"row_cache", 1 << 30, 1 << 30, 0}} {
		b.Run(source.name, func(b *testing.B) {
			f := newFixture(b, fixtureOptions{
				rowCount: benchmarkRowCount, rowsPerFile: 100_000, getText: getShortText,
				pageCacheBytes: source.pageCacheBytes, rowCacheBytes: source.rowCacheBytes, coreCount: runtime.GOMAXPROCS(0),
			})
			drawID := func() int { return rand.IntN(benchmarkRowCount) }
			for range source.changedRowCount {
				f.writeDelta(layout.Entry{Key: buildKey(drawID()), Value: buildValue(0, "changed"), Timestamp: 1, IsLive: true})
			}
			_ = f.db.Flush()
			drawPoint := func() readwire.Item { return buildPoint(drawID()) }
			f.benchmarkBursts(b, "30x1_points", readwire.Header{}, 30, 1, drawPoint)
			f.benchmarkBursts(b, "2x50_points", readwire.Header{}, 2, 50, drawPoint)
			f.benchmarkBursts(b, "2x1000_bulk_points", readwire.Header{Bulk: true}, 2, 1000, drawPoint)
			f.benchmarkBursts(b, "30x1_last_50_rows", readwire.Header{Reverse: true}, 30, 1, func() readwire.Item {
				firstID := drawID() / rowsPerParent * rowsPerParent
				return readwire.Item{Start: buildKey(firstID), End: buildKey(firstID + rowsPerParent - 1), RowLimit: 50}
			})
		})
	}
}

func (f *fixture) benchmarkBursts(b *testing.B, name string, header readwire.Header, requestCount, itemCount int, drawItem func() readwire.Item) {
	b.Run(name, func(b *testing.B) {
		bursts := make([][][]byte, 60_000/requestCount/itemCount)
		items := make([]readwire.Item, itemCount)
		for index := range len(bursts) * requestCount {
			for position := range items {
				items[position] = drawItem()
			}
			bursts[index/requestCount] = append(bursts[index/requestCount], f.buildRequest(header, 0, items...))
		}
		burstCount := 0
		runBurst := func() {
			f.sendMessages(readwire.MethodRequest, bursts[burstCount%len(bursts)]...)
			burstCount++
			for range requestCount {
				<-f.replies
			}
		}
		for range 2 * len(bursts) {
			runBurst()
		}
		getReadCount := trackMetric(b, "device_reads_total", "")
		startTime := getCPUTime()
		for b.Loop() {
			runBurst()
		}
		totalItemCount := float64(b.N * requestCount * itemCount)
		b.ReportMetric(float64((getCPUTime()-startTime).Microseconds())/totalItemCount, "CPU-µs/item")
		b.ReportMetric(float64(getReadCount())/totalItemCount, "reads/item")
		b.ReportMetric(totalItemCount/b.Elapsed().Seconds(), "items/s")
	})
}

// BenchmarkRefreshRows alternates between two files with the same keys, a tenth of whose rows, or all of whose prefixes, are cached.
func BenchmarkRefreshRows(b *testing.B) {
	b.Run("points", func(b *testing.B) { benchmarkRefresh(b, buildPoint) })
	b.Run("spans", func(b *testing.B) {
		benchmarkRefresh(b, func(id int) readwire.Item { return buildPrefixSpan(id, 5) })
	})
}

func benchmarkRefresh(b *testing.B, buildItem func(id int) readwire.Item) {
	options := fixtureOptions{rowCount: 1_000_000, getText: getShortText, rowCacheBytes: 256 << 20}
	f := newFixture(b, options)
	points := make([]readwire.Item, 50)
	for firstID := 0; firstID < options.rowCount; firstID += 10 * len(points) {
		for index := range points {
			points[index] = buildItem(firstID + 10*index)
		}
		f.readItems(readwire.Header{}, points...)
	}
	current := f.group.GetList().ListFiles()[0]
	options.getText = func(id int) string { return getShortText(id + 1) }
	next := writeFiles(b, f.files, options).ListFiles()[0]
	startTime := getCPUTime()
	for b.Loop() {
		require.NoError(b, f.service.config.RefreshRows(next, func(int) error { return nil }))
		current, next = next, current
	}
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N*options.rowCount), "CPU-ns/row")
}
