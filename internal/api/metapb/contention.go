package metapb

import (
	"cmp"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// These limits bound a ContentionTable.
const (
	MaxContendedKeyCount = 1000
	MaxContendedKeyBytes = 512
)

// ContentionTable sums the waits for row locks by key. Those of long keys and of the least contended ones are summed by index.
type ContentionTable map[string]*KeyContention

// Add adds copies of entries.
func (t ContentionTable) Add(entries ...*KeyContention) {
	for _, entry := range entries {
		if len(entry.Key) > MaxContendedKeyBytes {
			t.addToKey(entry.Key[:encoding.IndexIDLength], entry)
		} else if len(entry.Key) >= encoding.IndexIDLength {
			t.addToKey(entry.Key, entry)
		}
	}
	if len(t) <= MaxContendedKeyCount {
		return
	}
	for _, entry := range t.removeAllBut(MaxContendedKeyCount / 2) {
		t.addToKey(entry.Key[:encoding.IndexIDLength], entry)
	}
	t.removeAllBut(MaxContendedKeyCount * 3 / 4)
}

func (t ContentionTable) addToKey(key []byte, entry *KeyContention) {
	total := t[string(key)]
	if total == nil {
		total = &KeyContention{Key: slices.Clone(key)}
		t[string(key)] = total
	}
	total.WaitCount += entry.WaitCount
	total.TotalNanoseconds += entry.TotalNanoseconds
	total.MaxNanoseconds = max(total.MaxNanoseconds, entry.MaxNanoseconds)
}

// removeAllBut keeps the count entries with the longest total wait, and returns the others.
func (t ContentionTable) removeAllBut(count int) []*KeyContention {
	sorted := slices.SortedFunc(maps.Values(t), func(a, b *KeyContention) int { return cmp.Compare(b.TotalNanoseconds, a.TotalNanoseconds) })
	removed := sorted[min(count, len(sorted)):]
	for _, entry := range removed {
		delete(t, string(entry.Key))
	}
	return removed
}

// AddContention merges copies of the entries of a gateway into r.
func (r *SessionsReply) AddContention(entries []*KeyContention) {
	table := ContentionTable{}
	table.Add(slices.Concat(r.Contention, entries)...)
	r.Contention = slices.Collect(maps.Values(table))
}
