package mvcc

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/bytepool"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

// admitWrites decodes packed into c.writes, and checks that the group accepts writes to their keys.
func (c *command) admitWrites(packed []byte, routeVersion, snapshot, transactionID uint64) *storepb.Outcome {
	var err error
	if len(packed) > c.group.engine.limits.SmallPrepareBytes {
		if released, ok := writeBuffers.Get().(*[]storepb.Write); ok {
			c.writes = *released
		} else {
			c.writes = make([]storepb.Write, 0, storepb.TargetPrepareKeyCount)
		}
	}
	if c.writes, err = intents.DecodeWrites(c.writes[:0], packed); err != nil {
		return refuseInvalid(err.Error())
	}
	return checkOwnership(c.group.state, c.writes, routeVersion, snapshot, transactionID)
}

// CheckOwnership returns the refusal that a prepare of writes would now get for its route, its snapshot or a move, or nil.
func (g *Group) CheckOwnership(writes []storepb.Write, routeVersion uint64, transaction *storepb.Transaction) *storepb.Outcome {
	return checkOwnership(g.view.Load().state, writes, routeVersion, transaction.Snapshot, transaction.Id)
}

func checkOwnership(state *storepb.GroupState, writes []storepb.Write, routeVersion, snapshot, transactionID uint64) *storepb.Outcome {
	switch {
	case routeVersion < state.MinRouteVersion:
		return refuse(storepb.Code_CODE_STALE_ROUTE, nil)
	case snapshot < state.GcWatermark:
		return refuse(storepb.Code_CODE_SNAPSHOT_TOO_OLD, nil)
	}
	for _, move := range state.Moves {
		if !move.IsFrozen || slices.Contains(move.DrainingIds, transactionID) {
			continue
		}
		for _, write := range writes {
			if ContainsKey(move.Move.Spans, write.Key) {
				return refuse(storepb.Code_CODE_FROZEN, write.Key)
			}
		}
	}
	return nil
}

// committedVersions implements intents.Versions.
type committedVersions struct{ *command }

func (v committedVersions) GetCursor() *disk.Cursor { return v.getCursor() }

// FindNewest needs the files only for an insert: their entries are older than any snapshot that is admitted (I19).
func (v committedVersions) FindNewest(write storepb.Write) (timestamp uint64, exists bool) {
	version := v.getNewestVersion(write.Key)
	if version.Timestamp == 0 && write.Kind == storepb.Insert {
		return 0, v.isSettled(write.Key)
	}
	return version.Timestamp, version.IsLive
}

// ReadNewest can use settledValue because every version since the leader read it is above the transaction's snapshot, and so in the delta.
func (v committedVersions) ReadNewest(key, settledValue []byte) (value []byte, timestamp uint64) {
	var version layout.Entry
	if v.group.list.Find(key).Delta.MayContain(key) {
		version = layout.DecodeVersion(v.getCursor().GetVersion(v.group.getSpace(spaceVersions), key, disk.MaxTimestamp))
	}
	if version.Timestamp == 0 && len(settledValue) > 0 {
		version.Value = settledValue
	} else if version.Timestamp == 0 {
		version = v.settled.GetSettled(key)
	}
	return bytes.Clone(version.Value), version.Timestamp
}

func (v committedVersions) WasDeletedAfter(key []byte, timestamp uint64) bool {
	return v.group.hasDeletionAfter(v.getCursor(), key, timestamp)
}

func (v committedVersions) PutVersion(write storepb.Write, timestamp uint64) {
	if !write.IsOldRow() {
		v.putVersion(write, timestamp)
	}
	v.captureWrite(write, timestamp)
}

// decodeAndPrepare copies the writes of a transaction that has spilled into a pooled buffer, since they would be garbage at once.
func (c *command) decodeAndPrepare(encoded []byte) *storepb.Outcome {
	if len(encoded) <= c.group.engine.limits.SmallPrepareBytes || len(encoded) >= widerows.MinBytes {
		return decodeAndRun(encoded, c.prepare)
	}
	return decodeAndRun(storepb.RemoveWrites(encoded), func(request *storepb.PrepareRequest) *storepb.Outcome {
		packed := storepb.FindWrites(encoded)
		if c.intents.IsCertainToSpill(request) {
			c.packedWrites = bytepool.Acquire(widerows.MinBytes)
			request.Writes = c.packedWrites.Data
		}
		request.Writes = append(request.Writes, packed...)
		return c.prepare(request)
	})
}

func (c *command) prepare(request *storepb.PrepareRequest) *storepb.Outcome {
	record := request.Transaction
	if record.GetId() == 0 || request.Sequence == 0 {
		return refuseInvalid("the transaction ID and the sequence must not be 0")
	}
	if request.CheckedTerm != 0 && request.CheckedTerm != c.position.Term {
		return &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER, IsUnlogged: true}
	}
	request.Grant = nil
	if refusal := c.admitWrites(request.Writes, request.RouteVersion, record.Snapshot, record.Id); refusal != nil {
		return refusal
	}
	if c.isSampled && len(c.writes) > 0 {
		c.group.engine.load.recordWrites(c.group.id, c.writes)
	}
	c.beginLookups(request.InsertCheck)
	request.InsertCheck = nil
	return c.intents.Prepare(request, c.writes)
}

func (c *command) logLocks(request *storepb.LogLocksRequest) *storepb.Outcome {
	if request.Term != c.position.Term {
		return &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER}
	}
	c.intents.LogLocks(request.Owners)
	return nil
}

func (c *command) undo(request *storepb.UndoRequest) *storepb.Outcome {
	if request.Transaction.GetId() == 0 {
		return refuseInvalid("the transaction ID must not be 0")
	}
	return &storepb.Outcome{ResumeIndex: c.intents.Undo(request, c.group.state.GcWatermark)}
}

func (c *command) backfill(request *storepb.BackfillRequest) *storepb.Outcome {
	if request.Timestamp == 0 {
		return refuseInvalid("the timestamp of a backfill must not be 0")
	}
	if refusal := c.admitWrites(request.Writes, request.RouteVersion, request.Timestamp, 0); refusal != nil {
		return refusal
	}
	c.settled.Reset(c.group.list, c.getCursor(), c.group.getSpace(spaceVersions))
	for _, write := range c.writes {
		if !hasValue(write) {
			return refuseInvalid("a backfill has only puts and inserts")
		}
		if write.Kind != storepb.Insert {
			continue
		}
		if entry := c.settled.Get(write.Key, request.Timestamp); entry.IsLive && !bytes.Equal(entry.Value, write.Value) {
			return refuse(storepb.Code_CODE_DUPLICATE_KEY, write.Key)
		}
	}
	c.group.intents.RecordVersions(request.Timestamp)
	for _, write := range c.writes {
		write.Kind = storepb.Insert
		c.putVersion(write, request.Timestamp)
	}
	return &storepb.Outcome{Blockers: c.intents.ListDeleters(c.writes, request.Timestamp)}
}
