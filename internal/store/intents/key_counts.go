package intents

import (
	"hash/maphash"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/prefetch"
)

var keyCountSeed = maphash.MakeSeed()

// keyCounts counts the intents of the B-trees by the hashes of their keys. Most keys have none, and a search
// would take the table's lock and miss the CPU's cache at each comparison.
type keyCounts [16 << 10]atomic.Int32

// getCounters returns two counters in one cache line.
func (c *keyCounts) getCounters(key []byte) (first, second *atomic.Int32) {
	hash := maphash.Bytes(keyCountSeed, key)
	index := hash % uint64(len(c))
	return &c[index], &c[index^(hash>>60|1)]
}

// prefetchCounters lets the cache misses of several keys overlap. Those of atomic additions do not.
func (c *keyCounts) prefetchCounters(key []byte) {
	first, _ := c.getCounters(key)
	prefetch.Value(first)
}

func (c *keyCounts) addIntents(key []byte, count int32) {
	first, second := c.getCounters(key)
	first.Add(count)
	second.Add(count)
}

func (c *keyCounts) mayContain(key []byte) bool {
	first, second := c.getCounters(key)
	return first.Load() != 0 && second.Load() != 0
}

// reset does not write to the pages of an idle group, which therefore take no memory.
func (c *keyCounts) reset() {
	for index := range c {
		if c[index].Load() != 0 {
			c[index].Store(0)
		}
	}
}
