package mvcc

import (
	"slices"
	"weak"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// EntryFiles keeps the files that one log entry names (I21). It implements replication.EntryFiles.
type EntryFiles struct {
	group *Group
	// extents has one extent for each file that is present.
	extents []layout.Extent
	// isObsolete is the result of IsObsolete for checkedList.
	checkedList weak.Pointer[layout.List]
	isObsolete  bool
}

// listEntryExtents returns the extents that a log entry can add to a list.
func listEntryExtents(entry []byte) []*storepb.Extent {
	var request interface {
		proto.Message
		GetExtents() []*storepb.Extent
	} = &storepb.AttachRequest{}
	if CommandKind(entry[0]) == CommandImportFiles {
		request = &storepb.ImportRequest{}
	}
	if proto.Unmarshal(entry[1:], request) != nil || checkExtents(request.GetExtents()) != nil {
		return nil
	}
	return request.GetExtents()
}

// ListEntryFiles returns the checksums of the files that a log entry names.
func ListEntryFiles(entry []byte) [][]byte { return storepb.ListChecksums(listEntryExtents(entry)) }

// AcquireEntryFiles keeps the files of a log entry that the store has, and reports whether all are intact.
func (g *Group) AcquireEntryFiles(entry []byte) (acquired *EntryFiles, isComplete bool) {
	acquired, isComplete = &EntryFiles{group: g}, true
	for _, encoded := range listEntryExtents(entry) {
		if len(encoded.Checksum) == 0 {
			continue
		}
		file := g.engine.files.AcquireEvenIfDamaged(segment.Checksum(encoded.Checksum))
		isComplete = isComplete && file != nil && file.GetDamage() == nil
		if file != nil {
			acquired.extents = append(acquired.extents, layout.Extent{Start: encoded.Start, End: encoded.End, File: file})
		}
	}
	return acquired, isComplete
}

// IsObsolete reports whether one of the files has left the group's list.
func (e *EntryFiles) IsObsolete() bool {
	view := e.group.view.Load()
	if e.checkedList.Value() == view.List {
		return e.isObsolete
	}
	e.checkedList = weak.Make(view.List)
	e.isObsolete = slices.ContainsFunc(e.extents, func(logged layout.Extent) bool {
		return !slices.ContainsFunc(view.FindSpan(logged.Start, logged.End), func(listed layout.Extent) bool {
			return listed.File != nil && listed.File.Checksum == logged.File.Checksum
		})
	})
	return e.isObsolete
}

// Release gives up the files.
func (e *EntryFiles) Release() {
	for _, extent := range e.extents {
		extent.File.Release()
	}
}
