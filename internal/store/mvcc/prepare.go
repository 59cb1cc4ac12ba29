package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

const (
	// maxBlockers bounds the transactions in one refusal.
	maxBlockers = 64
	// ascendingLookupCount is the number of writes from which ordered seeks beat bloom filters.
	ascendingLookupCount = 32
)

// decodeWrites appends views of the packed writes, after checking their sizes and order.
func decodeWrites(writes []storepb.Write, packed []byte) ([]storepb.Write, error) {
	if len(packed) > storepb.MaxWritesBytes {
		return writes, fmt.Errorf("writes of %d bytes exceed the limit of %d", len(packed), storepb.MaxWritesBytes)
	}
	var previous []byte
	for len(packed) > 0 {
		write, rest, err := storepb.NextWrite(packed)
		switch {
		case err != nil:
			return writes, err
		case !isValidKey(write.Key):
			return writes, fmt.Errorf("key of %d bytes is outside the limits of %d to %d", len(write.Key), encoding.IndexIDLength, storepb.MaxKeyBytes)
		case bytes.Compare(previous, write.Key) >= 0:
			return writes, errors.New("keys are not in strictly ascending order")
		}
		writes, packed, previous = append(writes, write), rest, write.Key
	}
	return writes, nil
}

func isValidKey(key []byte) bool {
	return len(key) >= encoding.IndexIDLength && len(key) <= storepb.MaxKeyBytes
}

// admitWrites decodes packed into c.writes, and checks that the group accepts writes to their keys.
func (c *command) admitWrites(packed []byte, routeVersion, snapshot, transactionID uint64) *storepb.Outcome {
	var err error
	state := c.group.state
	if len(packed) > c.group.engine.limits.smallPrepareBytes {
		if released, ok := writeBuffers.Get().(*[]storepb.Write); ok {
			c.writes = *released
		}
	}
	switch c.writes, err = decodeWrites(c.writes[:0], packed); {
	case err != nil:
		return refuseInvalid(err.Error())
	case routeVersion < state.MinRouteVersion:
		return refuse(storepb.Code_CODE_STALE_ROUTE, nil)
	case snapshot < state.GcWatermark:
		return refuse(storepb.Code_CODE_SNAPSHOT_TOO_OLD, nil)
	}
	for _, move := range state.Moves {
		if !move.IsFrozen || slices.Contains(move.DrainingIds, transactionID) {
			continue
		}
		for _, write := range c.writes {
			if containsKey(move.Move.Spans, write.Key) {
				return refuse(storepb.Code_CODE_FROZEN, write.Key)
			}
		}
	}
	return nil
}

// getNewestVersion returns the newest committed version of key, which is one of c.writes.
func (c *command) getNewestVersion(key []byte) disk.Version {
	if len(c.writes) >= ascendingLookupCount {
		return c.getCursor().GetNewestAscending(c.group.getSpace(spaceVersions), key)
	}
	return c.getCursor().GetVersion(c.group.getSpace(spaceVersions), key, disk.MaxTimestamp)
}

// isPrefixEmpty reports whether a small insert is known to be the first under its prefix, as the
// children of a new parent are. Then one seek serves them all, and the row cache learns of them.
func (c *command) isPrefixEmpty(write storepb.Write) bool {
	if write.Kind != storepb.Insert || len(c.writes) >= ascendingLookupCount {
		return false
	}
	if prefix := getPrefix(write.Key); !bytes.Equal(prefix, c.checkedPrefix) {
		c.checkedPrefix = append(c.checkedPrefix[:0], prefix...)
		if c.isCheckedPrefixEmpty = !c.getCursor().HasPrefix(c.group.getSpace(spaceVersions), prefix); c.isCheckedPrefixEmpty {
			c.noteEmptyPrefix(write)
		}
	}
	return c.isCheckedPrefixEmpty
}

// heldIntent summarizes the newest intent on a key. owner is nil if there is none.
type heldIntent struct {
	owner    *Transaction
	sequence uint32
	kind     storepb.WriteKind
}

// findIntents returns the newest intent on each key of c.writes, or nil if no key has one.
func (c *command) findIntents() []heldIntent {
	table := &c.group.intents
	if len(table.transactions) == 0 {
		return nil
	}
	var held []heldIntent
	note := func(index int, found heldIntent) {
		if held == nil {
			held = make([]heldIntent, len(c.writes))
		}
		if found.sequence > held[index].sequence {
			held[index] = found
		}
	}
	table.findAll(c.writes, &c.group.recent, func(index int, found intent) { note(index, heldIntent{found.owner, found.sequence, found.Kind}) })
	c.findSpilledIntents(note)
	return held
}

func (c *command) prepare(request *storepb.PrepareRequest) *storepb.Outcome {
	record := request.Transaction
	if record.GetId() == 0 || request.Sequence == 0 {
		return refuseInvalid("the transaction ID and the sequence must not be 0")
	}
	if refusal := c.admitWrites(request.Writes, request.RouteVersion, record.Snapshot, record.Id); refusal != nil {
		return refusal
	}
	accepted, refusal := c.checkWrites(request)
	if refusal != nil || len(accepted) == 0 {
		return refusal
	}
	// The request now holds only the accepted writes, and c.writes are views into it.
	if len(accepted) < len(request.Writes) {
		request.Writes = accepted
		c.writes, _ = decodeWrites(c.writes[:0], accepted)
	}
	if len(c.writes) <= maxSmallWrites && len(c.group.intents.runs) == 0 && record.Snapshot >= c.group.recent.newest {
		c.group.recent.releaseFilters()
	}
	if c.isSampled {
		c.group.engine.load.recordWrites(c.group.id, c.writes)
	}
	if owner := c.group.intents.transactions[record.Id]; c.mustSpill(owner, getMemoryBytes(request, len(c.writes))) {
		c.spill(owner, request)
		return nil
	}
	c.prepared = request
	return nil
}

// checkWrites returns the packed writes that add an intent, or the refusal of the whole request.
// A conflict outranks a blocker, since waiting cannot remove it, and a blocker outranks a duplicate
// key, since the blocker may delete that key.
func (c *command) checkWrites(request *storepb.PrepareRequest) ([]byte, *storepb.Outcome) {
	held := c.findIntents()
	c.checkedPrefix = c.checkedPrefix[:0]
	// No write grows, so the result can overwrite the writes that were checked.
	accepted := request.Writes[:0]
	var blocked, duplicate *storepb.Outcome
	for index, write := range c.writes {
		var holder heldIntent
		if held != nil {
			holder = held[index]
		}
		isOwn := holder.owner != nil && holder.owner.Record.Id == request.Transaction.Id
		if isOwn && (holder.sequence >= request.Sequence || write.Kind == storepb.Lock) {
			continue
		}
		if holder.owner != nil && !isOwn {
			blocked = addBlocker(blocked, write.Key, holder.owner.Record)
			continue
		}
		exists := holder.kind != storepb.Delete
		if (!isOwn || holder.kind == storepb.Lock) &&
			(write.Kind == storepb.Insert || c.group.recent.mayHaveNewer(write.Key, request.Transaction.Snapshot)) {
			var version disk.Version
			if !c.isPrefixEmpty(write) {
				version = c.getNewestVersion(write.Key)
			}
			if version.Timestamp > request.Transaction.Snapshot {
				return nil, refuse(storepb.Code_CODE_CONFLICT, write.Key)
			}
			_, exists = getLiveValue(version.Value)
		}
		if write.Kind == storepb.Insert && exists && duplicate == nil {
			duplicate = refuse(storepb.Code_CODE_DUPLICATE_KEY, write.Key)
		}
		write = convertToIntent(write, isOwn)
		accepted, c.writes[index].Kind = storepb.AppendWrite(accepted, write.Kind, write.Key, write.Value), write.Kind
	}
	if blocked != nil {
		return nil, blocked
	}
	return accepted, duplicate
}

// convertToIntent returns write in the form that intents have. isRewrite says that its transaction has
// written the key before.
func convertToIntent(write storepb.Write, isRewrite bool) storepb.Write {
	switch {
	case !hasValue(write):
		write.Value = nil
	case isRewrite || write.Kind == storepb.Put:
		write.Kind = storepb.Put
	default:
		write.Kind = storepb.Insert
	}
	return write
}

// addBlocker adds blocker to refusal, which is nil before the first.
func addBlocker(refusal *storepb.Outcome, key []byte, blocker *storepb.Transaction) *storepb.Outcome {
	if refusal == nil {
		refusal = refuse(storepb.Code_CODE_BLOCKED, key)
	}
	if len(refusal.Blockers) < maxBlockers && !slices.Contains(refusal.Blockers, blocker) {
		refusal.Blockers = append(refusal.Blockers, blocker)
	}
	return refusal
}

func (c *command) putPrepareRecord(kind byte, request *storepb.PrepareRequest, logIndex uint64) {
	c.name = appendUint64s(c.name[:0], request.Transaction.Id, logIndex)
	c.batch.PutRecord(c.group.getSpace(kind), c.name, appendMessage(nil, request))
}

func (c *command) backfill(request *storepb.BackfillRequest) *storepb.Outcome {
	if request.Timestamp == 0 {
		return refuseInvalid("the timestamp of a backfill must not be 0")
	}
	if refusal := c.admitWrites(request.Writes, request.RouteVersion, request.Timestamp, 0); refusal != nil {
		return refusal
	}
	for _, write := range c.writes {
		if !hasValue(write) {
			return refuseInvalid("a backfill has only puts and inserts")
		}
		if write.Kind != storepb.Insert {
			continue
		}
		version := c.getNewestVersion(write.Key)
		if version.Timestamp > request.Timestamp {
			version = c.getCursor().GetVersion(c.group.getSpace(spaceVersions), write.Key, request.Timestamp)
		}
		if value, isLive := getLiveValue(version.Value); isLive && !bytes.Equal(value, write.Value) {
			return refuse(storepb.Code_CODE_DUPLICATE_KEY, write.Key)
		}
	}
	c.group.recent.addUnfiltered(request.Timestamp)
	for _, write := range c.writes {
		write.Kind = storepb.Insert
		c.putVersion(write, request.Timestamp, false)
	}
	return &storepb.Outcome{Blockers: c.listDeleters(request.Timestamp)}
}

// listDeleters returns the transactions that have an intent to delete a key of c.writes, and
// that may have committed at or before timestamp.
func (c *command) listDeleters(timestamp uint64) (deleters []*storepb.Transaction) {
	for _, held := range c.findIntents() {
		if held.owner != nil && held.kind == storepb.Delete && held.owner.Record.Snapshot < timestamp && !slices.Contains(deleters, held.owner.Record) {
			deleters = append(deleters, held.owner.Record)
		}
	}
	return deleters
}
