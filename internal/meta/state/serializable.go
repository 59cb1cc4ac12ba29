package state

import (
	"maps"
	"slices"
	"strconv"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// maxTrackedHashCount bounds serializableWrites to about 25 MB.
const maxTrackedHashCount = 1 << 19

// serializableWrites has the recent writes of SERIALIZABLE transactions. Such a transaction commits only if none of them
// follows its snapshot and overlaps its reads, so that the commit order is a serial order.
type serializableWrites struct {
	// queue is in commit order, and has hashCount hashes. Its elements are immutable.
	queue     []*metapb.SerializableWrite
	hashCount int
	// byPrefix and byIndex have the timestamp of the last write in queue.
	byPrefix map[uint64]uint64
	byIndex  map[uint32]uint64
	// untracked has the last write of each index whose keys are not known, since they were too many or have left queue.
	untracked map[uint32]uint64
}

func newSerializableWrites(writes []*metapb.SerializableWrite) *serializableWrites {
	w := &serializableWrites{byPrefix: map[uint64]uint64{}, byIndex: map[uint32]uint64{}, untracked: map[uint32]uint64{}}
	for _, write := range writes {
		w.add(write)
	}
	return w
}

func (w *serializableWrites) encode() []*metapb.SerializableWrite {
	writes := slices.Clone(w.queue)
	for _, indexID := range slices.Sorted(maps.Keys(w.untracked)) {
		writes = append(writes, &metapb.SerializableWrite{Timestamp: w.untracked[indexID], Keys: &metapb.IndexAccess{IndexId: indexID}})
	}
	return writes
}

func (w *serializableWrites) add(write *metapb.SerializableWrite) {
	if len(write.Keys.PrefixHashes) == 0 {
		w.untracked[write.Keys.IndexId] = write.Timestamp
		return
	}
	w.queue, w.hashCount = append(w.queue, write), w.hashCount+len(write.Keys.PrefixHashes)
	w.byIndex[write.Keys.IndexId] = write.Timestamp
	for _, hash := range write.Keys.PrefixHashes {
		w.byPrefix[hash] = write.Timestamp
	}
	for w.hashCount > maxTrackedHashCount {
		w.removeOldest()
	}
}

func (w *serializableWrites) removeOldest() {
	timestamp, keys := w.queue[0].Timestamp, w.queue[0].Keys
	w.queue[0] = nil
	w.queue, w.hashCount = w.queue[1:], w.hashCount-len(keys.PrefixHashes)
	w.untracked[keys.IndexId] = max(w.untracked[keys.IndexId], timestamp)
	if w.byIndex[keys.IndexId] == timestamp {
		delete(w.byIndex, keys.IndexId)
	}
	for _, hash := range keys.PrefixHashes {
		if w.byPrefix[hash] == timestamp {
			delete(w.byPrefix, hash)
		}
	}
}

// removeThrough forgets the writes that every transaction that can still commit has seen.
func (w *serializableWrites) removeThrough(timestamp uint64) {
	for len(w.queue) > 0 && w.queue[0].Timestamp <= timestamp {
		w.removeOldest()
	}
	maps.DeleteFunc(w.untracked, func(_ uint32, lastWrite uint64) bool { return lastWrite <= timestamp })
}

func (w *serializableWrites) overlapsSince(read *metapb.IndexAccess, timestamp uint64) bool {
	return w.untracked[read.IndexId] > timestamp || len(read.PrefixHashes) == 0 && w.byIndex[read.IndexId] > timestamp ||
		slices.ContainsFunc(read.PrefixHashes, func(hash uint64) bool { return w.byPrefix[hash] > timestamp })
}

// checkReads returns why a commit with access is refused, or nil. TRUNCATE, imports and restores write by replacing indexes.
func (s *state) checkReads(access *metapb.SerializableAccess) *refusal {
	for i, read := range access.GetReads() {
		hasIndex := slices.ContainsFunc(s.view.Catalog.GetTable(read.TableId).GetIndexes(), func(index *metapb.Index) bool { return index.Id == read.IndexId })
		if !hasIndex || s.serializableWrites.overlapsSince(read, access.ReadTimestamp) {
			return &refusal{outcome: metapb.Outcome_OUTCOME_READ_CONFLICT, detail: strconv.Itoa(i)}
		}
	}
	return nil
}

func (s *state) recordSerializableWrites(access *metapb.SerializableAccess) {
	for _, keys := range access.GetWrites() {
		s.serializableWrites.add(&metapb.SerializableWrite{Timestamp: s.view.Timestamp, Keys: keys})
	}
}
