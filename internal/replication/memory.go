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

// canBuffer reports whether a message of sizeBytes may join the bytes that are buffered. A large one must fit, or find
// little before it. Otherwise it is dropped, and the leader sends it again.
func (h *Host) canBuffer(sizeBytes int, getBufferedBytes func() int) bool {
	return sizeBytes <= maxInlineApplyBytes || getBufferedBytes() <= max(h.bufferBytes-sizeBytes, h.bufferBytes/4)
}

// canReceive counts only what the Host frees without further messages.
func (h *Host) canReceive(sizeBytes int) bool {
	return h.canBuffer(sizeBytes, func() int { return h.inbox.getMessageBytes() + int(h.applyingBytes.Load()) })
}

func (h *Host) getMaxInflightBytes() uint64 {
	return uint64(min(max(h.bufferBytes/4, maxAppendBytes), maxInflightBytes))
}
