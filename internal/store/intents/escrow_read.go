package intents

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/escrow"
)

// orderedUpdate is an update with its commit timestamp, or with the highest if it is the reader's own.
type orderedUpdate struct {
	timestamp uint64
	*escrow.Update
}

// applyInOrder returns value after updates, which it reorders. A field that overflows is NULL. That takes a commit without an earlier one.
func applyInOrder(value []byte, updates []orderedUpdate) escrow.Row {
	slices.SortFunc(updates, func(a, b orderedUpdate) int { return cmp.Compare(a.timestamp, b.timestamp) })
	row := escrow.ParseRow(value)
	for _, update := range updates {
		row.Apply(update.Update)
	}
	return row
}

// EscrowState is what the leader knows of a row with unresolved escrow updates. It can be reused.
type EscrowState struct {
	base      rowVersion
	committed []orderedUpdate
	// Reservations has all updates of the undecided transactions.
	Reservations []escrow.Reservation
}

// ReadEscrowState fills state, or without readsUpdates only its base. It reports false if key has no update, or if a write has superseded them.
func (t *Table) ReadEscrowState(key []byte, state *EscrowState, readsUpdates bool) bool {
	if !t.MayHavePrefix(encoding.HashPrefix(key)) {
		return false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	row := t.escrow.byKey[string(key)]
	if row == nil || slices.ContainsFunc(t.appendHoldersLocked(nil, key, LockFilter{}), func(h Holder) bool { return !h.Kind.IsLock() }) {
		return false
	}
	state.base, state.committed, state.Reservations = row.base, state.committed[:0], state.Reservations[:0]
	if !readsUpdates {
		return true
	}
	for _, update := range row.updates {
		timestamp, isDecided := update.owner.GetDecision()
		if timestamp > row.base.timestamp {
			state.committed = append(state.committed, orderedUpdate{timestamp, update.Update})
		}
		for ; !isDecided && update != nil; update = update.previous {
			state.Reservations = append(state.Reservations, escrow.Reservation{TransactionID: update.owner.Record.Id, Update: update.Update})
		}
	}
	return true
}

// BuildRow returns the row after the updates that are known to have committed.
func (s *EscrowState) BuildRow() escrow.Row { return applyInOrder(s.base.value, s.committed) }

// GetBaseTimestamp returns the timestamp of the newest version.
func (s *EscrowState) GetBaseTimestamp() uint64 { return s.base.timestamp }

// GetTimestamp returns the timestamp of the newest known commit.
func (s *EscrowState) GetTimestamp() uint64 {
	timestamp := s.base.timestamp
	for _, update := range s.committed {
		timestamp = max(timestamp, update.timestamp)
	}
	return timestamp
}

// CountEscrowRemovals returns a count that changes when the last escrow update of key is resolved.
func (t *Table) CountEscrowRemovals(key []byte) uint32 { return t.escrow.getRemovalCount(key).Load() }

// scanEscrowRowsLocked adds a write for each row with visible updates. Its sequence is 0, so a write of the same owner supersedes it.
func (o *Overlay) scanEscrowRowsLocked(table *Table) {
	if len(table.escrow.byKey) == 0 {
		return
	}
	keyCount, byteCount := 0, 0
	visit := func(row *escrowRow) bool {
		if keyCount++; !o.continueOrClip(row.key, keyCount, byteCount) {
			return false
		}
		byteCount += len(row.base.value)
		o.addEscrowRow(row)
		return true
	}
	lower, upper := &o.escrowPivots[0], &o.escrowPivots[1]
	if lower.key, upper.key = o.Start, o.End; !o.Header.Reverse {
		table.escrow.tree.AscendRange(lower, upper, visit)
		return
	}
	table.escrow.tree.DescendLessOrEqual(upper, func(row *escrowRow) bool {
		return string(row.key) == string(upper.key) || string(row.key) >= string(lower.key) && visit(row)
	})
}

func (o *Overlay) addEscrowRow(row *escrowRow) {
	// No unfolded commit precedes the base.
	precedesBase := o.Header.Timestamp < row.base.timestamp
	visible := o.escrowUpdates[:0]
	for _, update := range row.updates {
		switch {
		case update.GetFieldMask()&^o.SkippedFields == 0:
		case update.owner.Record.Id == o.Header.TransactionID:
			for update != nil && update.sequence > o.Header.Sequence {
				update = update.previous
			}
			if update != nil {
				visible = append(visible, orderedUpdate{math.MaxUint64, update.Update})
			}
		case !precedesBase && o.isVisible(update.owner, update.sequence):
			if timestamp, _ := update.owner.GetDecision(); timestamp > row.base.timestamp {
				visible = append(visible, orderedUpdate{timestamp, update.Update})
			}
		}
	}
	if len(visible) == 0 {
		return
	}
	write := VisibleWrite{Write: storepb.Write{Kind: storepb.Put, Key: row.key}}
	if precedesBase {
		write.ownUpdate, o.NeedsVersions = visible[0].Update, true
	} else {
		write.Value = applyInOrder(row.base.value, visible).Encode()
	}
	o.Writes, o.escrowUpdates = append(o.Writes, write), truncate(visible)
}

// ApplyOwnUpdates completes an overlay with NeedsVersions. readValue returns the committed value at the request's timestamp, or nil.
func (o *Overlay) ApplyOwnUpdates(readValue func(key []byte) []byte) {
	for index := range o.Writes {
		if write := &o.Writes[index]; write.ownUpdate != nil {
			if row := escrow.ParseRow(readValue(write.Key)); row.HasFields(write.ownUpdate) && row.Apply(write.ownUpdate) {
				write.Value, write.ownUpdate = row.Encode(), nil
			}
		}
	}
	// Only a tentative read, which the later version invalidates, can precede the row that the update was granted on.
	o.Writes = slices.DeleteFunc(o.Writes, func(write VisibleWrite) bool { return write.ownUpdate != nil })
}
