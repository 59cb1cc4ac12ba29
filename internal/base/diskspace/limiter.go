package diskspace

import (
	"sync"
	"time"
)

const (
	// fillTime is the least time in which one writer may use up the free space. A disk takes the writes of three
	// leaders, each about three times over (log, intent, version), and they learn of its level half a second late.
	fillTime = 8 * time.Second
	// burstTime is how far writes may run ahead of their rate.
	burstTime = 100 * time.Millisecond
)

// Limiter slows writes in proportion to the free space, so that those in flight when the reserve is reached
// fit into it. The zero value is ready, and safe for concurrent use.
type Limiter struct {
	mutex sync.Mutex
	// idleAt is when the admitted bytes have been paid for.
	idleAt time.Time
}

// TryAdmit reports whether sizeBytes may be written at now, and if so counts them. A headroomBytes of 0 is unknown.
func (l *Limiter) TryAdmit(now time.Time, headroomBytes uint64, sizeBytes int) bool {
	if headroomBytes == 0 {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	backlog := max(l.idleAt.Sub(now), 0)
	if backlog > burstTime {
		return false
	}
	cost := time.Duration(float64(fillTime) * float64(sizeBytes) / float64(headroomBytes))
	l.idleAt = now.Add(backlog + min(cost, fillTime))
	return true
}
