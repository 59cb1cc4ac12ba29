package device

import "sync/atomic"

// pendingReads counts the process's reads in flight by the parity of the generation in which they began.
var pendingReads struct {
	generation atomic.Uint32
	counts     [2]atomic.Int64
}

// PendingRead is a read that a ReadMonitor waits for.
type PendingRead struct{ count *atomic.Int64 }

// BeginRead records a read of a file. Files and queues of this package call it themselves.
func BeginRead() PendingRead {
	count := &pendingReads.counts[pendingReads.generation.Load()%2]
	count.Add(1)
	return PendingRead{count}
}

// End records that the read has returned.
func (r PendingRead) End() { r.count.Add(-1) }

// ReadMonitor detects a read that does not return, while others do. The zero value is ready.
type ReadMonitor struct {
	generation uint32
	pollCount  int
}

// Poll returns the number of consecutive calls during which one read has stayed in flight.
func (m *ReadMonitor) Poll() int {
	// A new generation begins once all reads of the previous one have ended.
	if current := pendingReads.generation.Load(); pendingReads.counts[(current+1)%2].Load() == 0 {
		pendingReads.generation.CompareAndSwap(current, current+1)
	}
	m.pollCount++
	if current := pendingReads.generation.Load(); current != m.generation {
		*m = ReadMonitor{generation: current}
	}
	return m.pollCount
}
