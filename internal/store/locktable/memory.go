package locktable

import "sync/atomic"

// lockOverheadBytes approximates the memory of a lock beyond two copies of its key.
const lockOverheadBytes = 192

// Memory bounds the locks in all tables of a store. Above the limit, transactions log their locks as intents, which can spill.
type Memory struct {
	LimitBytes int64
	usedBytes  atomic.Int64
	// escrowRowBytes has the same limit, above which further rows get ordinary locks. A row with an escrow update cannot spill.
	escrowRowBytes atomic.Int64
}

// tryAddEscrowRow counts the value of locked until removeEscrowRow, unless it is counted already.
func (m *Memory) tryAddEscrowRow(locked *lockedKey, valueBytes int) bool {
	if locked.escrowRowBytes == 0 && m.escrowRowBytes.Load() <= m.LimitBytes {
		// The leader has a summary and a base, and the store also follows the leaders of other groups.
		const copyCount = 4
		locked.escrowRowBytes = int64(copyCount * (lockOverheadBytes + valueBytes))
		m.escrowRowBytes.Add(locked.escrowRowBytes)
	}
	return locked.escrowRowBytes > 0
}

func (m *Memory) removeEscrowRow(locked *lockedKey) {
	if locked.escrowRowBytes > 0 {
		m.escrowRowBytes.Add(-locked.escrowRowBytes)
		locked.escrowRowBytes = 0
	}
}

func (m *Memory) addLocks(count int, key []byte) {
	m.usedBytes.Add(int64(count * (lockOverheadBytes + 2*len(key))))
	lockGauge.Add(float64(count))
}

func (m *Memory) isFull() bool { return m.usedBytes.Load() > m.LimitBytes }
