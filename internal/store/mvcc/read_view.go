package mvcc

import (
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/reads"
)

// AcquireReadView implements reads.Source.
func (e *Engine) AcquireReadView(groupID uint32) reads.View {
	group := e.GetGroup(groupID)
	if group == nil {
		return nil
	}
	return group.AcquireView()
}

// CheckRead returns readwire.Complete, or the reason to refuse a read (I3).
func (v *View) CheckRead(header *readwire.Header, group *readwire.Group) (code readwire.Code, isLagging bool) {
	switch {
	case !v.group.GetAppliedPosition().Covers(replication.Position{Term: group.RequiredTerm, Index: group.RequiredIndex}):
		return readwire.Unavailable, true
	case v.IsCleared():
		return readwire.Unavailable, false
	case header.RouteVersion < v.MinRouteVersion:
		return readwire.StaleRoute, false
	case header.Timestamp < v.GCWatermark:
		return readwire.SnapshotTooOld, false
	}
	if invariant.IsShared() {
		v.assertReadable(header)
	}
	return readwire.Complete, false
}

// GetList implements reads.View.
func (v *View) GetList() *layout.List { return v.List }

// GetIntents implements reads.View.
func (v *View) GetIntents() *intents.Table { return &v.group.intents }

// GetDeletedSpans implements reads.View.
func (v *View) GetDeletedSpans() *layout.DeletedSpans { return v.deletedSpans }

// GetDeltaSpace implements reads.View.
func (v *View) GetDeltaSpace() disk.Space { return v.group.getSpace(spaceVersions) }

// HasChangedSince implements reads.View.
func (v *View) HasChangedSince(changeCount uint64) bool {
	return v.group.changedAt.Load() > changeCount
}
