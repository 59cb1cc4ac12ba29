package read

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// FindBoundaries returns, in scan order, the first range boundaries strictly inside the span from start
// to end, at most maxCount of them. They only suggest where to divide a scan: any division is correct.
func (r *Reader) FindBoundaries(start, end []byte, reverse bool, maxCount int) (boundaries [][]byte) {
	index := r.client.Mirror.GetLatestView().Ranges.GetIndex(encoding.GetIndexID(start))
	for index != nil && len(boundaries) < maxCount {
		_, boundary := findFirstRange(index, start, end, reverse)
		if boundary == nil {
			break
		}
		boundaries = append(boundaries, boundary)
		if reverse {
			end = boundary
		} else {
			start = boundary
		}
	}
	return boundaries
}

// findFirstRange returns the group in which a scan begins, and the key at which the scan leaves that
// group's range, or nil if it ends within the range.
func findFirstRange(index *rangemap.Index, start, end []byte, reverse bool) (groupID uint32, boundary []byte) {
	if reverse {
		first := index.FindBefore(end)
		if bytes.Compare(first.Start, start) > 0 {
			boundary = first.Start
		}
		return first.GroupID, boundary
	}
	first := index.Find(start)
	if bytes.Compare(first.End, end) < 0 && encoding.GetIndexID(first.End) == encoding.GetIndexID(start) {
		boundary = first.End
	}
	return first.GroupID, boundary
}

// CountStores returns the number of stores in the cluster.
func (r *Reader) CountStores() int {
	return len(r.client.GetTable(r.client.Mirror.GetLatestView()).Stores)
}
