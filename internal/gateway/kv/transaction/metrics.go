package transaction

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	commits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_commits_total", Help: "Committed transactions.",
	})
	conflicts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_conflicts_total", Help: "Transactions that failed with SQLSTATE 40001.",
	})
	blockedPrepares = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_blocked_prepares_total", Help: "Prepares that met the intent of another transaction.",
	})
)
