package mvcc

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// GetGCWatermark returns the timestamp below which the group refuses snapshots.
func (g *Group) GetGCWatermark() uint64 { return g.view.Load().GCWatermark }

// GetNewestTimestamp returns the highest timestamp of any version that the group has stored.
func (g *Group) GetNewestTimestamp() uint64 { return g.newestTimestamp.Load() }

// NeedsWatermark reports whether logging request would let a replica merge more. An idle group logs nothing.
func (g *Group) NeedsWatermark(request *storepb.CollectGarbageRequest) bool {
	state := g.view.Load().state
	isPublished := func(indexID uint32) bool { return !slices.Contains(request.UnpublishedIndexIds, indexID) }
	return request.GcWatermark > state.GcWatermark &&
		(g.newestTimestamp.Load() > state.GcWatermark || slices.ContainsFunc(state.UnpublishedIndexIds, isPublished))
}

// raiseWatermark deletes nothing, so its work is bounded (I17).
func (c *command) raiseWatermark(request *storepb.CollectGarbageRequest) *storepb.Outcome {
	if request.GcWatermark > c.group.state.GcWatermark {
		state := c.editState()
		state.GcWatermark, state.UnpublishedIndexIds = request.GcWatermark, request.UnpublishedIndexIds
	}
	return nil
}
