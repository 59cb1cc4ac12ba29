package layout

import (
	"bytes"
	"slices"
	"sort"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
)

// Extent is the key interval [Start, End). Throughout this package a nil end means no upper bound.
type Extent struct {
	Start, End []byte
	// File is nil if no key is settled. Its keys outside the interval do not count.
	File  *files.File
	Delta *Summary
}

// IsBelow reports whether key lies below the upper bound end.
func IsBelow(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

// Contains reports whether key is in the interval.
func (e *Extent) Contains(key []byte) bool {
	return bytes.Compare(e.Start, key) <= 0 && IsBelow(key, e.End)
}

// MayHoldKey is false only if the file has no entry for key, which is in the interval.
func (e *Extent) MayHoldKey(key []byte) bool {
	return e.File != nil && (e.File.Err() != nil || e.File.Index.MayContain(key))
}

func (e *Extent) mayHoldEntries() bool {
	if e.File == nil || e.File.Err() != nil {
		return e.File != nil
	}
	first, limit := e.File.Index.FindPages(e.Start, e.End)
	return first < limit
}

// IsClipped reports whether the file, which must be open, has keys outside the interval.
func (e *Extent) IsClipped() bool {
	if e.File == nil || e.File.Index.PageCount() == 0 {
		return false
	}
	properties := e.File.Index.Properties()
	return !e.Contains(properties.FirstKey) || !e.Contains(properties.LastKey)
}

// Clip returns the part of e in [start, end), which it must overlap.
func (e Extent) Clip(start, end []byte) Extent {
	if bytes.Compare(start, e.Start) > 0 {
		e.Start = start
	}
	if end != nil && IsBelow(end, e.End) {
		e.End = end
	}
	return e
}

// EstimateSettled returns the size of the file's part in the interval, without I/O.
func (e *Extent) EstimateSettled() segment.Estimate {
	if e.File == nil || e.File.Err() != nil {
		return segment.Estimate{}
	}
	return e.File.Index.EstimateSpan(e.Start, e.End)
}

// Encode returns the stored and logged form of e.
func (e *Extent) Encode() *storepb.Extent {
	encoded := &storepb.Extent{Start: e.Start, End: e.End}
	if e.File != nil {
		encoded.Checksum = e.File.Checksum[:]
	}
	return encoded
}

// List is an immutable partition of all keys into extents. It holds no reference to its files.
type List struct {
	extents []Extent
	// endHeads has the head of each End but the last, so that a search touches few CPU cache lines.
	endHeads []keyHead
	// blockHeads has the last of each whole block of endHeads.
	blockHeads []keyHead
}

// NewList returns a list of the sorted, disjoint extents that have files. Nothing is known of its delta.
func NewList(settled []Extent) *List {
	list, position := &List{}, []byte{}
	for _, extent := range settled {
		if bytes.Compare(position, extent.Start) < 0 {
			list.extents = append(list.extents, Extent{Start: position, End: extent.Start, Delta: &Summary{}})
		}
		extent.Delta = &Summary{}
		list.extents = append(list.extents, extent)
		position = extent.End
	}
	if position != nil {
		list.extents = append(list.extents, Extent{Start: position, Delta: &Summary{}})
	}
	return buildList(list.extents)
}

// Extents returns all extents in key order. The caller must not modify them.
func (l *List) Extents() []Extent { return l.extents }

// findIndexes returns the extents [first, limit) that overlap [start, end), or the one that has start if that is empty.
func (l *List) findIndexes(start, end []byte) (first, limit int) {
	first = l.findIndex(start)
	following := l.extents[first+1:]
	if len(following) == 0 || !IsBelow(following[0].Start, end) {
		return first, first + 1
	}
	return first, first + 1 + sort.Search(len(following), func(index int) bool { return !IsBelow(following[index].Start, end) })
}

// Find returns the extent that contains key.
func (l *List) Find(key []byte) *Extent { return &l.extents[l.findIndex(key)] }

// FindSpan returns the extents that overlap [start, end), unclipped. The caller must not modify them.
func (l *List) FindSpan(start, end []byte) []Extent {
	first, limit := l.findIndexes(start, end)
	return l.extents[first:limit]
}

// ListSettled returns the parts of [start, end) in which a file may have entries.
func (l *List) ListSettled(start, end []byte) (settled []Extent) {
	for _, extent := range l.FindSpan(start, end) {
		if clipped := extent.Clip(start, end); clipped.mayHoldEntries() {
			settled = append(settled, clipped)
		}
	}
	return settled
}

// ListFiles returns each file of the list once.
func (l *List) ListFiles() (listed []*files.File) {
	isListed := map[*files.File]bool{nil: true}
	for _, extent := range l.extents {
		if !isListed[extent.File] {
			isListed[extent.File] = true
			listed = append(listed, extent.File)
		}
	}
	return listed
}

// DeltaMayOverlap is false only if the delta has no version in [start, end).
func (l *List) DeltaMayOverlap(start, end []byte) bool {
	prefix := disk.GetSharedPrefix(start, end)
	for _, extent := range l.FindSpan(start, end) {
		if !extent.Delta.IsEmpty() && (prefix == nil || extent.Delta.MayContain(prefix)) {
			return true
		}
	}
	return false
}

// Edit is the difference between two lists.
type Edit struct {
	Result         *List
	Removed, Added []Extent
}

// Replace puts replacement in place of whatever lies in its interval. If its Delta is nil, the delta
// is unchanged. With keepsSummaries, the extents that it cuts keep their summaries, which then overcount.
// Otherwise they need a survey, unless that would be long. A merge of so many versions is due anyway, and counts them again.
func (l *List) Replace(replacement Extent, keepsSummaries bool) Edit {
	first, limit := l.findIndexes(replacement.Start, replacement.End)
	removed := l.extents[first:limit]
	if replacement.Delta == nil {
		replacement.Delta = deriveSummary(removed...)
	}
	cut := func(extent Extent, start, end []byte) Extent {
		if !keepsSummaries && !extent.Delta.isLarge() {
			extent.Delta = deriveSummary(extent)
		}
		extent = extent.Clip(start, end)
		if !extent.mayHoldEntries() {
			extent.File = nil
		}
		return extent
	}
	var added []Extent
	if bytes.Compare(removed[0].Start, replacement.Start) < 0 {
		added = append(added, cut(removed[0], nil, replacement.Start))
	}
	added = append(added, replacement)
	if last := removed[len(removed)-1]; replacement.End != nil && IsBelow(replacement.End, last.End) {
		added = append(added, cut(last, replacement.End, nil))
	}
	return Edit{Result: buildList(slices.Concat(l.extents[:first], added, l.extents[limit:])), Removed: removed, Added: added}
}

// Clear is Replace by an extent without a file or a delta. It absorbs neighbours that are empty too, so that
// ranges which come and go do not lengthen the list.
func (l *List) Clear(start, end []byte) Edit {
	cleared := Extent{Start: start, End: end, Delta: NewEmptySummary()}
	first, limit := l.findIndexes(start, end)
	for _, extent := range l.extents[max(first-1, 0):min(limit+1, len(l.extents))] {
		isTouching := (extent.End == nil || bytes.Compare(start, extent.End) <= 0) && bytes.Compare(extent.Start, end) <= 0
		if !isTouching || extent.File != nil || !extent.Delta.IsEmpty() {
			continue
		}
		if bytes.Compare(extent.Start, cleared.Start) < 0 {
			cleared.Start = extent.Start
		}
		if IsBelow(end, extent.End) {
			cleared.End = extent.End
		}
	}
	return l.Replace(cleared, false)
}

// deriveSummary returns a summary for any interval within extents.
func deriveSummary(extents ...Extent) *Summary {
	if slices.ContainsFunc(extents, func(extent Extent) bool { return !extent.Delta.IsEmpty() }) {
		return &Summary{}
	}
	return NewEmptySummary()
}
