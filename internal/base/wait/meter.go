package wait

import (
	"sync"
	"time"
)

// Meter averages the waits for a resource. It is safe for concurrent use.
type Meter struct {
	mutex sync.Mutex
	total time.Duration
	count int
}

// Record adds count waits, which took total together.
func (m *Meter) Record(total time.Duration, count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.total += total
	m.count += count
}

// TakeMean returns the mean of the waits since the last call, or 0 if there was none.
func (m *Meter) TakeMean() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mean := m.total / time.Duration(max(m.count, 1))
	m.total, m.count = 0, 0
	return mean
}
