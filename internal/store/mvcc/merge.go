package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// ErrMergeCancelled means that a log entry or a snapshot changed the keys of a merge. What it installed stays.
var ErrMergeCancelled = errors.New("the merge was cancelled")

// merge settles the versions of [start, end) at or below horizon into a new file. It is local to one
// replica (I19), and is also the only garbage collection: older versions and tombstones are not written.
type merge struct {
	group   *Group
	horizon uint64
	// appliedIndex is the group's when the merge took its view.
	appliedIndex uint64
	isCancelled  atomic.Bool
	pacer        scanPacer

	// The fields below change under applyMutex. The parts below partStart are installed.
	start, partStart, end []byte
	// While isCapturing, captured gets the versions that are written to the interval, packed.
	isCapturing bool
	captured    []byte
	// The versions of the current part's hotKey go directly into resultDelta.
	hotKey      []byte
	resultDelta *layout.Summary
}

// FindUnmergeable returns the first span that overlaps [start, end) and must stay as it is, or nil. Those are
// the spans of open moves (I21) and the indexes that can still get attachments.
func (v *View) FindUnmergeable(start, end []byte) (first *storepb.Span) {
	consider := func(span *storepb.Span) {
		if span != nil && bytes.Compare(start, span.End) < 0 && layout.IsBelow(span.Start, end) {
			first, end = span, span.Start
		}
	}
	for _, move := range v.state.Moves {
		consider(findSpanAtOrAfter(move.Move.Spans, start))
	}
	for _, span := range v.ListUnpublishedSpans() {
		consider(span)
	}
	return first
}

// ListUnpublishedSpans returns the spans of the indexes that were not yet published at the GC watermark.
func (v *View) ListUnpublishedSpans() (spans []*storepb.Span) {
	for _, indexID := range v.state.UnpublishedIndexIds {
		spans = append(spans, &storepb.Span{Start: encoding.AppendIndexID(nil, indexID), End: encoding.AppendIndexID(nil, indexID+1)})
	}
	return spans
}

// Merge settles a first part of [start, end) into one file of about fileBytes, and returns the start of the
// rest, which is end if there is none. If start cannot be merged, it only gives that part an extent of its own.
// It returns ErrMergeCancelled if start or end is no longer the bound of an extent.
func (g *Group) Merge(ctx context.Context, start, end []byte, fileBytes int64) (next []byte, err error) {
	return g.MergeWithFilter(ctx, start, end, fileBytes, nil)
}

// MergeWithFilter is Merge with a layout.FileBuilder.Filter, which may remove only data that no read can reach (I19).
func (g *Group) MergeWithFilter(ctx context.Context, start, end []byte, fileBytes int64, filter func(layout.Entry) layout.Entry) (next []byte, err error) {
	g.mergeMutex.Lock()
	defer g.mergeMutex.Unlock()
	var delta disk.Cursor
	defer delta.Close()
	m := &merge{group: g, start: start, partStart: start, end: end, pacer: g.engine.newScanPacer(ctx)}
	m.pacer.task.IsUrgent = g.engine.db.HasPagesInDelta()
	view, err := m.begin(&delta)
	if view == nil {
		return m.end, err
	}
	defer m.unregister()
	var cursor layout.Cursor
	cursor.Reset(view.List, &delta, g.getSpace(spaceVersions))
	file, next, err := g.engine.writeFile(&m.pacer, func(builder *layout.FileBuilder) ([]byte, error) {
		builder.Filter = filter
		return builder.AddMerged(&cursor, layout.Extent{Start: start, End: m.end}, m.horizon, fileBytes, m.pace)
	})
	hadCachedRecords := slices.ContainsFunc(view.FindSpan(start, m.end), func(extent layout.Extent) bool {
		return extent.File != nil && extent.File.GetCachedRecordBound() > 0
	})
	delta.Close()
	view.Release()
	if err != nil {
		return nil, err
	}
	defer files.ReleaseAll([]*files.File{file})
	err = m.install(layout.Extent{Start: start, End: next, File: file, Delta: layout.NewEmptySummary()})
	if err == nil && file != nil && hadCachedRecords && g.engine.RefreshCache != nil {
		// The merge is complete, and a failure costs only cache misses.
		_ = g.engine.RefreshCache(file, m.pacer.step)
	}
	return next, err
}

// writeFile returns a reference to a durable file with the entries that fill adds, or nil if there are none.
func (e *Engine) writeFile(pacer *scanPacer, fill func(*layout.FileBuilder) (end []byte, err error)) (*files.File, []byte, error) {
	builder := layout.NewFileBuilder(e.files, pacer.task.PauseIfDue)
	defer builder.Abort()
	builder.WideRows = e.WideRows
	end, err := fill(builder)
	if err != nil {
		return nil, nil, err
	}
	file, err := builder.Commit()
	return file, end, err
}

// begin registers the merge and takes its view, unless it has nothing to merge.
func (m *merge) begin(delta *disk.Cursor) (*View, error) {
	g := m.group
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	// A former bound may be a deleted key that EraseBounds has replaced, and the merge would store it again.
	if g.IsHalted() || !g.isExtentBound(m.start) || !g.isExtentBound(m.end) {
		return nil, ErrMergeCancelled
	}
	if span := g.view.Load().FindUnmergeable(m.start, m.end); span != nil && bytes.Compare(m.start, span.Start) < 0 {
		m.end = span.Start
	} else if span != nil {
		isolated := g.list.Find(m.start).Clip(m.start, m.end).Clip(span.Start, span.End)
		isolated.Delta = nil
		m.end = isolated.End
		return nil, g.commitEdit(g.list.Replace(isolated, false))
	}
	m.horizon, m.appliedIndex = g.GetMergeHorizons().GetHorizon(m.start, m.end), g.GetAppliedPosition().Index
	g.merge = m
	view, _ := g.openView(delta)
	return view, nil
}

// isExtentBound reports whether key starts an extent, or is nil. The caller holds applyMutex.
func (g *Group) isExtentBound(key []byte) bool { return bytes.Equal(g.list.Find(key).Start, key) }

func (m *merge) unregister() {
	m.group.applyMutex.Lock()
	defer m.group.applyMutex.Unlock()
	m.group.merge = nil
}

// pace is called for each entry, with its size.
func (m *merge) pace(byteCount int) error {
	if m.isCancelled.Load() {
		return ErrMergeCancelled
	}
	return m.pacer.step(byteCount)
}

// cancelMerge cancels a running merge of any key in extents. The caller holds applyMutex.
func (g *Group) cancelMerge(extents ...layout.Extent) {
	for _, extent := range extents {
		if m := g.merge; m != nil && layout.IsBelow(extent.Start, m.end) && layout.IsBelow(m.start, extent.End) {
			m.isCancelled.Store(true)
		}
	}
}

// recordVersion is called, under applyMutex, for each version that is written while the merge runs.
func (m *merge) recordVersion(version layout.Entry) {
	switch {
	case bytes.Compare(version.Key, m.partStart) < 0 || !layout.IsBelow(version.Key, m.end):
	case version.Timestamp <= m.horizon:
		m.isCancelled.Store(true)
	case m.hotKey != nil && bytes.Equal(version.Key, m.hotKey):
		m.resultDelta.Add(version)
	case m.isCapturing:
		m.captured = appendVersion(m.captured, version)
	}
}

// commitEdit commits an edit of the list, with whatever is in the command's batch, between two entries.
// It follows the batch of every version that it removes, so a crash keeps no later state without an
// earlier one (I21). The caller holds applyMutex.
func (g *Group) commitEdit(edit layout.Edit) error {
	c := &g.command
	c.editList(edit)
	c.publishView()
	err := c.batch.Commit()
	g.engine.unlisted.add(c.unlisted)
	c.effects = effects{}
	return err
}

// Survey completes the summary of the extent that contains key.
func (g *Group) Survey(ctx context.Context, key []byte) (err error) {
	var delta disk.Cursor
	defer delta.Close()
	// Under the lock, each version is either visible to the cursor, or will be added when it is written.
	g.applyMutex.Lock()
	extent := g.list.Find(key)
	delta.Open(g.engine.db, disk.CheckView)
	g.applyMutex.Unlock()
	pacer := g.engine.newUrgentScanPacer(ctx)
	delta.ScanVersions(g.getSpace(spaceVersions), extent.Start, extent.End, func(stored disk.Version) bool {
		version := layout.DecodeVersion(stored)
		extent.Delta.Add(version)
		err = pacer.step(version.Size())
		return err == nil
	})
	err = errors.Join(err, delta.Err())
	if err == nil {
		extent.Delta.MarkComplete()
	}
	return err
}
