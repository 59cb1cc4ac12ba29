package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "ordex_replication_sync_seconds", Help: "Duration of one write and fsync of the log.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 3, 10),
	})
	loggedBytes     = newCounter("logged_bytes", "Bytes written to the log.")
	appliedEntries  = newCounter("applied_entries", "Log entries applied to state machines.")
	electionsWon    = newCounter("elections_won", "Times that a replica in this process became the leader.")
	snapshotsSent   = newCounter("snapshots_sent", "Snapshots that a follower accepted.")
	readIndexRounds = newCounter("read_index_rounds", "Rounds that confirmed leadership for reads.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_replication_" + name + "_total", Help: help})
}
