package meta

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Namespace: "ordex", Subsystem: "meta", Name: name, Help: help})
}

var (
	snapshotCount = promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_meta_snapshots_total", Help: "Snapshot calls answered."})

	leaderGauge            = newGauge("leader", "1 while this member leads. Only the leader updates the other gauges.")
	timestampGauge         = newGauge("timestamp", "The latest timestamp.")
	watermarkGauge         = newGauge("gc_watermark", "The GC watermark.")
	transactionRecordGauge = newGauge("transaction_records", "Commit and abort records that are not yet forgotten.")
	rangeGauge             = newGauge("ranges", "Ranges in the range map.")
	activeMoveGauge        = newGauge("active_moves", "Unfinished moves.")
)

func (s *server) updateGauges() {
	view, counts := s.machine.GetView(), s.machine.GetCounts()
	timestampGauge.Set(float64(view.Timestamp))
	watermarkGauge.Set(float64(view.GCWatermark))
	transactionRecordGauge.Set(float64(counts.TransactionRecords))
	rangeGauge.Set(float64(view.Ranges.Len()))
	activeMoveGauge.Set(float64(counts.ActiveMoves))
}
