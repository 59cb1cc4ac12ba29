package mvcc

import (
	"bytes"
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// View is the part of a group that changes rarely: its list of files, and what it refuses. It is
// immutable, and keeps the files open.
//
// A group replaces its View before it removes anything from the delta. So the intents, filter results and
// cursors that a reader takes between AcquireView and a true IsCurrent all agree with it (I20).
type View struct {
	*layout.List
	MinRouteVersion, GCWatermark uint64

	state           *storepb.GroupState
	group           *Group
	cacheGeneration uint64
	deletedSpans    *layout.DeletedSpans
	referenceCount  atomic.Int64
}

// AcquireView returns the current view, without taking a lock. The caller must release it.
func (g *Group) AcquireView() *View {
	for {
		view := g.view.Load()
		if count := view.referenceCount.Load(); count > 0 && view.referenceCount.CompareAndSwap(count, count+1) {
			return view
		}
	}
}

// Release may be called on any goroutine.
func (v *View) Release() {
	if v.referenceCount.Add(-1) > 0 {
		return
	}
	for _, extent := range v.Extents() {
		if extent.File != nil {
			extent.File.Release()
		}
	}
}

// IsCurrent reports whether the group still has this view.
func (v *View) IsCurrent() bool { return v.group.view.Load() == v }

// IsCleared reports that the group's stored state is being replaced, so that nothing may be read.
func (v *View) IsCleared() bool { return v.MinRouteVersion == routeVersionCleared }

// openView returns the current view, and opens delta in agreement with it. Both include the position.
func (g *Group) openView(delta *disk.Cursor) (*View, replication.Position) {
	for {
		view := g.AcquireView()
		applied := g.GetAppliedPosition()
		delta.Open(g.engine.db, disk.CheckView)
		if view.IsCleared() {
			return view, replication.Position{}
		}
		if view.IsCurrent() {
			return view, applied
		}
		view.Release()
	}
}

// replaceView publishes state and list. The caller holds applyMutex.
func (g *Group) replaceView(state *storepb.GroupState, list *layout.List) {
	view := &View{List: list, MinRouteVersion: state.MinRouteVersion, GCWatermark: state.GcWatermark, state: state, group: g, cacheGeneration: g.cacheGeneration}
	view.deletedSpans = g.deletedSpans
	view.referenceCount.Store(1)
	for _, extent := range list.Extents() {
		if extent.File != nil {
			extent.File.Retain()
		}
	}
	g.state, g.list = state, list
	previous := g.view.Swap(view)
	if previous != nil {
		previous.Release()
	}
}

// getList returns the list that the command will publish.
func (c *command) getList() *layout.List {
	if c.list != nil {
		return c.list
	}
	return c.group.list
}

// editList adds an edit of getList to the command's batch.
func (c *command) editList(edit layout.Edit) {
	space := c.group.getSpace(spaceExtents)
	for _, extent := range edit.Removed {
		if extent.File != nil {
			c.batch.DeleteRecord(space, extent.Start)
			extent.File.Retain()
			c.unlisted = append(c.unlisted, extent.File)
		}
	}
	for _, extent := range edit.Added {
		if extent.File != nil {
			c.batch.PutRecord(space, extent.Start, appendMessage(nil, extent.Encode()))
		}
	}
	c.list = edit.Result
}

// publishView precedes the commit of the command's batch.
func (c *command) publishView() {
	state := c.group.state
	if c.state != nil {
		state = c.state
		c.batch.PutRecord(c.group.getSpace(spaceState), stateRecord, appendMessage(nil, state))
	}
	if c.state != nil || c.list != nil {
		c.group.replaceView(state, c.getList())
	}
}

// acquireExtent converts an extent whose checksum is empty or valid, and acquires its file.
func (e *Engine) acquireExtent(encoded *storepb.Extent) layout.Extent {
	extent := layout.Extent{Start: append([]byte{}, encoded.Start...)}
	if len(encoded.End) > 0 {
		extent.End = bytes.Clone(encoded.End)
	}
	if len(encoded.Checksum) > 0 {
		extent.File = e.files.AcquireListed(segment.Checksum(encoded.Checksum))
	}
	return extent
}

// loadView publishes the stored state and list.
func (g *Group) loadView(cursor *disk.Cursor) error {
	state := &storepb.GroupState{}
	err := proto.Unmarshal(cursor.GetRecord(g.getSpace(spaceState), stateRecord), state)
	var settled []layout.Extent
	cursor.ScanRecords(g.getSpace(spaceExtents), nil, nil, func(_, value []byte) bool {
		encoded := &storepb.Extent{}
		if proto.Unmarshal(value, encoded) != nil || len(encoded.Checksum) != len(segment.Checksum{}) {
			err = errors.New("the stored list has a malformed extent")
			return false
		}
		settled = append(settled, g.engine.acquireExtent(encoded))
		return true
	})
	err = errors.Join(err, cursor.Err())
	if err == nil {
		list := layout.NewList(settled)
		if g.GetAppliedPosition() == (replication.Position{}) {
			list.Find(nil).Delta.MarkComplete()
		}
		g.invalidateCachedVersions()
		g.replaceView(state, list)
	}
	for _, extent := range settled {
		extent.File.Release()
	}
	return err
}
