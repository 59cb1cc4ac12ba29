package intents

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// Versions is the committed state of a group, as the entry that is being applied finds and changes it.
type Versions interface {
	// GetCursor returns a view of the state before the entry.
	GetCursor() *disk.Cursor
	// FindNewest returns the timestamp of the newest version of a key of the prepare, or 0, and whether
	// that version is live. The keys of one prepare ascend.
	FindNewest(write storepb.Write) (timestamp uint64, exists bool)
	// ReadNewest returns a copy of the newest value of key, or nil. settledValue, unless empty, is its value in the files.
	ReadNewest(key, settledValue []byte) (value []byte, timestamp uint64)
	// WasDeletedAfter reports whether a commit above timestamp has deleted key, even if it exists again.
	WasDeletedAfter(key []byte, timestamp uint64) bool
	// PutVersion stores a committed write.
	PutVersion(write storepb.Write, timestamp uint64)
	// RecordEarlierWrite reports, newest first, the writes that the last PutVersion has superseded and that get no call of their own.
	RecordEarlierWrite(kind storepb.WriteKind, timestamp uint64)
}

// Command applies one log entry at a time to a table. For each entry the caller:
//
//  1. calls Begin, and at most one of Prepare, Undo and Resolve;
//  2. unless the batch is empty, calls WriteCheckpoint and commits the batch;
//  3. calls Publish, lets readers see the entry, and calls End.
type Command struct {
	table    *Table
	limits   *Limits
	batch    *disk.Batch
	versions Versions

	logIndex     uint64
	name, record []byte
	err          error
	// These changes of the table follow the commit of the batch.
	undone   *removal
	added    []addition
	spilled  *storepb.SpilledTransaction
	resolved []removal
	folded   []*escrowRow
}

// addition is a new prepare, with the views of its writes.
type addition struct {
	*prepare
	writes []storepb.Write
}

// removal names the prepares of owner with indexes in [start, end), and the spill record that remains.
type removal struct {
	owner      *Transaction
	start, end int
	spilled    *storepb.SpilledTransaction
}

// NewCommand makes table that of a group, and returns its only command.
func NewCommand(table *Table, groupID uint32, limits *Limits, memory *Memory, batch *disk.Batch, versions Versions) *Command {
	table.groupID, table.limits = groupID, limits
	table.memory = memory
	return &Command{table: table, limits: limits, batch: batch, versions: versions}
}

// Begin starts the entry at logIndex.
func (c *Command) Begin(logIndex uint64) { c.logIndex = logIndex }

// Err returns the error of a damaged record. After it, the batch must not be committed.
func (c *Command) Err() error { return c.err }

// WriteCheckpoint adds the prepares that are only in memory to the batch.
func (c *Command) WriteCheckpoint() {
	for _, unstored := range c.table.unstored {
		c.storePrepare(unstored)
	}
	for _, added := range c.added {
		c.storePrepare(added.prepare)
	}
	c.table.unstored = truncate(c.table.unstored)
	c.storeEscrowRows()
}

func (c *Command) storePrepare(stored *prepare) {
	if !stored.isRemoved {
		c.putPrepareRecord(spacePrepares, stored.request, stored.logIndex)
		stored.isStored = true
	}
}

// discardPrepare keeps a prepare out of all later checkpoints.
func (c *Command) discardPrepare(removed *prepare) {
	if removed.isStored {
		c.deletePrepareRecord(spacePrepares, removed.request, removed.logIndex)
	}
	removed.isRemoved = true
	c.discardEscrowUpdates(removed)
}

// Publish makes the entry's changes in memory, except that resolved intents stay.
func (c *Command) Publish() {
	table := c.table
	// A transaction that ended before any checkpoint must not keep its intents reachable.
	if c.undone != nil || len(c.resolved) > 0 {
		table.unstored = slices.DeleteFunc(table.unstored, func(p *prepare) bool { return p.isRemoved })
		table.escrow.changed = slices.DeleteFunc(table.escrow.changed, func(row *escrowRow) bool { return row.updateCount == 0 && !row.isStored })
	}
	for _, added := range c.added {
		table.addPrepare(added.prepare, added.writes)
	}
	// The lock table must see no gap between an undone write and the lock that replaces it.
	if undone := c.undone; undone != nil {
		table.removePrepares(undone.owner, undone.start, undone.end, undone.spilled)
	}
	if c.spilled != nil {
		table.setSpilled(c.spilled)
	}
}

// End removes the resolved intents. Until then they duplicate the new versions.
func (c *Command) End() {
	c.publishFolds()
	for _, resolved := range c.resolved {
		c.table.removePrepares(resolved.owner, resolved.start, resolved.end, resolved.spilled)
	}
	if !c.table.HasSpilled() && !c.table.spilledKeys.isEmpty() {
		c.table.mutex.Lock()
		c.table.spilledKeys.reset(c.table.memory)
		c.table.mutex.Unlock()
	}
	if !c.table.HasLargePrepares() {
		c.table.widestPrepareBytes = 0
	}
	c.undone, c.spilled = nil, nil
	c.added, c.resolved = truncate(c.added), truncate(c.resolved)
}

// truncate empties a slice for reuse, without keeping its elements reachable.
func truncate[T any](elements []T) []T { return slices.Delete(elements, 0, len(elements)) }

func (c *Command) putMessage(kind byte, name []byte, message proto.Message) {
	record, err := proto.MarshalOptions{}.MarshalAppend(c.record[:0], message)
	c.err = errors.Join(c.err, err)
	c.batch.PutRecord(c.table.getSpace(kind), name, record)
	if cap(record) <= c.limits.SmallPrepareBytes {
		c.record = record
	}
}

func (c *Command) putPrepareRecord(kind byte, request *storepb.PrepareRequest, logIndex uint64) {
	c.name = appendPrepareName(c.name[:0], request.Transaction.Id, logIndex)
	if len(request.Writes) <= disk.MaxUnchunkedBytes {
		c.putMessage(kind, c.name, request)
		return
	}
	c.record = storepb.AppendPrepareHeader(c.record[:0], request)
	c.batch.PutWideRecord(c.table.getSpace(kind), c.name, c.record, request.Writes)
}

func (c *Command) deletePrepareRecord(kind byte, request *storepb.PrepareRequest, logIndex uint64) {
	c.name = appendPrepareName(c.name[:0], request.Transaction.Id, logIndex)
	if len(request.Writes) <= disk.MaxUnchunkedBytes {
		c.batch.DeleteRecord(c.table.getSpace(kind), c.name)
		return
	}
	c.batch.DeleteWideRecord(c.table.getSpace(kind), c.name, proto.Size(request))
}
