package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/bytepool"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

// retainedWriteCount is the capacity above which an idle group releases its buffers.
const retainedWriteCount = 256

// writeBuffers holds the released values of command.writes, as *[]storepb.Write.
var writeBuffers sync.Pool

// command applies one entry at a time, in the order that the package comment gives.
type command struct {
	group    *Group
	position replication.Position
	batch    *disk.Batch
	cursor   disk.Cursor
	settled  layout.Cursor
	// insertCheck is that of the current prepare, if it is valid on this replica.
	insertCheck *storepb.InsertCheck
	intents     *intents.Command
	// isSampled makes the writes count as load. Only the proposer's replica samples them.
	isSampled bool

	// packedWrites, unless nil, has the bytes of writes.
	packedWrites *bytepool.Buffer
	writes       []storepb.Write
	name         []byte
	captured     pendingRecord
	effects
}

// effects are the changes in memory that follow the commit of a command's batch.
type effects struct {
	state *storepb.GroupState
	list  *layout.List
	// The command holds references to the files that it adds to the list, and to those that it removes.
	acquired, unlisted []*files.File
	// hasNewData is set if the batch has versions.
	hasNewData bool
}

func (c *command) apply(entry *replication.Entry) error {
	rowBytes := c.estimateRowBytes(entry.Data)
	reservation := c.group.engine.WideRows.Reserve(rowBytes)
	defer reservation.Release()
	c.position, c.isSampled = entry.Position, entry.HasProposer
	c.effects = effects{}
	c.intents.Begin(entry.Position.Index)
	var outcome *storepb.Outcome
	var err error
	if len(entry.Data) > 0 {
		outcome, err = c.execute(CommandKind(entry.Data[0]), entry.Data[1:])
		c.endCapture()
		c.cursor.Close()
	}
	if err == nil {
		err = c.commit()
	}
	if err == nil && rowBytes >= widerows.MinBytes {
		err = c.batch.FlushIfOversized()
	}
	if invariant.IsShared() && err == nil {
		c.assertSameOutcome(outcome)
	}
	clear(c.writes)
	if cap(c.writes) > retainedWriteCount {
		writeBuffers.Put(new(c.writes))
		c.writes = nil
	}
	if entry.HasProposer {
		if outcome == nil {
			outcome = &storepb.Outcome{}
		}
		outcome.Term, outcome.Index = entry.Position.Term, entry.Position.Index
		entry.Result = appendMessage(nil, outcome)
	}
	c.packedWrites.Release()
	c.packedWrites = nil
	return err
}

// estimateRowBytes returns the size of the widest row that applying data is expected to copy.
func (c *command) estimateRowBytes(data []byte) int {
	if len(data) == 0 || CommandKind(data[0]) == CommandPrepare {
		return len(data)
	}
	// Other commands may resolve, undo or checkpoint earlier prepares.
	return max(len(data), c.group.intents.GetWidestPrepareBytes())
}

// execute adds the command's writes to the batch, or returns a refusal before adding any.
func (c *command) execute(kind CommandKind, request []byte) (*storepb.Outcome, error) {
	switch kind {
	case CommandPrepare:
		return c.decodeAndPrepare(request), nil
	case CommandResolve, CommandResolveInKeyOrder:
		return decodeAndRun(request, func(decoded *storepb.ResolveRequest) *storepb.Outcome {
			if decoded.FoldTerm != c.position.Term {
				decoded.Folds = nil
			}
			return &storepb.Outcome{Unfinished: c.intents.Resolve(decoded, kind == CommandResolveInKeyOrder)}
		}), nil
	case CommandUndo:
		return decodeAndRun(request, c.undo), nil
	case CommandLogLocks:
		return decodeAndRun(request, c.logLocks), nil
	case CommandBackfill:
		return decodeAndRun(request, c.backfill), nil
	case CommandCollectGarbage:
		return decodeAndRun(request, c.raiseWatermark), nil
	case CommandSetCapture:
		return decodeAndRun(request, c.setCapture), nil
	case CommandBeginExport:
		return decodeAndRun(request, c.beginExport), nil
	case CommandFreeze:
		return decodeAndRun(request, c.freeze), nil
	case CommandAttach:
		return decodeAndRun(request, c.attach), nil
	case CommandImport, CommandImportFiles:
		return decodeAndRun(request, c.importVersions), nil
	case CommandRecover:
		return decodeAndRun(request, c.recoverGroup), nil
	case CommandFinishMove:
		return decodeAndRun(request, c.finishMove), nil
	}
	return nil, fmt.Errorf("unknown command kind %d: the log was written by a newer version", kind)
}

func decodeAndRun[Request any, Pointer interface {
	*Request
	proto.Message
}](encoded []byte, run func(Pointer) *storepb.Outcome) *storepb.Outcome {
	request := Pointer(new(Request))
	if err := proto.Unmarshal(encoded, request); err != nil {
		return refuseInvalid("undecodable request")
	}
	return run(request)
}

func refuse(code storepb.Code, key []byte) *storepb.Outcome {
	return &storepb.Outcome{Code: code, Key: bytes.Clone(key)}
}

func refuseInvalid(message string) *storepb.Outcome {
	return &storepb.Outcome{Code: storepb.Code_CODE_INVALID, Message: message}
}

// getCursor returns a view of the state before the command.
func (c *command) getCursor() *disk.Cursor {
	if !c.cursor.IsOpen() {
		c.cursor.Open(c.group.engine.db, disk.CheckView)
	}
	return &c.cursor
}

// deleteRecords removes the records in [start, end). A range tombstone slows all reads until it is compacted, so an empty interval gets none.
func (c *command) deleteRecords(spaceKind byte, start, end []byte) {
	space := c.group.getSpace(spaceKind)
	c.getCursor().ScanRecords(space, start, end, func(_, _ []byte) bool {
		c.batch.DeleteRecords(space, start, end)
		return false
	})
}

// editState returns the state that the command will store.
func (c *command) editState() *storepb.GroupState {
	if c.state == nil {
		c.state = proto.CloneOf(c.group.state)
	}
	return c.state
}

func (c *command) commit() error {
	group, engine := c.group, c.group.engine
	// A cursor that failed has returned wrong answers.
	if err := errors.Join(c.cursor.Err(), c.settled.Err()); err != nil {
		return group.halt(err)
	}
	if err := errors.Join(engine.db.Err(), c.intents.Err()); err != nil {
		return err
	}
	c.publishView()
	files.ReleaseAll(c.acquired)
	if !c.batch.IsEmpty() {
		if err := c.commitBatch(c.position); err != nil {
			return err
		}
	}
	group.newestCache.endChange()
	engine.unlisted.add(c.unlisted)
	c.intents.Publish()
	if c.hasNewData || group.intents.HasSpilled() {
		group.markChanged()
	}
	group.deletedSpans.EndChange()
	group.publishApplied(c.position)
	c.intents.End()
	c.effects = effects{}
	return nil
}

// commitBatch completes the batch to a checkpoint of the state at position (I7), and commits it.
// Entries that change only memory do not call it, so most prepares are resolved without being stored.
func (c *command) commitBatch(position replication.Position) error {
	group := c.group
	if group.intents.HasSpilled() {
		group.engine.db.RecordSpilledIntents()
	}
	c.intents.WriteCheckpoint()
	group.checkpointed = position
	group.newestTimestamp.Store(group.intents.GetNewestTimestamp())
	c.name = checkpoint{position, group.intents.GetNewestTimestamp()}.appendTo(c.name[:0])
	c.batch.PutRecord(group.getSpace(spaceState), appliedRecord, c.name)
	return c.batch.Commit()
}

// putVersion stores a committed write, and records it for the moves that include it.
func (c *command) putVersion(write storepb.Write, timestamp uint64) {
	group := c.group
	version := layout.Entry{Key: write.Key, Value: write.Value, Timestamp: timestamp, IsLive: write.Kind.HasValue(), IsReinserted: write.Kind == storepb.Reinsert}
	c.addToDelta(version)
	if move := findMove(group.state, write.Key); move != nil && move.Move.SourceGroupId == group.id {
		if invariant.Enabled {
			assertNotDrained(move, write.Key)
		}
		c.name = append(appendUint64s(c.name[:0], move.Move.Id, timestamp), write.Key...)
		c.batch.PutWideRecord(group.getSpace(spaceRemainder), c.name, version.GetHeader(), write.Value)
	}
}

// addToDelta is the only way by which a version is written, so that no filter or merge misses one (I20).
func (c *command) addToDelta(version layout.Entry) {
	c.batch.PutVersion(c.group.getSpace(spaceVersions), version.Key, version.Timestamp, version.GetHeader(), version.Value)
	c.getList().Find(version.Key).Delta.Add(version)
	c.group.updateCachedVersion(version)
	if version.IsLive {
		c.group.deletedSpans.RemoveKey(version.Key)
	}
	if c.group.merge != nil {
		c.group.merge.recordVersion(version)
	}
	c.hasNewData = true
}
