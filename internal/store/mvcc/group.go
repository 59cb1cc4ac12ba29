package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"ordex/internal/replication"
	"ordex/internal/store/disk"
	"ordex/internal/store/storepb"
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
	// state is replaced, never modified.
	state *storepb.GroupState

	intents intentTable

	id     uint32
	engine *Engine
	// oldestGarbage is a lower bound of the timestamps in spaceGarbage, or MaxUint64 if it is empty.
	oldestGarbage atomic.Uint64
	command       command
}

func newGroup(engine *Engine, id uint32) *Group {
	group := &Group{id: id, engine: engine}
	group.command = command{group: group, batch: engine.db.NewBatch()}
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
	durable, err := decodeApplied(cursor.GetRecord(g.getSpace(spaceState), appliedRecord))
	cursor.Close()
	if err := errors.Join(err, cursor.Err()); err != nil || durable.Covers(position) {
		return err
	}
	return g.engine.db.Flush()
}

// OpenSnapshot captures the group's stored state.
func (g *Group) OpenSnapshot() (replication.Snapshot, error) { return g.engine.db.OpenSnapshot(g.id) }

// RestoreSnapshot replaces the state. Reads use the old state until the stream is complete.
func (g *Group) RestoreSnapshot(position replication.Position, reader io.Reader) error {
	replacement, err := g.engine.db.ReceiveGroup(g.id, reader)
	if err != nil {
		return err
	}
	defer replacement.Discard()
	g.clear()
	if err := replacement.Install(); err != nil {
		return err
	}
	if err := g.load(); err != nil {
		return g.engine.db.Fail(err)
	}
	if g.applied != position {
		return errors.Join(fmt.Errorf("snapshot of group %d is at position %v, expected %v", g.id, g.applied, position), g.Wipe())
	}
	return nil
}

// Wipe removes all of the group's state.
func (g *Group) Wipe() error {
	g.clear()
	if err := g.engine.db.DeleteGroup(g.id); err != nil {
		return err
	}
	return g.load()
}

// clear empties the state in memory and refuses all reads until load.
func (g *Group) clear() {
	g.engine.mutex.Lock()
	defer g.engine.mutex.Unlock()
	g.applied = replication.Position{}
	g.setStateLocked(&storepb.GroupState{MinRouteVersion: routeVersionCleared})
	g.markChangedLocked()
	g.dropCachedLocked()
	g.intents.reset()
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
	g.engine.lastCacheNamespace++
	g.cacheNamespace = g.engine.lastCacheNamespace
}

// load rebuilds the cleared state in memory from disk.
func (g *Group) load() error {
	var cursor disk.Cursor
	cursor.Open(g.engine.db, disk.ReadView)
	defer cursor.Close()
	applied, err := decodeApplied(cursor.GetRecord(g.getSpace(spaceState), appliedRecord))
	state := &storepb.GroupState{}
	if err == nil {
		err = errors.Join(proto.Unmarshal(cursor.GetRecord(g.getSpace(spaceState), stateRecord), state), g.loadIntents(&cursor))
	}
	cursor.ScanRecords(g.getSpace(spaceGarbage), nil, func(name, _ []byte) bool {
		g.oldestGarbage.Store(binary.BigEndian.Uint64(name))
		return false
	})
	if err := errors.Join(err, cursor.Err()); err != nil {
		return fmt.Errorf("load group %d: %w", g.id, err)
	}
	g.engine.mutex.Lock()
	defer g.engine.mutex.Unlock()
	g.applied = applied
	g.setStateLocked(state)
	g.markChangedLocked()
	return nil
}

func (g *Group) loadIntents(cursor *disk.Cursor) (err error) {
	cursor.ScanRecords(g.getSpace(spacePrepares), nil, func(name, value []byte) bool {
		var request storepb.PrepareRequest
		var writes []storepb.Write
		if err = proto.Unmarshal(value, &request); err == nil {
			writes, err = decodeWrites(nil, request.Writes)
		}
		if err == nil {
			g.intents.addPrepare(&request, writes, binary.BigEndian.Uint64(name[8:]))
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	cursor.ScanRecords(g.getSpace(spaceSpilledTransactions), nil, func(_, value []byte) bool {
		record := &storepb.SpilledTransaction{}
		if err = proto.Unmarshal(value, record); err == nil {
			g.intents.setSpilled(record)
		}
		return err == nil
	})
	return err
}
