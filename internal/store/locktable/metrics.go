package locktable

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	lockGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ordex_store_row_locks", Help: "Row locks in the lock tables of the groups that the store leads.",
	})
	lostGrants = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_store_lost_locks_total", Help: "Requests of transactions whose row locks the group no longer had.",
	})
)
