package mvcc

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// routeVersionCleared is the minimum route version of a group whose stored state is being replaced.
const routeVersionCleared = math.MaxUint64

// Group is the state of one replica. It implements replication.StateMachine.
type Group struct {
	view      atomic.Pointer[View]
	applied   atomic.Pointer[replication.Position]
	haltError atomic.Pointer[error]
	// haltedView keeps the files of the stored list while the group is halted.
	haltedView atomic.Pointer[View]
	// newestTimestamp is the highest timestamp of any stored version.
	newestTimestamp atomic.Uint64
	// changedAt is engine.changeCount at the last publication of new stored data.
	changedAt atomic.Uint64

	// publishMutex orders changes of applied with ListTransactions.
	publishMutex sync.Mutex

	intents     intents.Table
	newestCache newestCache

	id     uint32
	engine *Engine

	// mergeMutex is held throughout a merge. It precedes applyMutex.
	mergeMutex sync.Mutex
	// applyMutex lets MakeDurable and merges write between entries. It guards the fields below.
	applyMutex sync.Mutex
	command    command
	// state and list are those of view. They are replaced, never modified.
	state *storepb.GroupState
	list  *layout.List
	// cacheGeneration and deletedSpans are those of the next view.
	cacheGeneration uint64
	deletedSpans    *layout.DeletedSpans
	// merge is the running merge, or nil.
	merge *merge
	// Whatever the entries above settledIndex did to a key is still in the delta.
	settledIndex uint64
	// checkpointed is the applied position on disk. The entries after it changed only memory.
	checkpointed replication.Position
}

func newGroup(engine *Engine, id uint32) *Group {
	group := &Group{id: id, engine: engine}
	group.clear()
	return group
}

// ID returns the ID of the group.
func (g *Group) ID() uint32 { return g.id }

func (g *Group) getSpace(kind byte) disk.Space { return disk.Space{GroupID: g.id, Kind: kind} }

// GetAppliedPosition returns the position of the last applied entry.
func (g *Group) GetAppliedPosition() replication.Position { return *g.applied.Load() }

// Apply applies consecutive log entries.
func (g *Group) Apply(entries []replication.Entry) error {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	for index := range entries {
		entry := &entries[index]
		if err := g.applyAndCharge(entry); err != nil {
			return fmt.Errorf("apply entry %v of group %d: %w", entry.Position, g.id, err)
		}
	}
	return nil
}

// applyAndCharge counts a large entry as bulk work. It never waits, since readers wait for it.
func (g *Group) applyAndCharge(entry *replication.Entry) error {
	if len(entry.Data) > g.engine.limits.SmallPrepareBytes || len(entry.Data) > 0 && CommandKind(entry.Data[0]) != CommandPrepare && g.HasLargePrepares() {
		defer func(startTime time.Time) { g.engine.db.Pacing.Charge(time.Since(startTime)) }(time.Now())
	}
	return g.command.apply(entry)
}

// MakeDurable flushes the memtable, unless an earlier flush included position.
func (g *Group) MakeDurable(position replication.Position) error {
	var cursor disk.Cursor
	cursor.Open(g.engine.db, disk.DurableView)
	durable, err := g.readCheckpoint(&cursor)
	cursor.Close()
	if err == nil && durable.applied.Covers(position) {
		return nil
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
	if err := g.checkHalted(); err != nil || g.checkpointed == g.GetAppliedPosition() {
		return err
	}
	return g.command.commitBatch(g.GetAppliedPosition())
}

// markChanged makes readers replace the cursors that they opened before now.
func (g *Group) markChanged() {
	g.changedAt.Store(g.engine.changeCount.Add(1))
}

func (g *Group) publishApplied(position replication.Position) {
	g.publishMutex.Lock()
	defer g.publishMutex.Unlock()
	g.applied.Store(&position)
}
