package mvcc

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// EraseBounds does one step of replacing the bounds of the extent that contains key, which may be deleted keys, by
// bounds that come from the keys in its file. It returns the key of the next step, or nil after the last extent.
// isBlocked means that the step must wait for a move or a job.
func (g *Group) EraseBounds(key []byte) (next []byte, isBlocked bool, err error) {
	g.mergeMutex.Lock()
	defer g.mergeMutex.Unlock()
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	if err := g.checkHalted(); err != nil {
		return nil, false, err
	}
	extent := g.list.Find(key)
	gap := findBoundGap(g.list, extent)
	if gap == nil {
		return extent.End, false, nil
	}
	if g.view.Load().FindUnmergeable(gap.Start, gap.End) != nil {
		// Only the bounds of files are stored.
		return extent.End, extent.File != nil, nil
	}
	// The gap may adjoin an extent without a file, which the next step then joins with it.
	next = findPrecedingStart(g.list, extent)
	return next, false, g.commitEdit(g.list.Replace(*gap, false))
}

// findBoundGap returns an interval without settled keys that should become one extent without a file, or nil.
func findBoundGap(list *layout.List, extent *layout.Extent) *layout.Extent {
	var following *layout.Extent
	if extent.End != nil {
		following = list.Find(extent.End)
	}
	if extent.File == nil {
		// A later merge would store the bound between the two.
		if following != nil && following.File == nil && len(extent.End) > encoding.IndexIDLength {
			return &layout.Extent{Start: extent.Start, End: following.End}
		}
		return nil
	}
	if extent.File.Err() != nil {
		return nil
	}
	properties := extent.File.Index.Properties()
	// Where a file is clipped, a merge has just chosen the bound.
	if extent.Contains(properties.FirstKey) && !isBoundOfFirstKey(extent.Start, extent) {
		return &layout.Extent{Start: extent.Start, End: bytes.Clone(properties.FirstKey)}
	}
	afterLastKey := slices.Concat(properties.LastKey, []byte{0})
	if extent.Contains(properties.LastKey) && !bytes.Equal(extent.End, afterLastKey) && !isBoundOfFirstKey(extent.End, following) {
		return &layout.Extent{Start: afterLastKey, End: extent.End}
	}
	return nil
}

// isBoundOfFirstKey reports whether bound has no more than an index ID, or a prefix of the first key in the file of extent.
func isBoundOfFirstKey(bound []byte, extent *layout.Extent) bool {
	return len(bound) <= encoding.IndexIDLength ||
		extent.File != nil && extent.File.Err() == nil && bytes.HasPrefix(extent.File.Index.Properties().FirstKey, bound)
}

// findPrecedingStart returns the start of the extent before extent, or the least key.
func findPrecedingStart(list *layout.List, extent *layout.Extent) []byte {
	if len(extent.Start) == 0 {
		return []byte{}
	}
	preceding := list.FindSpan(nil, extent.Start)
	return append([]byte{}, preceding[len(preceding)-1].Start...)
}
