package replication

import "time"

const (
	minSlowLatency    = 30 * time.Millisecond
	slowLatencyFactor = 4
)

// IsMuchSlower reports whether a node with latency is slow beside one with usualLatency.
func IsMuchSlower(latency, usualLatency time.Duration) bool {
	return latency > max(minSlowLatency, slowLatencyFactor*usualLatency)
}
