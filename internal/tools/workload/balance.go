package workload

import (
	"sync"
	"time"
)

const (
	// A worker's requests move to its alternate gateway as the latency ratio of the two grows from
	// minLatencyRatio to maxLatencyRatio. probeShare always goes to each, so that both stay measured.
	minLatencyRatio, maxLatencyRatio = 1.2, 2.0
	probeShare                       = 0.01
	// latencySmoothing is the inverse of the weight of a new latency sample.
	latencySmoothing = 16
)

// gateway is one DSN with the recent latency of its reads. Times are those of the run's clock.
type gateway struct {
	dsn string

	mutex        sync.Mutex
	latency      time.Duration
	pendingCount int
	// progressTime is that of the last reply, or of the first request after an idle period.
	progressTime time.Duration
}

func (g *gateway) recordRequest(now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.pendingCount == 0 {
		g.progressTime = now
	}
	g.pendingCount++
}

func (g *gateway) recordReply(now, latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pendingCount--
	g.progressTime = now
	g.latency += (latency - g.latency) / latencySmoothing
}

// estimateLatency also counts a silence, since a stalled gateway yields no sample.
func (g *gateway) estimateLatency(now time.Duration) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.pendingCount > 0 {
		return max(g.latency, now-g.progressTime, 1)
	}
	return max(g.latency, 1)
}

// getAlternateShare returns the probability with which a request goes to alternate and not to primary.
func getAlternateShare(primary, alternate *gateway, now time.Duration) float64 {
	ratio := float64(primary.estimateLatency(now)) / float64(alternate.estimateLatency(now))
	return min(max((ratio-minLatencyRatio)/(maxLatencyRatio-minLatencyRatio), probeShare), 1-probeShare)
}
