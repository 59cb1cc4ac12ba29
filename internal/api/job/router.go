package job

import (
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
)

// A router looks up this many keys together, or fewer if their entries reach maxPendingBytes.
const (
	maxPendingCount = 128
	maxPendingBytes = 32 << 10
)

// router passes the entries of one index to their partitions. Those whose keys scatter wait for
// each other, so that their cache misses in the ranges and the open blocks overlap.
type router struct {
	indexID     uint32
	finder      *rangemap.Finder
	partitioner *sortedrun.Partitioner
	isFinished  []bool

	pendingCount int
	// arena backs keys and values.
	arena          []byte
	keys, values   [maxPendingCount][]byte
	lines, numbers [maxPendingCount]uint32
}

func (r *router) addEntry(key, value []byte, line uint32) error {
	if number, found := r.finder.FindRecentGroup(key); found {
		if r.isFinished[number-1] {
			return nil
		}
		return r.partitioner.Add(int(number-1), key, value, line)
	}
	start := len(r.arena)
	r.arena = append(append(r.arena, key...), value...)
	r.keys[r.pendingCount], r.values[r.pendingCount] = r.arena[start:start+len(key)], r.arena[start+len(key):]
	r.lines[r.pendingCount] = line
	r.pendingCount++
	if r.pendingCount < maxPendingCount && len(r.arena) < maxPendingBytes {
		return nil
	}
	return r.flushEntries()
}

func (r *router) flushEntries() error {
	keys, numbers := r.keys[:r.pendingCount], r.numbers[:r.pendingCount]
	r.pendingCount, r.arena = 0, r.arena[:0]
	r.finder.FindGroups(keys, numbers)
	for _, number := range numbers {
		r.partitioner.Prefetch(int(number - 1))
	}
	for i, number := range numbers {
		if r.isFinished[number-1] {
			continue
		}
		if err := r.partitioner.Add(int(number-1), keys[i], r.values[i], r.lines[i]); err != nil {
			return err
		}
	}
	return nil
}
