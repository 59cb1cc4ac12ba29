package read

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	readHedges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_hedges_total", Help: "Read requests that repeated an overdue one at another replica.",
	})
	readRetries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_read_retries_total", Help: "Read requests that repeated a failed one.",
	})
	promotedRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_promoted_requests_total", Help: "Small read requests of long queries that were sent as page requests.",
	})
	partitionedSeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_cache_partition_seconds_total", Help: "Time for which page reads were divided between the replicas of all zones.",
	})
	cacheHits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_cache_hits_total", Help: "Points and spans that the hot cache answered.",
	})
	cacheMisses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_cache_misses_total", Help: "Points and spans that were looked up in the hot cache and then read from a store.",
	})
	tentativeRestarts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_tentative_restarts_total", Help: "Queries that restarted because a commit overtook their first reads.",
	})
)
