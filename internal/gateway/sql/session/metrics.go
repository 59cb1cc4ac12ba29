package session

import (
	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// statementKind labels the duration metric.
type statementKind uint8

const (
	kindOther statementKind = iota
	kindRead
	kindWrite
	kindCopy
)

var (
	statementDurationVector = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ordex_gateway_statement_duration_seconds", Help: "Time from the start of a statement to its last row.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
	}, []string{"kind"})
	statementDurations = [...]prometheus.Observer{
		kindOther: statementDurationVector.WithLabelValues("other"),
		kindRead:  statementDurationVector.WithLabelValues("read"),
		kindWrite: statementDurationVector.WithLabelValues("write"),
		kindCopy:  statementDurationVector.WithLabelValues("copy"),
	}
	errorCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ordex_gateway_errors_total", Help: "Errors sent to clients.",
	}, []string{"sqlstate"})
	retryCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_gateway_statement_retries_total", Help: "Statements run again after a write conflict.",
	})
)

// A rate lacks the increments before the first sample, so the series that alerts use start at 0.
func init() {
	for _, code := range []string{pgerrcode.InsufficientResources, pgerrcode.DiskFull, pgerrcode.SystemError} {
		errorCounts.WithLabelValues(code)
	}
}
