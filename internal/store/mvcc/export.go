package mvcc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const (
	// exportChunkBytes is the size of the versions in one import request, and exportFileBytes that of its files.
	exportChunkBytes = 1 << 20
	exportFileBytes  = 12 << 20
	// A part of a file below this fraction of it is sent as a new file.
	rewrittenFileShare = 4
	// Such parts below smallExtentBytes share a file, since each file costs syncs on four stores.
	smallExtentBytes = 256 << 10
)

// ErrStaleMove means that the group has finished, cancelled or never begun a move, or lacks its freeze.
var ErrStaleMove = errors.New("the move is not in progress in this group")

// exporter turns one view of a move's spans into import requests.
type exporter struct {
	group   *Group
	view    *View
	delta   disk.Cursor
	pacer   scanPacer
	send    func(*storepb.ImportRequest) error
	request *storepb.ImportRequest
	// fileBytes is the size of the files of request, and rewritten has those that were written for it.
	fileBytes int64
	rewritten []*files.File
	// smallExtents belong to request, and wait for their shared file.
	smallExtents []layout.Extent
}

// Export passes the files and versions of an outgoing move to send, in at least one request, which is valid, and
// keeps its files, until send returns. With isRemainder it passes only the versions written since CommandBeginExport.
func (g *Group) Export(ctx context.Context, move *storepb.Move, isRemainder bool, send func(*storepb.ImportRequest) error) error {
	e := &exporter{group: g, pacer: g.engine.newScanPacer(ctx), send: send}
	// Writers wait for the remainder.
	e.pacer.task.IsUrgent = isRemainder
	e.view, _ = g.openView(&e.delta)
	defer e.close()
	if state := findMoveByID(e.view.state, move.Id); state == nil || isRemainder && (!state.IsFrozen || len(state.DrainingIds) > 0) {
		return ErrStaleMove
	}
	e.request = &storepb.ImportRequest{
		Move: move, IsRemainder: isRemainder, GcWatermark: e.view.GCWatermark, UnpublishedIndexIds: e.view.state.UnpublishedIndexIds,
	}
	add := e.addView
	if isRemainder {
		add = e.addRemainder
	}
	if err := errors.Join(add(), e.delta.Err()); err != nil {
		return err
	}
	return e.flush()
}

func (e *exporter) close() {
	files.ReleaseAll(e.rewritten)
	e.delta.Close()
	e.view.Release()
}

func (e *exporter) flush() error {
	slices.SortFunc(e.request.Extents, func(a, b *storepb.Extent) int { return bytes.Compare(a.Start, b.Start) })
	err := e.send(e.request)
	files.ReleaseAll(e.rewritten)
	e.request.Versions, e.request.Extents = e.request.Versions[:0], nil
	e.fileBytes, e.rewritten = 0, nil
	return err
}

func (e *exporter) addView() (err error) {
	e.request.ViewId = rand.Uint64() | 1
	for _, span := range e.request.Move.Spans {
		for _, extent := range e.view.ListSettled(span.Start, span.End) {
			if err := e.addExtent(extent); err != nil {
				return err
			}
		}
	}
	// A rewrite moves e.delta, so none may run during the following scans.
	if err := e.rewriteSmallExtents(); err != nil {
		return err
	}
	for _, span := range e.request.Move.Spans {
		e.delta.ScanVersions(e.group.getSpace(spaceVersions), span.Start, span.End, func(stored disk.Version) bool {
			version := layout.DecodeVersion(stored)
			// The destination may be this store, and needs the budget to apply the version.
			reservation := e.group.engine.WideRows.ReserveInBackground(version.Size())
			reservation.Release()
			err = errors.Join(e.pacer.step(version.Size()), e.addVersion(version))
			return err == nil
		})
		if err != nil {
			return err
		}
	}
	e.request.IsEndOfView = true
	return nil
}

// addRemainder is not paced, because writers wait for it.
func (e *exporter) addRemainder() (err error) {
	moveID := e.request.Move.Id
	e.delta.ScanRecords(e.group.getSpace(spaceRemainder), appendUint64s(nil, moveID), appendUint64s(nil, moveID+1), func(name, value []byte) bool {
		err = e.addVersion(layout.DecodeVersion(disk.Version{Key: name[16:], Timestamp: binary.BigEndian.Uint64(name[8:]), Value: value}))
		return err == nil
	})
	return err
}

func (e *exporter) addVersion(version layout.Entry) (err error) {
	if len(e.request.Versions) >= exportChunkBytes {
		err = e.flush()
	}
	e.request.Versions = appendVersion(e.request.Versions, version)
	return err
}

func (e *exporter) addExtent(extent layout.Extent) error {
	size := extent.EstimateSettled().Size
	switch {
	case size > extent.File.Size()/rewrittenFileShare:
		size = extent.File.Size()
		e.request.Extents = append(e.request.Extents, extent.Encode())
	case size < smallExtentBytes:
		e.smallExtents = append(e.smallExtents, extent)
	default:
		if err := e.rewriteExtents(extent); err != nil {
			return err
		}
	}
	e.fileBytes += size
	if e.fileBytes < exportFileBytes {
		return nil
	}
	if err := e.rewriteSmallExtents(); err != nil {
		return err
	}
	return e.flush()
}

func (e *exporter) rewriteSmallExtents() error {
	extents := e.smallExtents
	e.smallExtents = nil
	return e.rewriteExtents(extents...)
}

// rewriteExtents adds extents, which ascend, to the request with one new file that has only their entries.
func (e *exporter) rewriteExtents(extents ...layout.Extent) error {
	var nonEmpty []layout.Extent
	file, _, err := e.group.engine.writeFile(&e.pacer, func(builder *layout.FileBuilder) ([]byte, error) {
		var cursor layout.Cursor
		cursor.Reset(e.view.List, &e.delta, e.group.getSpace(spaceVersions))
		for _, extent := range extents {
			hasEntries := false
			_, err := builder.AddMerged(&cursor, extent, 0, math.MaxInt64, func(byteCount int) error {
				hasEntries = true
				return e.pacer.step(byteCount)
			})
			if err != nil {
				return nil, err
			}
			if hasEntries {
				nonEmpty = append(nonEmpty, extent)
			}
		}
		return nil, nil
	})
	if file == nil {
		return err
	}
	e.rewritten = append(e.rewritten, file)
	for _, extent := range nonEmpty {
		extent.File = file
		e.request.Extents = append(e.request.Extents, extent.Encode())
	}
	return nil
}
