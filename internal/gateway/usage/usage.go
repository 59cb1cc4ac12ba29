// Package usage counts how the statements of this process use each index, for pg_stat_user_tables and pg_stat_user_indexes.
package usage

import (
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// Counter is an index into metapb.IndexUsage.Counts.
type Counter = int

// All but the first two are counted under the primary index.
const (
	Scans Counter = iota
	ScannedKeys
	TableScans
	TableScanRows
	// FetchedRows counts the rows that entries of other indexes referred to.
	FetchedRows
	InsertedRows
	UpdatedRows
	DeletedRows
	counterCount
)

type counters [counterCount]atomic.Int64

// countersByIndexID has values of type *counters.
var countersByIndexID sync.Map

// Add is safe for concurrent use.
func Add(indexID uint32, counter Counter, count int) {
	found, isFound := countersByIndexID.Load(indexID)
	if !isFound {
		found, _ = countersByIndexID.LoadOrStore(indexID, &counters{})
	}
	found.(*counters)[counter].Add(int64(count))
}

// Remove discards the counts of the indexes that isSelected accepts.
func Remove(isSelected func(indexID uint32) bool) {
	for indexID := range countersByIndexID.Range {
		if isSelected(indexID.(uint32)) {
			countersByIndexID.Delete(indexID)
		}
	}
}

// List returns the counts by index ID.
func List() map[uint32]*metapb.IndexUsage {
	result := map[uint32]*metapb.IndexUsage{}
	for indexID, found := range countersByIndexID.Range {
		counts := make([]int64, counterCount)
		for counter := range counts {
			counts[counter] = found.(*counters)[counter].Load()
		}
		result[indexID.(uint32)] = &metapb.IndexUsage{Counts: counts}
	}
	return result
}
