package replication

// GetMemoryPercent returns the highest result of Config.GetMemoryPercent among this node and the followers that answer.
func (r *Replica) GetMemoryPercent() uint32 {
	percent := r.host.getOwnMemoryPercent()
	for _, follower := range r.getStatus().configuration.peers {
		if r.host.isResponsive(follower) {
			percent = max(percent, follower.memoryPercent.Load())
		}
	}
	return percent
}

func (h *Host) getOwnMemoryPercent() uint32 {
	if h.getMemoryPercent == nil {
		return 0
	}
	return h.getMemoryPercent(h.proposedBytes.Load())
}
