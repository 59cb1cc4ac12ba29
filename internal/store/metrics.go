package store

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_store_" + name, Help: help})
}

var (
	readItems         = newCounter("read_items_total", "Points and spans that were read.")
	rowCacheHits      = newCounter("row_cache_hits_total", "Points and spans that the row cache served.")
	readKeys          = newCounter("read_keys_total", "Keys that reads examined.")
	refusedReads      = newCounter("refused_reads_total", "Read requests that were refused because too many were waiting.")
	statusCalls       = newCounter("status_calls_total", "Calls to meta for the status of intents that readers met.")
	sweptTransactions = newCounter("swept_transactions_total", "Transactions whose intents the store resolved on its own initiative.")
)

func newLatencyHistograms(name, help, label string) *prometheus.HistogramVec {
	return promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ordex_store_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 13),
	}, []string{label})
}

var (
	deferredReads = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ordex_store_deferred_reads_total", Help: "Read requests that left the goroutine of their connection, by reason.",
	}, []string{"reason"})
	readSeconds = newLatencyHistograms("read_seconds", "Time from the arrival of a burst of reads to its replies, by path.", "path")
	waitSeconds = newLatencyHistograms("read_wait_seconds", "Parts of the time of a burst of reads, by cause.", "cause")

	inlineSeconds = readSeconds.WithLabelValues("inline")

	deferredBySize   = newDeferralMetrics("size")
	deferredByLag    = newDeferralMetrics("lag")
	deferredByIntent = newDeferralMetrics("intent")
	deferredByDisk   = newDeferralMetrics("disk")

	schedulingSeconds   = waitSeconds.WithLabelValues("scheduling")
	cacheMissSeconds    = waitSeconds.WithLabelValues("cache_miss")
	logPositionSeconds  = waitSeconds.WithLabelValues("log_position")
	intentStatusSeconds = waitSeconds.WithLabelValues("intent_status")
)

// deferralMetrics describe the requests that were deferred for one reason.
type deferralMetrics struct {
	requestCount prometheus.Counter
	seconds      prometheus.Observer
}

func newDeferralMetrics(reason string) deferralMetrics {
	return deferralMetrics{deferredReads.WithLabelValues(reason), readSeconds.WithLabelValues(reason)}
}

func observeSince(histogram prometheus.Observer, start time.Time) {
	histogram.Observe(time.Since(start).Seconds())
}

// recordReadStatistics moves statistics into the counters.
func recordReadStatistics(statistics *mvcc.Statistics) {
	readItems.Add(float64(statistics.ItemCount))
	rowCacheHits.Add(float64(statistics.CacheHitCount))
	readKeys.Add(float64(statistics.KeyCount))
	*statistics = mvcc.Statistics{}
}

func newDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("ordex_store_"+name, help, nil, nil)
}

var (
	rowCacheBytes     = newDescription("row_cache_bytes", "Size of the records in the row cache.")
	diskBytes         = newDescription("disk_bytes", "Size of the database files, without the Raft log.")
	readAmplification = newDescription("read_amplification", "Sorted runs that a read may have to search.")
	compactionDebt    = newDescription("compaction_debt_bytes", "Bytes that compactions still have to rewrite.")
	blockCacheHits    = newDescription("block_cache_hits_total", "Block reads that the block cache served.")
	blockCacheMisses  = newDescription("block_cache_misses_total", "Block reads that went to the file system.")
)

// registerStorageMetrics exports the metrics of db until the returned function is called. Only the
// first store of a process is exported.
func registerStorageMetrics(db *disk.DB, engine *mvcc.Engine) (unregister func()) {
	collector := prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		metrics := db.GetMetrics()
		output <- prometheus.MustNewConstMetric(rowCacheBytes, prometheus.GaugeValue, float64(engine.GetCachedBytes()))
		output <- prometheus.MustNewConstMetric(diskBytes, prometheus.GaugeValue, float64(metrics.DiskSpaceUsage()))
		output <- prometheus.MustNewConstMetric(readAmplification, prometheus.GaugeValue, float64(metrics.ReadAmp()))
		output <- prometheus.MustNewConstMetric(compactionDebt, prometheus.GaugeValue, float64(metrics.Compact.EstimatedDebt))
		output <- prometheus.MustNewConstMetric(blockCacheHits, prometheus.CounterValue, float64(metrics.BlockCache.Hits))
		output <- prometheus.MustNewConstMetric(blockCacheMisses, prometheus.CounterValue, float64(metrics.BlockCache.Misses))
	})
	if prometheus.Register(collector) != nil {
		return func() {}
	}
	return func() { prometheus.Unregister(collector) }
}
