package intents

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// Undo removes a transaction's last prepares, or turns them into locks. Its cost follows what it undoes,
// not what stays. It returns the ResumeIndex with which to repeat request, or 0 once it is complete.
//
// A transaction's prepares are in the order of their sequences, since a gateway sets a fence before it
// goes on from a prepare that may still arrive.
func (c *Command) Undo(request *storepb.UndoRequest, gcWatermark uint64) (resumeIndex uint64) {
	if request.SetsFence {
		c.setFence(request.Transaction, request.ThroughSequence, gcWatermark)
	}
	owner := c.table.transactions[request.Transaction.Id]
	if owner == nil || owner.isBeingResolved() {
		return 0
	}
	start := len(owner.prepares)
	for start > 0 && isUndone(request, owner.prepares[start-1].request) {
		start--
	}
	for _, undone := range owner.prepares[start:] {
		c.discardPrepare(undone)
		if request.KeepsLocks {
			c.keepLocks(undone)
		}
	}
	c.undone = &removal{owner, start, len(owner.prepares), owner.spilled}
	// The commit record names the transaction's last entry in the group.
	owner.lastIndex.Store(c.logIndex)
	if owner.spilled == nil {
		return 0
	}
	c.undone.spilled = proto.CloneOf(owner.spilled)
	return c.undoSpilled(request, c.undone.spilled)
}

func isUndone(request *storepb.UndoRequest, prepared *storepb.PrepareRequest) bool {
	return prepared.Sequence > request.AfterSequence && prepared.Sequence <= request.ThroughSequence
}

func (c *Command) keepLocks(undone *prepare) {
	writes, _ := DecodeWrites(nil, undone.request.Writes)
	if request, locks := buildLockRequest(undone.request, writes); len(locks) > 0 {
		c.added = append(c.added, addition{&prepare{request: request, logIndex: undone.logIndex}, locks})
	}
}

// buildLockRequest returns a copy of request with the locks that remain of its writes, and views of them.
func buildLockRequest(request *storepb.PrepareRequest, writes []storepb.Write) (*storepb.PrepareRequest, []storepb.Write) {
	result := &storepb.PrepareRequest{Transaction: request.Transaction, Sequence: request.Sequence, PreviousIndex: request.PreviousIndex}
	for _, lock := range convertToLocks(writes) {
		result.Writes = storepb.AppendWrite(result.Writes, lock.Kind, lock.Key, nil)
	}
	locks, _ := DecodeWrites(writes[:0], result.Writes)
	return result, locks
}

// undoSpilled walks back through the spilled prepares of record, which it updates. It returns the log
// index of the first that it leaves for lack of budget, or 0.
func (c *Command) undoSpilled(request *storepb.UndoRequest, record *storepb.SpilledTransaction) (logIndex uint64) {
	defer c.putSpilledRecord(record)
	logIndex = cmp.Or(request.ResumeIndex, record.LastIndex)
	for budget := cmp.Or(int(request.MaxKeyCount), c.limits.CommandKeys); budget > 0 && logIndex != 0; {
		c.name = appendPrepareName(c.name[:0], request.Transaction.Id, logIndex)
		stored := c.versions.GetCursor().GetRecord(c.table.getSpace(spaceSpilledPrepares), c.name)
		undone, writes, err := decodePrepareRecord(stored)
		c.err = errors.Join(c.err, err)
		// A late copy of request finds a later prepare, or none.
		if err != nil || !isUndone(request, undone) {
			return 0
		}
		budget -= len(writes) + len(stored)/bytesPerKeyOfWork
		c.deleteSpilledPrepare(undone, writes, logIndex)
		if request.KeepsLocks {
			lockRequest, locks := buildLockRequest(undone, writes)
			c.putSpilledPrepare(record, lockRequest, locks, logIndex)
		} else {
			record.LastIndex = undone.PreviousIndex
		}
		logIndex = undone.PreviousIndex
	}
	return logIndex
}
