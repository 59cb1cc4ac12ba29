package logstore

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// MinMarkedByte is the least first byte of the data of a marked entry. Those are rare, and can be found without reading the log again.
const MinMarkedByte = 0xf0

// IsMarked reports whether an entry with data is marked.
func IsMarked(data []byte) bool { return len(data) > 0 && data[0] >= MinMarkedByte }

// TakeMarkedEntries returns, once and in order, at least the marked entries that Open found and the log still has.
func (l *Log) TakeMarkedEntries() (marked []*raftpb.Entry, err error) {
	slices.Sort(l.markedIndexes)
	for _, index := range slices.Compact(l.markedIndexes) {
		if index > l.baseIndex && index <= l.getLastIndex() {
			entries, err := l.Entries(index, index+1, 0)
			if err != nil {
				return nil, err
			}
			marked = append(marked, entries...)
		}
	}
	l.markedIndexes = nil
	return marked, nil
}

// DropThrough truncates the log through an index that it holds and that the state machine has made durable (I7).
// The entries return after a restart, unless their segment has been deleted.
func (l *Log) DropThrough(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropThrough(index)
}

func (l *Log) dropThrough(index uint64) {
	if index > l.baseIndex {
		l.terms = l.terms[l.findRun(index):]
		l.locations.dropFirst(int(index - l.baseIndex))
		l.cache = l.cache[max(0, len(l.cache)-l.locations.count):]
		l.changeIndexes = slices.DeleteFunc(l.changeIndexes, func(changeIndex uint64) bool { return changeIndex <= index })
		l.baseIndex = index
	}
}
