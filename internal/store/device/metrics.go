package device

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	reads = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ordex_store_device_reads_total", Help: "Reads of segment files, by method.",
	}, []string{"method"})
	batchedReads  = reads.WithLabelValues("batched")
	blockingReads = reads.WithLabelValues("blocking")

	readBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_store_device_read_bytes_total", Help: "Bytes that were read from segment files.",
	})
	submissions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_store_device_submissions_total", Help: "System calls that submitted batched reads for the first time.",
	})
	wakeUps = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_store_device_wakeups_total", Help: "System calls that collected completed reads.",
	})
)
