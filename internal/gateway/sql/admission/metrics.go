package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	queuedCounts = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ordex_gateway_admission_queued", Help: "Transactions that wait for admission.",
	}, []string{"class"})
	slotLimits = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ordex_gateway_admission_limit", Help: "Limit on running statements, or 0 if there is none.",
	}, []string{"class"})
	delaySeconds = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ordex_gateway_admission_delay_seconds", Help: "Mean wait for a resource. It is measured only above --max-active-queries.",
	}, []string{"resource"})
)

func (e *episode) publishMetricsLocked() {
	for class := range Bulk {
		queuedCounts.WithLabelValues(classes[class].name).Set(float64(e.queues[class].getLength()))
	}
	slotLimits.WithLabelValues("all").Set(e.shared.limit)
	slotLimits.WithLabelValues(classes[Write].name).Set(e.writes.limit)
	publishDelays(e.delays)
}

func publishDelays(d delays) {
	delaySeconds.WithLabelValues("cpu").Set(d.cpu.Seconds())
	delaySeconds.WithLabelValues("memory").Set(d.memory.Seconds())
	delaySeconds.WithLabelValues("stores").Set(d.stores.Seconds())
	delaySeconds.WithLabelValues("commit").Set(d.commit.Seconds())
}
