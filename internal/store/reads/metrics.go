package reads

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// path is the slowest stage that a request has passed.
type path uint8

const (
	pathMemory path = iota
	pathDevice
	pathDelta
	pathWait
	pathLong
	pathBulk
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_store_" + name, Help: help})
}

func newLatencyHistograms(name, help, label string) *prometheus.HistogramVec {
	return promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ordex_store_" + name, Help: help,
		Buckets: []float64{0.0001, 0.0002, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.007, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5},
	}, []string{label})
}

var (
	readItems      = newCounter("read_items_total", "Points and spans that were read.")
	readKeys       = newCounter("read_keys_total", "Keys that reads examined.")
	blockKeys      = newCounter("column_scan_keys_total", "Examined keys that were filtered or aggregated by column.")
	deltaItems     = newCounter("delta_read_items_total", "Points and spans that searched the delta.")
	pageCacheHits  = newCounter("page_cache_hits_total", "Pages of segment files that the page cache served.")
	rowCacheHits   = newCounter("row_cache_hits_total", "Points and spans that the row cache served.")
	refusedReads   = newCounter("refused_reads_total", "Read requests that were refused because too many were waiting.")
	cancelledReads = newCounter("cancelled_reads_total", "Long read requests that were stopped because their gateway abandoned them.")

	deviceQueues = promauto.NewGauge(prometheus.GaugeOpts{Name: "ordex_store_device_queues", Help: "Queues over which the last device reads were spread, each with one core."})

	readSeconds       = newLatencyHistograms("read_seconds", "Time from the arrival of a read request in the kernel to its reply, by path.", "path")
	readSecondsByPath = [...]prometheus.Observer{
		pathMemory: readSeconds.WithLabelValues("memory"),
		pathDevice: readSeconds.WithLabelValues("device"),
		pathDelta:  readSeconds.WithLabelValues("delta"),
		pathWait:   readSeconds.WithLabelValues("wait"),
		pathLong:   readSeconds.WithLabelValues("long"),
		pathBulk:   readSeconds.WithLabelValues("bulk"),
	}

	waitSeconds         = newLatencyHistograms("read_wait_seconds", "Parts of the time of read requests, by cause.", "cause")
	schedulingSeconds   = waitSeconds.WithLabelValues("scheduling")
	admissionSeconds    = waitSeconds.WithLabelValues("admission")
	logPositionSeconds  = waitSeconds.WithLabelValues("log_position")
	intentStatusSeconds = waitSeconds.WithLabelValues("intent_status")
)

func observeSince(histogram prometheus.Observer, start time.Time) {
	histogram.Observe(time.Since(start).Seconds())
}

// statistics count the work of an executor.
type statistics struct {
	itemCount, keyCount, blockKeyCount, deltaItemCount, pageCacheHitCount, rowCacheHitCount int
	// spilledItemCount items may have overlapped spilled intents.
	spilledItemCount int
	// missedRecordBytes estimates the size of the records that lookups did not find in the row cache.
	missedRecordBytes int
	// deltaReadTime is the time for which closed cursors have read Pebble's files.
	deltaReadTime time.Duration
}

func (s *statistics) moveToCounters() {
	readItems.Add(float64(s.itemCount))
	readKeys.Add(float64(s.keyCount))
	blockKeys.Add(float64(s.blockKeyCount))
	deltaItems.Add(float64(s.deltaItemCount))
	pageCacheHits.Add(float64(s.pageCacheHitCount))
	rowCacheHits.Add(float64(s.rowCacheHitCount))
	*s = statistics{}
}
