package kv

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	readRequests      = newCounter("read_requests_total", "Read requests sent to stores.")
	readWrites        = newCounter("read_writes_total", "Socket writes that carried read requests.")
	readHedges        = newCounter("read_hedges_total", "Read requests that repeated an overdue one at another replica.")
	readRetries       = newCounter("read_retries_total", "Read requests that repeated a failed one.")
	cacheHits         = newCounter("cache_hits_total", "Points and spans that the hot cache answered.")
	cacheMisses       = newCounter("cache_misses_total", "Points and spans that were looked up in the hot cache and then read from a store.")
	tentativeRestarts = newCounter("tentative_restarts_total", "Queries that restarted because a commit overtook their first reads.")
	storeAvoidances   = newCounter("store_avoidances_total", "Times that a store was found slow or unreachable.")
	commits           = newCounter("commits_total", "Committed transactions.")
	conflicts         = newCounter("conflicts_total", "Transactions that failed with SQLSTATE 40001.")
	blockedPrepares   = newCounter("blocked_prepares_total", "Prepares that met the intent of another transaction.")
	avoidedStores     = newGauge("avoided_stores", "Stores that reads currently avoid.")
	hedgeDelayMetric  = newGauge("hedge_delay_seconds", "Current delay before a read is hedged.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_kv_" + name, Help: help})
}

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "ordex_kv_" + name, Help: help})
}
