package mvcc

import (
	"bytes"
	"cmp"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/reads"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

// maxInlineReadTime is the wait for the delta's files after which ReadKey leaves the delta to callers that may block, for slowDeltaPeriod.
const (
	maxInlineReadTime = 500 * time.Microsecond
	slowDeltaPeriod   = time.Second
)

// KeyState is what a group's leader knows of a key outside the log.
type KeyState struct {
	// Entry is the newest version that is known to have committed. Its timestamp is 0 if it is in a file.
	layout.Entry
	// OwnWrite is the kind of the reading transaction's newest intent that is not a lock, or 0. HeldSince is the sequence of
	// its first write or spilled lock, or 0.
	OwnWrite  storepb.WriteKind
	HeldSince uint32
	// Spilled has the other transactions' intents on disk.
	Spilled []intents.Holder
}

// KeyReader reads the states of keys for one transaction.
type KeyReader struct {
	Group         *Group
	TransactionID uint64
	// MayBlock permits waiting for a device. Otherwise a read may fail with reads.ErrWouldBlock.
	MayBlock bool
	// ReadsValues must be set for a valid KeyState.Value.
	ReadsValues bool
	// IgnoresEscrowUpdates omits the committed updates that are not versions yet.
	IgnoresEscrowUpdates bool
	Files                *reads.Service
}

// ReadKey omits the files unless readsFiles is set. Their versions are older than any snapshot that is admitted (I19).
func (r KeyReader) ReadKey(key []byte, readsFiles bool) (KeyState, error) {
	for {
		state, isCurrent, err := r.tryReadKey(key, readsFiles)
		if isCurrent || err != nil {
			return state, cmp.Or(err, r.Group.checkHalted())
		}
	}
}

// tryReadKey reads the intents first, since a resolution writes its versions before it removes them.
func (r KeyReader) tryReadKey(key []byte, readsFiles bool) (state KeyState, isCurrent bool, err error) {
	g := r.Group
	view := g.AcquireView()
	defer view.Release()
	hasSpilled := g.intents.MayHaveSpilled(key)
	var buffer [4]intents.Holder
	holders := g.intents.AppendHolders(buffer[:0], key, intents.LockFilter{})
	isInMemory := state.addIntents(holders, r.TransactionID) || r.readEscrowRow(&state, key)
	extent := view.Find(key)
	readsDelta := !isInMemory && extent.Delta.MayContain(key)
	if readsDelta && !hasSpilled {
		state.Entry, isInMemory = view.findCachedVersion(key)
	}
	if readsDelta && !isInMemory || hasSpilled {
		if !r.MayBlock && (hasSpilled || int64(monotonic.Now()) < g.engine.slowDeltaEndTime.Load()) {
			return state, false, reads.ErrWouldBlock
		}
		if isCurrent, err := r.readDelta(view, &state, key, hasSpilled, !isInMemory); !isCurrent || err != nil {
			return state, false, err
		}
	}
	if state.Timestamp == 0 && readsFiles && extent.MayHoldKey(key) {
		state.Value, state.IsLive, err = r.Files.FindSettledKey(view.List, key, r.ReadsValues, r.MayBlock)
	}
	if view.IsCleared() {
		return state, false, replication.ErrStopped
	}
	return state, view.IsCurrent(), err
}

// addIntents reports whether one of holders is a committed write.
func (s *KeyState) addIntents(holders []intents.Holder, transactionID uint64) (hasCommittedWrite bool) {
	var newestSequence uint32
	for _, holder := range holders {
		isOwn := holder.Owner.Record.Id == transactionID
		if isOwn {
			s.HeldSince = min(cmp.Or(s.HeldSince, holder.FirstSequence), holder.FirstSequence)
		}
		// All writes of a key have one owner.
		if holder.Kind.IsLock() || holder.Sequence < newestSequence {
			continue
		}
		newestSequence = holder.Sequence
		if timestamp, _ := holder.Owner.GetDecision(); isOwn {
			s.OwnWrite = holder.Kind
		} else if timestamp != 0 {
			s.Entry = layout.Entry{Value: holder.Value, Timestamp: timestamp, IsLive: holder.Kind.HasValue(), IsReinserted: holder.Kind == storepb.Reinsert}
			hasCommittedWrite = true
		}
	}
	return hasCommittedWrite
}

// readEscrowRow reports whether key has unresolved escrow updates, and then sets the entry of state.
func (r KeyReader) readEscrowRow(state *KeyState, key []byte) bool {
	var row intents.EscrowState
	if !r.Group.intents.ReadEscrowState(key, &row, !r.IgnoresEscrowUpdates) {
		return false
	}
	state.Entry = layout.Entry{Timestamp: row.GetTimestamp(), IsLive: true}
	if r.ReadsValues {
		state.Value = row.BuildRow().Encode()
	}
	return true
}

func (r KeyReader) readDelta(view *View, state *KeyState, key []byte, readsSpilled, readsVersion bool) (isCurrent bool, err error) {
	g := r.Group
	changeCount := g.newestCache.beginRead()
	var delta disk.Cursor
	delta.Open(g.engine.db, disk.CheckView)
	defer delta.Close()
	if readsSpilled {
		spilled, isCurrent := g.intents.ListSpilledHolders(&delta, key)
		if !isCurrent {
			// A new owner is published just after its intents are stored.
			time.Sleep(time.Millisecond)
			return false, cmp.Or(delta.Err(), g.checkHalted())
		}
		for _, holder := range spilled {
			if holder.Owner.Record.Id == r.TransactionID {
				state.addIntents([]intents.Holder{holder}, r.TransactionID)
			} else {
				state.Spilled = append(state.Spilled, holder)
			}
		}
	}
	if readsVersion && !r.ReadsValues {
		state.Entry = layout.DecodeVersion(delta.PeekNewest(g.getSpace(spaceVersions), key))
	} else if readsVersion {
		var wideRow widerows.Reservation
		defer wideRow.Release()
		delta.AdmitValue = func(valueBytes int) error {
			if valueBytes >= widerows.MinBytes && !r.MayBlock {
				return reads.ErrWouldBlock
			}
			wideRow = g.engine.WideRows.Reserve(valueBytes)
			return nil
		}
		state.Entry = layout.DecodeVersion(delta.GetVersion(g.getSpace(spaceVersions), key, disk.MaxTimestamp))
		state.Value = bytes.Clone(state.Value)
	}
	if readsVersion && !readsSpilled && delta.Err() == nil {
		view.cacheVersion(state.Entry, changeCount)
	}
	if delta.GetReadTime() > maxInlineReadTime {
		g.engine.slowDeltaEndTime.Store(int64(monotonic.Now() + slowDeltaPeriod))
	}
	return true, delta.Err()
}

// WasDeletedAfter reports whether the delta has a deletion of key above timestamp.
func (r KeyReader) WasDeletedAfter(key []byte, timestamp uint64) (bool, error) {
	if !r.MayBlock {
		return false, reads.ErrWouldBlock
	}
	var delta disk.Cursor
	delta.Open(r.Group.engine.db, disk.ReadView)
	defer delta.Close()
	return r.Group.hasDeletionAfter(&delta, key, timestamp), delta.Err()
}

func (g *Group) hasDeletionAfter(delta *disk.Cursor, key []byte, timestamp uint64) bool {
	for limit := uint64(disk.MaxTimestamp); ; {
		version := layout.DecodeVersion(delta.GetVersion(g.getSpace(spaceVersions), key, limit))
		if version.Timestamp <= timestamp || !version.IsLive || version.IsReinserted {
			return version.Timestamp > timestamp
		}
		limit = version.Timestamp - 1
	}
}

// GetIntents returns the group's table of intents.
func (g *Group) GetIntents() *intents.Table { return &g.intents }
