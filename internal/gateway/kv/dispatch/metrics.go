package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	readRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_requests_total", Help: "Read requests sent to stores.",
	})
	readWrites = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_writes_total", Help: "Socket writes that carried read requests.",
	})
	storeAvoidances = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_store_avoidances_total", Help: "Times that a store was found slow or unreachable.",
	})
	avoidedStores = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ordex_kv_avoided_stores", Help: "Stores that reads currently avoid.",
	})
	hedgeDelayMetric = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ordex_kv_hedge_delay_seconds", Help: "Current delay before a read is hedged.",
	})
)
