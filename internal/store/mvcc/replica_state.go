package mvcc

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// ReplicaSnapshot is one view of all of a group's state (I20). Its stream is a FetchFilesRequest that names
// the files, which the recipient must already have (I22), and then the contents of the delta.
type ReplicaSnapshot struct {
	view  *View
	delta *disk.Snapshot
}

// OpenSnapshot captures the group's state as a *ReplicaSnapshot.
func (g *Group) OpenSnapshot() (replication.Snapshot, error) {
	if err := g.updateCheckpoint(); err != nil {
		return nil, err
	}
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	delta, err := g.engine.db.OpenSnapshot(g.id)
	if err != nil {
		return nil, err
	}
	return &ReplicaSnapshot{g.AcquireView(), delta}, nil
}

// ListFiles returns the checksums of the files that the snapshot names.
func (s *ReplicaSnapshot) ListFiles() (checksums [][]byte) {
	for _, file := range s.view.ListFiles() {
		checksums = append(checksums, file.Checksum[:])
	}
	return checksums
}

// Write streams the snapshot.
func (s *ReplicaSnapshot) Write(writer io.Writer) error {
	if _, err := protodelim.MarshalTo(writer, &storepb.FetchFilesRequest{Checksums: s.ListFiles()}); err != nil {
		return err
	}
	return s.delta.Write(writer)
}

// Close releases the view.
func (s *ReplicaSnapshot) Close() error {
	s.view.Release()
	return s.delta.Close()
}

// RestoreSnapshot replaces the state. Reads use the old state until the stream is complete.
func (g *Group) RestoreSnapshot(position replication.Position, stream io.Reader) error {
	reader := bufio.NewReader(stream)
	named, err := g.engine.acquireSnapshotFiles(reader)
	defer files.ReleaseAll(named)
	if err != nil {
		return fmt.Errorf("receive snapshot of group %d: %w", g.id, err)
	}
	replacement, err := g.engine.db.ReceiveGroup(g.id, reader)
	if err != nil {
		return err
	}
	defer replacement.Discard()
	if err := g.replaceState(replacement.Install); err != nil {
		return err
	}
	if applied := g.GetAppliedPosition(); applied != position {
		return errors.Join(fmt.Errorf("snapshot of group %d is at position %v, expected %v", g.id, applied, position), g.Wipe())
	}
	return nil
}

func (e *Engine) acquireSnapshotFiles(reader *bufio.Reader) (named []*files.File, err error) {
	header := &storepb.FetchFilesRequest{}
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return nil, err
	}
	checksums, err := files.ParseChecksums(header.Checksums)
	for _, checksum := range checksums {
		file := e.files.Acquire(checksum)
		if file == nil {
			return named, fmt.Errorf("segment file %v is absent or damaged", checksum)
		}
		named = append(named, file)
	}
	return named, err
}

// Wipe removes all of the group's state.
func (g *Group) Wipe() error {
	return g.replaceState(func() error { return g.engine.db.DeleteGroup(g.id) })
}

// replaceState reloads the group after replace has durably changed its stored state.
func (g *Group) replaceState(replace func() error) error {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	// The stored list names the old files until replace has succeeded (I21).
	previous := g.AcquireView()
	g.clear()
	if err := replace(); err != nil {
		return err
	}
	defer previous.Release()
	if halted := g.haltedView.Load(); halted != nil {
		defer halted.Release()
		defer g.haltError.Store(nil)
		defer g.haltedView.Store(nil)
	}
	if err := g.load(); err != nil {
		return g.engine.db.Fail(err)
	}
	return nil
}

// clear empties the state in memory and refuses all reads until load.
func (g *Group) clear() {
	g.cancelMerge(layout.Extent{})
	g.command = command{group: g, batch: g.engine.db.NewBatch()}
	g.command.intents = intents.NewCommand(&g.intents, g.id, &g.engine.limits, &g.engine.IntentMemory, g.command.batch, committedVersions{&g.command})
	g.invalidateCachedVersions()
	g.replaceView(&storepb.GroupState{MinRouteVersion: routeVersionCleared}, layout.NewList(nil))
	g.setCheckpoint(checkpoint{})
	g.markChanged()
	g.intents.Reset()
}

func (g *Group) setCheckpoint(stored checkpoint) {
	g.publishApplied(stored.applied)
	g.newestTimestamp.Store(stored.newestTimestamp)
	g.checkpointed, g.settledIndex = stored.applied, stored.applied.Index
}

// load rebuilds the cleared state in memory from disk. The view comes last, because it admits readers.
func (g *Group) load() error {
	var cursor disk.Cursor
	cursor.Open(g.engine.db, disk.ReadView)
	defer cursor.Close()
	stored, err := g.readCheckpoint(&cursor)
	if err == nil {
		err = errors.Join(g.intents.Load(&cursor, stored.newestTimestamp), g.deleteGarbageRecords(&cursor))
	}
	if err == nil {
		g.setCheckpoint(stored)
		g.markChanged()
		err = g.loadView(&cursor)
	}
	if cursor.Err() != nil {
		return g.halt(cursor.Err())
	}
	if err != nil {
		return fmt.Errorf("load group %d: %w", g.id, err)
	}
	return nil
}

// deleteGarbageRecords frees the space that only format version 2 used.
func (g *Group) deleteGarbageRecords(cursor *disk.Cursor) (err error) {
	space := g.getSpace(spaceGarbage)
	cursor.ScanRecords(space, nil, nil, func(_, _ []byte) bool {
		batch := g.engine.db.NewBatch()
		batch.DeleteRecords(space, nil, appendUint64s(nil, disk.MaxTimestamp))
		err = batch.Commit()
		return false
	})
	return err
}
