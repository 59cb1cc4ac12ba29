package intents

import "ordex.invalid/ordex.git/internal/api/storepb"

// generationWords is the size of the filter of one generation.
const generationWords = 128 << 10

// slotCount gives 3% false positives if 60 keys of the group were written since a snapshot.
const slotCount = 2048

// recentWrites proves, for most keys, that they have no version newer than a snapshot and no intent in a
// run. That spares a prepare the search of the disk and of every run. It only ever saves work, so
// replicas may differ in it.
//
// Small transactions record their timestamps in a table by key hash. Large ones would saturate that,
// and add their keys to filters.
type recentWrites struct {
	// newest is the highest timestamp of any version.
	newest uint64
	// slots or the filters cover every version above floor.
	slots             *[slotCount]uint64
	floor             uint64
	current, previous generation
	generationCount   uint64
}

// generation is a filter and its number. The zero value has neither.
type generation struct {
	keys   *keyFilter
	number uint64
	// newest is the highest timestamp at which one of the keys has committed.
	newest uint64
}

// findGeneration returns the generation with a number, or nil if it was dropped.
func (r *recentWrites) findGeneration(number uint64) *generation {
	for _, candidate := range [...]*generation{&r.current, &r.previous} {
		if candidate.keys != nil && candidate.number == number {
			return candidate
		}
	}
	return nil
}

// addKeys adds the keys of writes to one generation, and returns its number.
func (r *recentWrites) addKeys(writes ...storepb.Write) uint64 {
	if !r.current.keys.hasCapacity(len(writes)) {
		r.floor = max(r.floor, r.previous.newest)
		r.generationCount++
		r.current, r.previous = generation{keys: newKeyFilter(generationWords), number: r.generationCount}, r.current
	}
	r.current.keys.add(writes)
	return r.current.number
}

// addCommit records versions whose keys were added to the generation with a number.
func (r *recentWrites) addCommit(number, timestamp uint64) {
	if found := r.findGeneration(number); found != nil {
		found.newest, r.newest = max(found.newest, timestamp), max(r.newest, timestamp)
	} else {
		r.addUnfiltered(timestamp)
	}
}

// addUnfiltered records a version without its key.
func (r *recentWrites) addUnfiltered(timestamp uint64) {
	r.newest, r.floor = max(r.newest, timestamp), max(r.floor, timestamp)
}

// addSmall records a version of a small transaction.
func (r *recentWrites) addSmall(write storepb.Write, timestamp uint64) {
	if r.slots == nil {
		r.slots = new([slotCount]uint64)
	}
	slot := &r.slots[newProbe(write.Key).position%slotCount]
	*slot, r.newest = max(*slot, timestamp), max(r.newest, timestamp)
}

// releaseFilters frees the memory of the filters.
func (r *recentWrites) releaseFilters() {
	r.floor = r.newest
	r.current, r.previous = generation{}, generation{}
}

// mayHaveNewer is false only if key has no version above snapshot.
func (r *recentWrites) mayHaveNewer(key []byte, snapshot uint64) bool {
	if snapshot >= r.newest || snapshot < r.floor {
		return snapshot < r.newest
	}
	p := newProbe(key)
	return r.slots != nil && r.slots[p.position%slotCount] > snapshot ||
		r.current.newest > snapshot && r.current.keys.mayHave(p) || r.previous.newest > snapshot && r.previous.keys.mayHave(p)
}

// RecordVersions tells the table of versions at timestamp that no resolution wrote.
func (t *Table) RecordVersions(timestamp uint64) { t.recent.addUnfiltered(timestamp) }

// GetNewestTimestamp returns the highest timestamp of any version.
func (t *Table) GetNewestTimestamp() uint64 { return t.recent.newest }
