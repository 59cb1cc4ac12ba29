package logstore

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// termRun gives the term of the entries from firstIndex up to the next run.
type termRun struct{ firstIndex, term uint64 }

// Log is the Raft log of one group: a base position, and the entries after it.
// Changes are visible at once, and durable after Store.Sync.
type Log struct {
	store         *Store
	groupID       uint32
	promisedEpoch uint32
	metadata      []byte

	mutex     sync.Mutex
	baseIndex uint64
	// terms covers baseIndex and all entries.
	terms     []termRun
	locations locationList
	// changeIndexes lists the entries that are configuration changes.
	changeIndexes []uint64
	// cache holds the last entries, including all that are not yet written.
	cache []*raftpb.Entry
	// markedIndexes had marked entries when they were replayed.
	markedIndexes []uint64
}

// GroupID returns the ID of the log's group.
func (l *Log) GroupID() uint32 { return l.groupID }

// GetPromisedEpoch returns the lowest group epoch in which the replica may take part.
func (l *Log) GetPromisedEpoch() uint32 { return l.promisedEpoch }

// PromiseEpoch raises the promised epoch.
func (l *Log) PromiseEpoch(epoch uint32) {
	if epoch > l.promisedEpoch {
		l.promisedEpoch = epoch
		l.RepeatPromise()
	}
}

// RepeatPromise writes the promised epoch again, which changes nothing.
func (l *Log) RepeatPromise() { l.store.bufferRecord(recordGroup, l.groupID, uint64(l.promisedEpoch)) }

// GetMetadata returns the last value of SetMetadata, or nil.
func (l *Log) GetMetadata() []byte { return l.metadata }

// SetMetadata stores a small value that outlives truncation and Reset.
func (l *Log) SetMetadata(metadata []byte) {
	l.metadata = metadata
	l.store.bufferRecord(recordMetadata, l.groupID)
	l.store.frame = varint.AppendBytes(l.store.frame, metadata)
}

func (l *Log) getLastIndex() uint64 { return l.baseIndex + uint64(l.locations.count) }

func (l *Log) findRun(index uint64) int {
	run := len(l.terms) - 1
	for l.terms[run].firstIndex > index {
		run--
	}
	return run
}

func (l *Log) holds(term, index uint64) bool {
	return index >= l.baseIndex && index <= l.getLastIndex() && l.terms[l.findRun(index)].term == term
}

// truncateAfter makes the given position the last one, by a reset if the log does not hold it.
func (l *Log) truncateAfter(term, index uint64) {
	if !l.holds(term, index) {
		l.baseIndex, l.terms = index, []termRun{{index, term}}
		l.locations = locationList{}
		l.changeIndexes, l.cache = nil, nil
		return
	}
	if removed := int(l.getLastIndex() - index); removed > 0 {
		// Clipping protects the slices that Entries has returned.
		l.cache = slices.Clip(l.cache[:max(0, len(l.cache)-removed)])
		l.locations.dropLast(removed)
		l.changeIndexes = slices.DeleteFunc(l.changeIndexes, func(changeIndex uint64) bool { return changeIndex > index })
		l.terms = l.terms[:l.findRun(index)+1]
	}
}

func (l *Log) addLocation(term uint64, entryType raftpb.EntryType, at location) {
	l.locations.add(at)
	if entryType != raftpb.EntryNormal {
		l.changeIndexes = append(l.changeIndexes, l.getLastIndex())
	}
	if l.terms[len(l.terms)-1].term != term {
		l.terms = append(l.terms, termRun{l.getLastIndex(), term})
	}
}

func (l *Log) writeAfter(term, index uint64, entries []*raftpb.Entry) {
	l.truncateAfter(term, index)
	l.store.bufferRecord(recordAppend, l.groupID, term, index, uint64(len(entries)))
	for _, entry := range entries {
		l.addLocation(entry.GetTerm(), entry.GetType(), l.store.bufferEntry(entry))
	}
	l.cache = append(l.cache, entries...)
}

// Append adds consecutive entries, replacing any at their indexes or above. The
// log must hold the index before the first.
func (l *Log) Append(entries []*raftpb.Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousIndex := entries[0].GetIndex() - 1
	l.writeAfter(l.terms[l.findRun(previousIndex)].term, previousIndex, entries)
}

// Reset makes the given position the last one of the log.
func (l *Log) Reset(term, index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writeAfter(term, index, nil)
}

// Evict drops the entries up to index from memory. The Store must have no buffered changes.
func (l *Log) Evict(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if keptCount := l.getLastIndex() - min(index, l.getLastIndex()); keptCount < uint64(len(l.cache)) {
		l.cache = append([]*raftpb.Entry(nil), l.cache[len(l.cache)-int(keptCount):]...)
	}
}

// Holds reports whether the position is the base or an entry. It is safe for concurrent use.
func (l *Log) Holds(term, index uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.holds(term, index)
}

// ExceedsBytes reports whether the entries after afterIndex and up to lastIndex are larger than maxBytes.
// It is false if the first of them has been truncated.
func (l *Log) ExceedsBytes(afterIndex, lastIndex, maxBytes uint64) bool {
	var totalBytes uint64
	for index := afterIndex; index >= l.baseIndex && index < min(lastIndex, l.getLastIndex()) && totalBytes <= maxBytes; index++ {
		totalBytes += uint64(l.locations.get(int(index - l.baseIndex)).size)
	}
	return totalBytes > maxBytes
}

// GetLast returns the last position. It is safe for concurrent use.
func (l *Log) GetLast() (term, index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.terms[len(l.terms)-1].term, l.getLastIndex()
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	if index < l.baseIndex {
		return 0, raft.ErrCompacted
	}
	if index > l.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return l.terms[l.findRun(index)].term, nil
}

// Entries returns the entries in [low, high): at least one, and otherwise at
// most maxBytes. The caller must not modify them.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.readEntries(low, high, maxBytes)
}

// ReadBetween is Entries for the entries after one position and up to another.
// It returns none unless the log holds both. It is safe for concurrent use.
func (l *Log) ReadBetween(afterTerm, afterIndex, lastTerm, lastIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if afterIndex >= lastIndex || !l.holds(afterTerm, afterIndex) || !l.holds(lastTerm, lastIndex) {
		return nil, nil
	}
	return l.readEntries(afterIndex+1, lastIndex+1, maxBytes)
}

// ReadLastChange returns the last configuration change among the entries below endIndex, or nil.
func (l *Log) ReadLastChange(endIndex uint64) (*raftpb.Entry, error) {
	count, _ := slices.BinarySearch(l.changeIndexes, endIndex)
	if count == 0 {
		return nil, nil
	}
	index := l.changeIndexes[count-1]
	entries, err := l.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

func (l *Log) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	first, entryCount := int(low-l.baseIndex-1), int(high-low)
	var totalBytes uint64
	for i := range entryCount {
		totalBytes += uint64(l.locations.get(first + i).size)
		if totalBytes > maxBytes && i > 0 {
			entryCount = i
			break
		}
	}
	firstCachedIndex := l.getLastIndex() + 1 - uint64(len(l.cache))
	if low >= firstCachedIndex {
		return slices.Clip(l.cache[low-firstCachedIndex:][:entryCount]), nil
	}
	entries := make([]*raftpb.Entry, entryCount)
	for i := range entries {
		index := low + uint64(i)
		if index >= firstCachedIndex {
			entries[i] = l.cache[index-firstCachedIndex]
			continue
		}
		entry, err := l.store.readEntry(l.locations.get(first+i), index)
		if err != nil {
			return nil, err
		}
		entries[i] = entry
	}
	return entries, nil
}

func (s *Store) readEntry(at location, index uint64) (*raftpb.Entry, error) {
	s.segmentsMutex.RLock()
	defer s.segmentsMutex.RUnlock()
	source := s.segments[at.segment-s.segments[0].number]
	encoded := make([]byte, at.size)
	if _, err := source.file.ReadAt(encoded, int64(at.offset)); err != nil {
		return nil, fmt.Errorf("read log segment %s at offset %d: %w", source.path, at.offset, err)
	}
	entry := decodeEntry(encoded, index)
	if entry == nil {
		return nil, source.reportCorruption(at.offset, "entry checksum mismatch")
	}
	return entry, nil
}

func (l *Log) countEntriesUpTo(segmentNumber uint32) uint64 {
	return uint64(sort.Search(l.locations.count, func(i int) bool { return l.locations.get(i).segment > segmentNumber }))
}

// GetLastIndexInOldestSegment returns the highest index that DeleteOldestSegment can truncate.
func (l *Log) GetLastIndexInOldestSegment() uint64 {
	return l.baseIndex + l.countEntriesUpTo(l.store.segments[0].number)
}

// vacateSegment removes all references to a segment.
func (l *Log) vacateSegment(segmentNumber uint32, durableIndex uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lastInSegment := l.baseIndex + l.countEntriesUpTo(segmentNumber)
	l.dropThrough(min(lastInSegment, durableIndex))
	if lastInSegment == l.baseIndex {
		return nil
	}
	// A group without a leader cannot apply its last entries.
	entries, err := l.readEntries(l.baseIndex+1, l.getLastIndex()+1, math.MaxUint64)
	if err != nil {
		return err
	}
	l.writeAfter(l.terms[0].term, l.baseIndex, entries)
	return nil
}
