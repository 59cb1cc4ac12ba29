package locktable

import "sync/atomic"

// lockOverheadBytes approximates the memory of a lock beyond two copies of its key.
const lockOverheadBytes = 192

// Memory bounds the locks in all tables of a store. Above the limit, transactions log their locks as intents, which can spill.
type Memory struct {
	LimitBytes int64
	usedBytes  atomic.Int64
}

func (m *Memory) addLocks(count int, key []byte) {
	m.usedBytes.Add(int64(count * (lockOverheadBytes + 2*len(key))))
	lockGauge.Add(float64(count))
}

func (m *Memory) isFull() bool { return m.usedBytes.Load() > m.LimitBytes }
