package cache

import "sync/atomic"

const (
	admissionMissCount = 3
	counterBits        = 16
	countBits          = 2
	countMask          = 1<<countBits - 1
)

// missCounters holds four 16-bit counters, the newest in the low bits. Each is a 14-bit fingerprint
// above a count. Concurrent updates may overwrite each other, which only delays an admission.
type missCounters struct{ word atomic.Uint64 }

// add counts a miss, and reports whether the fingerprint has reached admissionMissCount.
func (m *missCounters) add(fingerprint uint64) bool {
	tag := (fingerprint * hashMultiplier) >> (64 - counterBits) &^ countMask
	word := m.word.Load()
	for shift := 0; shift < 64; shift += counterBits {
		counter := word >> shift & (1<<counterBits - 1)
		if counter&^countMask != tag {
			continue
		}
		if counter&countMask == admissionMissCount-1 {
			// A key that is invalidated or too large has to earn its next admission again.
			m.word.Store(word &^ (countMask << shift))
			return true
		}
		m.word.Store(word + 1<<shift)
		return false
	}
	m.word.Store(word<<counterBits | tag | 1)
	return false
}
