package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/store/reads"
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_store_" + name, Help: help})
}

var (
	statusCalls       = newCounter("status_calls_total", "Calls to meta for the status of intents that readers met.")
	sweptTransactions = newCounter("swept_transactions_total", "Transactions whose intents the store resolved on its own initiative.")
)

func newDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("ordex_store_"+name, help, nil, nil)
}

var (
	rowCacheBytes     = newDescription("row_cache_bytes", "Size of the row cache, with its index.")
	pageCacheBytes    = newDescription("page_cache_bytes", "Size of the pages in the page cache.")
	diskBytes         = newDescription("disk_bytes", "Size of the segment files and the delta, without the Raft log.")
	segmentFiles      = newDescription("segment_files", "Segment files, each of which is kept open.")
	listedFiles       = newDescription("listed_segment_files", "Segment files that hold rows of a replica.")
	expiringFiles     = newDescription("expiring_segment_files", "Unused segment files that are deleted within a minute.")
	readAmplification = newDescription("read_amplification", "Sorted runs that a read may have to search.")
	compactionDebt    = newDescription("compaction_debt_bytes", "Bytes that compactions still have to rewrite.")
	bulkShare         = newDescription("bulk_share_cores", "Time per second that bulk work may take.")
	blockCacheBytes   = newDescription("block_cache_bytes", "Size of the blocks in the block cache.")
	blockCacheHits    = newDescription("block_cache_hits_total", "Block reads that the block cache served.")
	blockCacheMisses  = newDescription("block_cache_misses_total", "Block reads that went to the file system.")
)

// registerStorageMetrics exports the metrics of db until the returned function is called. Only the
// first store of a process is exported.
func registerStorageMetrics(db *disk.DB, engine *mvcc.Engine, directory *files.Directory, caches reads.Caches) (unregister func()) {
	collector := prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		metrics, segments := db.GetMetrics(), directory.GetUsage()
		output <- prometheus.MustNewConstMetric(pageCacheBytes, prometheus.GaugeValue, float64(caches.PageCache.GetUsedBytes()))
		if caches.RowCache != nil {
			output <- prometheus.MustNewConstMetric(rowCacheBytes, prometheus.GaugeValue, float64(caches.RowCache.GetUsedBytes()))
		}
		output <- prometheus.MustNewConstMetric(diskBytes, prometheus.GaugeValue, float64(metrics.DiskSpaceUsage())+float64(segments.DiskBytes))
		output <- prometheus.MustNewConstMetric(segmentFiles, prometheus.GaugeValue, float64(segments.FileCount))
		output <- prometheus.MustNewConstMetric(listedFiles, prometheus.GaugeValue, float64(len(engine.ListFiles())))
		output <- prometheus.MustNewConstMetric(expiringFiles, prometheus.GaugeValue, float64(segments.ExpiringCount))
		output <- prometheus.MustNewConstMetric(readAmplification, prometheus.GaugeValue, float64(metrics.ReadAmp()))
		output <- prometheus.MustNewConstMetric(compactionDebt, prometheus.GaugeValue, float64(metrics.Compact.EstimatedDebt))
		output <- prometheus.MustNewConstMetric(bulkShare, prometheus.GaugeValue, db.Pacing.GetStatus().Share)
		output <- prometheus.MustNewConstMetric(blockCacheBytes, prometheus.GaugeValue, float64(metrics.BlockCache.Size))
		output <- prometheus.MustNewConstMetric(blockCacheHits, prometheus.CounterValue, float64(metrics.BlockCache.Hits))
		output <- prometheus.MustNewConstMetric(blockCacheMisses, prometheus.CounterValue, float64(metrics.BlockCache.Misses))
	})
	if prometheus.Register(collector) != nil {
		return func() {}
	}
	return func() { prometheus.Unregister(collector) }
}
