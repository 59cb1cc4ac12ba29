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
	deadlocks = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_deadlocks_total", Help: "Statements that failed with SQLSTATE 40P01.",
	})
	statementRestarts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_statement_restarts_total", Help: "Statements that ran again after a conflict or to end a deadlock.",
	})
	escrowUpdateCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_escrow_updates_total", Help: "Statements that updated a row under an escrow lock.",
	})
	blockedPrepares = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_kv_blocked_prepares_total", Help: "Prepares and lock requests that were refused for a lock of another transaction.",
	})
)
