package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	pacingDelaySeconds = newHistogram("pacing_delay_seconds", "Time for which the oldest page request of a flush was held.", 0.0005)
	roundTripSeconds   = newHistogram("round_trip_seconds", "Time from a write of page requests to a burst of replies.", 0.0005)
	congestedFlushes   = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_congested_flushes_total", Help: "Flushes of read requests whose size was limited by late replies.",
	})
	readCancellations = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_cancellations_total", Help: "Read requests that were cancelled at a store because their query no longer needed them.",
	})
	readRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_requests_total", Help: "Read requests sent to stores.",
	})
	readWrites = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_writes_total", Help: "Socket writes that carried read requests.",
	})
	storeAvoidances = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_store_avoidances_total", Help: "Times that a store was found slow or unreachable.",
	})
	storeSuspensions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_store_suspensions_total", Help: "Times that a store lost this gateway's reads for being slower than the others.",
	})
	reroutedRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_reroutes_total", Help: "Read requests that went to another replica before they were sent. They also count as retries.",
	})
	avoidedStores = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ordex_kv_avoided_stores", Help: "Stores that reads currently avoid.",
	})
	hedgeDelayMetric = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ordex_kv_hedge_delay_seconds", Help: "Current delay before a read is hedged.",
	})
)

func newHistogram(name, help string, firstBound float64) prometheus.Histogram {
	return promauto.NewHistogram(prometheus.HistogramOpts{Name: "ordex_kv_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBound, 1.5, 14)})
}
