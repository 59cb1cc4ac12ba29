package mvcc

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// checkExtents refuses logged extents that are malformed.
func checkExtents(extents []*storepb.Extent) *storepb.Outcome {
	var previousEnd []byte
	for _, extent := range extents {
		if !isValidSpan(extent.Start, extent.End) || bytes.Compare(extent.Start, previousEnd) < 0 {
			return refuseInvalid("the extents are not sorted, disjoint and non-empty")
		}
		if length := len(extent.Checksum); length != 0 && length != len(segment.Checksum{}) {
			return refuseInvalid("an extent has a checksum of the wrong length")
		}
		previousEnd = extent.End
	}
	return nil
}

// attach is checked like a prepare. Its indexes were unpublished at its timestamp, and so at the group's
// watermark: no merge has put a version into the files that it replaces.
func (c *command) attach(request *storepb.AttachRequest) *storepb.Outcome {
	state := c.group.state
	if refusal := checkExtents(request.Extents); refusal != nil {
		return refusal
	}
	switch {
	case request.RouteVersion < state.MinRouteVersion:
		return refuse(storepb.Code_CODE_STALE_ROUTE, nil)
	case request.Timestamp < state.GcWatermark:
		return refuse(storepb.Code_CODE_SNAPSHOT_TOO_OLD, nil)
	}
	for _, extent := range request.Extents {
		if slices.ContainsFunc(state.Moves, func(move *storepb.MoveState) bool { return overlaps(move.Move.Spans, extent.Start, extent.End) }) {
			return refuse(storepb.Code_CODE_FROZEN, extent.Start)
		}
	}
	c.listExtents(request.Extents)
	return nil
}

// listExtents puts checked extents beneath the delta.
func (c *command) listExtents(extents []*storepb.Extent) {
	for _, encoded := range extents {
		extent := c.group.engine.acquireExtent(encoded)
		c.acquired = append(c.acquired, extent.File)
		c.replaceRows(c.getList().Replace(extent, false))
	}
}

// clearSpan removes the files and the versions of span (I21).
func (c *command) clearSpan(span *storepb.Span) {
	// A range tombstone slows all reads until it is compacted.
	if c.getList().DeltaMayOverlap(span.Start, span.End) {
		c.batch.DeleteVersions(c.group.getSpace(spaceVersions), span.Start, span.End)
	}
	c.replaceRows(c.getList().Clear(span.Start, span.End))
}

// replaceRows is editList for an edit that changes the rows of the group.
func (c *command) replaceRows(edit layout.Edit) {
	c.group.newestCache.beginChange()
	c.group.invalidateCachedVersions()
	c.group.cancelMerge(edit.Removed...)
	c.editList(edit)
	c.group.settledIndex = c.position.Index
	c.hasNewData = true
}
