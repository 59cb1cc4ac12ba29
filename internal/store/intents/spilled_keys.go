package intents

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// spilledFilterWords are the sizes of the filters of spilledKeys, of 1, 8 and 32 MiB.
var spilledFilterWords = [...]int{128 << 10, 1 << 20, 4 << 20}

// spilledKeys proves, for most keys and spans, that they have no spilled intent. It only ever saves work, so replicas
// may differ in it. It changes under the table's lock, and is emptied when no transaction has spilled intents.
type spilledKeys struct {
	// The filters hold the keys and their prefixes. One is added when the last is full, while memory permits. The last then loses precision.
	filters []*keyFilter
	// bounds covers the keys, by index ID. It excludes the next keys of an ascending load even if the filters are saturated.
	bounds map[uint32]*keyIntervals
	// isIncomplete is set if intents were spilled before a restart.
	isIncomplete bool
}

// addSpilledKeys precedes the commit of the spilled writes, which ascend.
func (t *Table) addSpilledKeys(writes []storepb.Write) {
	var buffer [probeBatchKeys]storepb.Write
	var lastPrefix []byte
	// Readers wait for only one chunk.
	for chunk := range slices.Chunk(writes, probeBatchKeys) {
		prefixes := buffer[:0]
		for _, write := range chunk {
			if prefix := write.Key[:encoding.GetPrefixLength(write.Key)]; len(prefix) < len(write.Key) && !bytes.Equal(prefix, lastPrefix) {
				prefixes, lastPrefix = append(prefixes, storepb.Write{Key: prefix}), prefix
			}
		}
		t.mutex.Lock()
		filter := t.spilledKeys.selectFilter(len(chunk)+len(prefixes), t.memory)
		filter.add(chunk)
		filter.add(prefixes)
		t.mutex.Unlock()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.spilledKeys.extendBounds(writes)
}

func (s *spilledKeys) selectFilter(keyCount int, memory *Memory) *keyFilter {
	count := len(s.filters)
	if count == 0 || count < len(spilledFilterWords) && !s.filters[count-1].hasCapacity(keyCount) && memory.canAddFilter(spilledFilterWords[count]) {
		s.filters = append(s.filters, newKeyFilter(spilledFilterWords[count]))
		memory.filterBytes.Add(getFilterBytes(spilledFilterWords[count]))
	}
	return s.filters[len(s.filters)-1]
}

// splitByIndex yields the position and the writes of each index.
func splitByIndex(writes []storepb.Write) iter.Seq2[int, []storepb.Write] {
	return func(yield func(int, []storepb.Write) bool) {
		for start := 0; start < len(writes); {
			rest, indexID := writes[start:], encoding.GetIndexID(writes[start].Key)
			count := sort.Search(len(rest), func(index int) bool { return encoding.GetIndexID(rest[index].Key) != indexID })
			if !yield(start, rest[:count]) {
				return
			}
			start += count
		}
	}
}

func (s *spilledKeys) extendBounds(writes []storepb.Write) {
	if s.bounds == nil {
		s.bounds = map[uint32]*keyIntervals{}
	}
	for _, part := range splitByIndex(writes) {
		indexID := encoding.GetIndexID(part[0].Key)
		if s.bounds[indexID] == nil {
			s.bounds[indexID] = &keyIntervals{}
		}
		s.bounds[indexID].addInterval(part[0].Key, part[len(part)-1].Key)
	}
}

func (s *spilledKeys) isEmpty() bool { return len(s.filters) == 0 && !s.isIncomplete }

func (s *spilledKeys) reset(memory *Memory) {
	for _, filter := range s.filters {
		memory.filterBytes.Add(-getFilterBytes(len(filter.words)))
	}
	*s = spilledKeys{}
}

func (s *spilledKeys) listCandidates(writes []storepb.Write) (indexes []int) {
	if s.isIncomplete {
		return listAllIndexes(writes)
	}
	var end []byte
	for start, part := range splitByIndex(writes) {
		bounds := s.bounds[encoding.GetIndexID(part[0].Key)]
		if end = AppendSuccessor(end[:0], part[len(part)-1].Key); !bounds.mayOverlap(part[0].Key, end) {
			continue
		}
		for _, index := range listCandidates(part, s.filters...) {
			if end = AppendSuccessor(end[:0], part[index].Key); bounds.mayOverlap(part[index].Key, end) {
				indexes = append(indexes, start+index)
			}
		}
	}
	return indexes
}

// mayOverlap is false only if no key in [start, end), which lies in one index, has a spilled intent. isPoint means that it has only start.
func (s *spilledKeys) mayOverlap(start, end []byte, isPoint bool) bool {
	if s.isIncomplete {
		return true
	}
	if !s.bounds[encoding.GetIndexID(start)].mayOverlap(start, end) {
		return false
	}
	filteredKey := start
	if !isPoint {
		filteredKey = disk.GetSharedPrefix(start, end)
	}
	probe := newProbe(filteredKey)
	return filteredKey == nil || slices.ContainsFunc(s.filters, func(filter *keyFilter) bool { return filter.mayHave(probe) })
}
