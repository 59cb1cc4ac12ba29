package metaclient

import "sync"

// pastPins has the timestamps of the reads of the past. Unlike the oldest snapshot, their minimum can fall.
type pastPins struct {
	mutex       sync.Mutex
	byTimestamp map[uint64]*Snapshot
}

// PinPast pins an earlier timestamp from the next heartbeat on. The result has no view. The caller must release it.
func (m *Mirror) PinPast(timestamp uint64) *Snapshot {
	p := &m.pastPins
	p.mutex.Lock()
	defer p.mutex.Unlock()
	snapshot := p.byTimestamp[timestamp]
	if snapshot == nil {
		snapshot = &Snapshot{done: make(chan struct{})}
		close(snapshot.done)
		snapshot.isDue.Store(true)
		snapshot.isSent.Store(true)
		p.byTimestamp[timestamp] = snapshot
	}
	snapshot.Retain()
	return snapshot
}

// getOldest returns the lowest pinned timestamp from gcWatermark on, or 0.
func (p *pastPins) getOldest(gcWatermark uint64) (oldest uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for timestamp, snapshot := range p.byTimestamp {
		if snapshot.pinCount.Load() == 0 || timestamp < gcWatermark {
			delete(p.byTimestamp, timestamp)
		} else if oldest == 0 || timestamp < oldest {
			oldest = timestamp
		}
	}
	return oldest
}
