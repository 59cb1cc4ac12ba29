package reads

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/layout"
)

var (
	largeStoreRowCount  = flag.Int("rows", 1_000_000, "rows of about 105 bytes in BenchmarkLargeStore")
	largeStoreFileCount = flag.Int("files", 3000, "files in BenchmarkLargeStore")
)

// BenchmarkLargeStore offers uniformly random keys at fixed rates, before and after 5% of the rows have changed.
func BenchmarkLargeStore(b *testing.B) {
	rowCount := *largeStoreRowCount
	noise := rand.NewChaCha8([32]byte{})
	text := make([]byte, 100)
	f := newFixture(b, fixtureOptions{
		rowCount: rowCount, rowsPerFile: rowCount / *largeStoreFileCount, pageCacheBytes: 14 * int64(rowCount), rowCacheBytes: 2 * int64(rowCount), coreCount: runtime.GOMAXPROCS(0),
		getText: func(int) string {
			_, _ = noise.Read(text)
			return string(text)
		},
	})
	for _, state := range []string{"cold", "warm", "changed"} {
		for id := 0; state == "changed" && id < rowCount; id += 20 {
			f.writeDelta(layout.Entry{Key: buildKey(id), Value: buildValue(id, "changed"), Timestamp: 1, IsLive: true})
		}
		_ = f.db.Flush()
		for _, keysPerSecond := range []int{25_000, 50_000} {
			b.Run(fmt.Sprint(state, "/", keysPerSecond), func(b *testing.B) {
				for b.Loop() {
					f.offerKeys(b, rowCount, keysPerSecond)
				}
			})
		}
	}
}

func (f *fixture) offerKeys(b *testing.B, rowCount, keysPerSecond int) {
	const duration, burstLength = 8 * time.Second, 30
	interval := burstLength * time.Second / time.Duration(keysPerSecond)
	serviceTimes := make([]time.Duration, duration/interval*burstLength)
	getReadCount, getRefusalCount := trackMetric(b, "device_reads_total", ""), trackMetric(b, "refused_reads_total", "")
	startCPUTime := getCPUTime()
	go func() {
		burst := make([][]byte, burstLength)
		sendTime := time.Now()
		for range duration / interval {
			for index := range burst {
				burst[index] = f.buildRequest(readwire.Header{}, 0, buildPoint(rand.IntN(rowCount)))
			}
			sendTime = sendTime.Add(interval)
			time.Sleep(time.Until(sendTime))
			f.sendMessages(readwire.MethodRequest, burst...)
		}
	}()
	for index := range serviceTimes {
		serviceTimes[index] = readwire.GetServiceTime(<-f.replies)
	}
	keyCount := float64(len(serviceTimes))
	b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/keyCount, "CPU-µs/key")
	b.ReportMetric(float64(getReadCount())/keyCount, "reads/key")
	b.ReportMetric(float64(getRefusalCount()), "refusals")
	slices.Sort(serviceTimes)
	for _, percentile := range []float64{50, 99, 99.9} {
		b.ReportMetric(serviceTimes[int(keyCount*percentile/100)].Seconds()*1000, fmt.Sprintf("p%v-ms", percentile))
	}
}
