package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// routeVersionCleared is the minimum route version of a group whose stored state is being replaced.
const routeVersionCleared = math.MaxUint64

// Group is the state of one replica. It implements replication.StateMachine.
type Group struct {
	// These fields change under engine.mutex, on the goroutine that applies.
	applied replication.Position
	// minRouteVersion and gcWatermark repeat those of state, so that readers touch one cache line.
	minRouteVersion, gcWatermark uint64
	// changedAt is engine.changeCount at the last publication of new stored data.
	changedAt      uint64
	cacheNamespace uint32
	// cachedIndexes includes every index that has a record in cacheNamespace.
	cachedIndexes indexSet
	// state is replaced, never modified.
	state *storepb.GroupState

	intents intents.Table

	id     uint32
	engine *Engine
	// oldestGarbage is a lower bound of the timestamps in spaceGarbage, or MaxUint64 if it is empty.
	oldestGarbage atomic.Uint64
	// coldKeyCount is the total number of keys that changes have left uncached.
	coldKeyCount atomic.Uint64

	// applyMutex lets MakeDurable write a checkpoint between entries. It guards the fields below.
	applyMutex sync.Mutex
	command    command
	// checkpointed is the applied position on disk. The entries after it changed only memory.
	checkpointed replication.Position
	// releasedSpans were deleted without invalidating their cached records.
	releasedSpans []*storepb.Span
}

func newGroup(engine *Engine, id uint32) *Group {
	group := &Group{id: id, engine: engine}
	group.command = command{group: group, batch: engine.db.NewBatch()}
	group.command.intents = intents.NewCommand(&group.intents, id, &engine.limits, group.command.batch, committedVersions{&group.command})
	group.clear()
	return group
}

// ID returns the ID of the group.
func (g *Group) ID() uint32 { return g.id }

func (g *Group) getSpace(kind byte) disk.Space { return disk.Space{GroupID: g.id, Kind: kind} }

// GetAppliedPosition returns the position of the last applied entry.
func (g *Group) GetAppliedPosition() replication.Position {
	g.engine.mutex.RLock()
	defer g.engine.mutex.RUnlock()
	return g.applied
}

// GetGCWatermark returns the timestamp below which the group refuses snapshots.
func (g *Group) GetGCWatermark() uint64 {
	g.engine.mutex.RLock()
	defer g.engine.mutex.RUnlock()
	return g.gcWatermark
}

// HasGarbage reports whether a GC command with this watermark would delete anything.
func (g *Group) HasGarbage(watermark uint64) bool { return g.oldestGarbage.Load() <= watermark }

// Apply applies consecutive log entries.
func (g *Group) Apply(entries []replication.Entry) error {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	for index := range entries {
		entry := &entries[index]
		if err := g.command.apply(entry); err != nil {
			return fmt.Errorf("apply entry %v of group %d: %w", entry.Position, g.id, err)
		}
	}
	return nil
}

// MakeDurable flushes the memtable, unless an earlier flush included position.
func (g *Group) MakeDurable(position replication.Position) error {
	var cursor disk.Cursor
	cursor.Open(g.engine.db, disk.DurableView)
	durable, err := g.readCheckpoint(&cursor)
	cursor.Close()
	if err != nil || durable.applied.Covers(position) {
		return err
	}
	if err := g.updateCheckpoint(); err != nil {
		return err
	}
	return g.engine.db.Flush()
}

// updateCheckpoint brings the stored state up to the applied position.
func (g *Group) updateCheckpoint() error {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	if g.checkpointed == g.applied {
		return nil
	}
	return g.command.commitBatch(g.applied)
}

// OpenSnapshot captures the group's state.
func (g *Group) OpenSnapshot() (replication.Snapshot, error) {
	if err := g.updateCheckpoint(); err != nil {
		return nil, err
	}
	return g.engine.db.OpenSnapshot(g.id)
}

// RestoreSnapshot replaces the state. Reads use the old state until the stream is complete.
func (g *Group) RestoreSnapshot(position replication.Position, reader io.Reader) error {
	replacement, err := g.engine.db.ReceiveGroup(g.id, reader)
	if err != nil {
		return err
	}
	defer replacement.Discard()
	if err := g.replaceState(replacement.Install); err != nil {
		return err
	}
	if g.applied != position {
		return errors.Join(fmt.Errorf("snapshot of group %d is at position %v, expected %v", g.id, g.applied, position), g.Wipe())
	}
	return nil
}

// Wipe removes all of the group's state.
func (g *Group) Wipe() error {
	return g.replaceState(func() error { return g.engine.db.DeleteGroup(g.id) })
}

// replaceState reloads the group after replace has changed its stored state.
func (g *Group) replaceState(replace func() error) error {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	g.clear()
	if err := replace(); err != nil {
		return err
	}
	if err := g.load(); err != nil {
		return g.engine.db.Fail(err)
	}
	return nil
}

// clear empties the state in memory and refuses all reads until load.
func (g *Group) clear() {
	g.engine.mutex.Lock()
	defer g.engine.mutex.Unlock()
	g.applied, g.checkpointed = replication.Position{}, replication.Position{}
	g.setStateLocked(&storepb.GroupState{MinRouteVersion: routeVersionCleared})
	g.markChangedLocked()
	g.dropCachedLocked()
	g.intents.Reset()
	g.oldestGarbage.Store(math.MaxUint64)
}

func (g *Group) setStateLocked(state *storepb.GroupState) {
	g.state, g.minRouteVersion, g.gcWatermark = state, state.MinRouteVersion, state.GcWatermark
}

// markChangedLocked makes readers replace the cursors that they opened before now.
func (g *Group) markChangedLocked() {
	g.engine.changeCount++
	g.changedAt = g.engine.changeCount
}

// dropCachedLocked invalidates all of the group's cached records.
func (g *Group) dropCachedLocked() {
	if g.cachedIndexes != 0 {
		g.engine.staleNamespaces = append(g.engine.staleNamespaces, g.cacheNamespace)
	}
	g.engine.lastCacheNamespace++
	g.engine.warmer.noteCold(g, allKeysCold)
	g.cacheNamespace, g.cachedIndexes = g.engine.lastCacheNamespace, 0
}

// load rebuilds the cleared state in memory from disk.
func (g *Group) load() error {
	var cursor disk.Cursor
	cursor.Open(g.engine.db, disk.ReadView)
	defer cursor.Close()
	stored, err := g.readCheckpoint(&cursor)
	state := &storepb.GroupState{}
	if err == nil {
		err = errors.Join(proto.Unmarshal(cursor.GetRecord(g.getSpace(spaceState), stateRecord), state), g.intents.Load(&cursor, stored.newestTimestamp))
	}
	cursor.ScanRecords(g.getSpace(spaceGarbage), nil, nil, func(name, _ []byte) bool {
		g.oldestGarbage.Store(binary.BigEndian.Uint64(name))
		return false
	})
	if err := errors.Join(err, cursor.Err()); err != nil {
		return fmt.Errorf("load group %d: %w", g.id, err)
	}
	g.engine.mutex.Lock()
	defer g.engine.mutex.Unlock()
	g.applied, g.checkpointed = stored.applied, stored.applied
	// The warmer may have cached the previous contents since clear.
	g.dropCachedLocked()
	g.setStateLocked(state)
	g.markChangedLocked()
	return nil
}
