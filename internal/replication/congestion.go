package replication

import (
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/base/version"
)

// reportsCongestion is false below cluster version 4, whose heartbeats cannot report it.
func (h *Host) reportsCongestion() bool {
	return h.isCongested != nil && h.isCongested() && h.network.getClusterVersion() >= version.Sale
}

// TakeCongestionReport reports, on a leader, whether Config.IsCongested of a follower was true at a heartbeat since the last call.
func (r *Replica) TakeCongestionReport() (isCongested bool) {
	for _, follower := range r.getStatus().configuration.peers {
		isCongested = follower.isCongested.Swap(false) || isCongested
	}
	return isCongested
}

// GetRoundTrip returns the least recent round trip to another member, which excludes queueing, or 0.
func (r *Replica) GetRoundTrip() (roundTrip time.Duration) {
	tracker := &r.host.latency
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, other := range r.getStatus().configuration.peers {
		if node := tracker.nodes[other.node.ID]; node != nil && node.isCurrent() {
			if least := slices.Min(node.samples[:]); roundTrip == 0 || least < roundTrip {
				roundTrip = least
			}
		}
	}
	return roundTrip
}
