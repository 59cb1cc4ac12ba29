package intents

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/google/btree"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// escrowRows holds the rows with unresolved escrow updates. An update holds no lock: its prepare also has an intent of
// at least kind LockEscrow, so no other transaction writes a row while it has a base (I28). Updates never spill.
type escrowRows struct {
	tree  *btree.BTreeG[*escrowRow]
	byKey map[string]*escrowRow
	// version4UpdateCount counts the updates of prepares without LocksEscrowUpdates.
	version4UpdateCount atomic.Int32
	// removalCounts counts the removed rows by the hash of their keys.
	removalCounts [64]atomic.Uint32
	// changed are the rows whose records the next checkpoint has to replace. It belongs to the goroutine that applies.
	changed []*escrowRow
}

type rowVersion struct {
	value []byte
	// timestamp may be 0 for a version at or below the GC watermark.
	timestamp uint64
}

type escrowRow struct {
	key []byte
	// base is the newest version. It includes exactly the updates that have committed up to its timestamp.
	base rowVersion
	// updates has the newest of each transaction.
	updates []*escrowUpdate

	// These fields belong to the goroutine that applies. nextBase becomes base at the end of the entry, and updateCount
	// counts the updates of the prepares that the next checkpoint keeps.
	nextBase            rowVersion
	updateCount         int
	isChanged, isStored bool
}

type escrowUpdate struct {
	*escrow.Update
	row      *escrowRow
	owner    *Transaction
	sequence uint32
	// previous is the update of an earlier prepare of owner, which this one includes.
	previous *escrowUpdate
}

func (r *escrowRows) reset() {
	r.tree = btree.NewG(btreeDegree, func(a, b *escrowRow) bool { return bytes.Compare(a.key, b.key) < 0 })
	r.byKey, r.changed = map[string]*escrowRow{}, nil
	r.version4UpdateCount.Store(0)
}

func (r *escrowRows) markChanged(row *escrowRow) {
	if !row.isChanged {
		row.isChanged, r.changed = true, append(r.changed, row)
	}
}

func (r *escrowRows) getRemovalCount(key []byte) *atomic.Uint32 {
	return &r.removalCounts[encoding.HashPrefix(key)%uint64(len(r.removalCounts))]
}

func (r *escrowRow) findUpdateIndex(owner *Transaction) int {
	return slices.IndexFunc(r.updates, func(update *escrowUpdate) bool { return update.owner == owner })
}

func (t *Table) addEscrowRow(key []byte, base rowVersion) *escrowRow {
	base.value = bytes.Clone(base.value)
	row := &escrowRow{key: bytes.Clone(key), base: base, nextBase: base}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.escrow.tree.ReplaceOrInsert(row)
	t.escrow.byKey[string(key)] = row
	t.addPrefixLocked(key)
	return row
}

// dropRepeatedEscrowUpdates removes from request the updates that an earlier copy of it has added. owner is nil for a new transaction.
func (c *Command) dropRepeatedEscrowUpdates(request *storepb.PrepareRequest, owner *Transaction) {
	rows := &c.table.escrow
	request.EscrowUpdates = slices.DeleteFunc(request.EscrowUpdates, func(encoded *storepb.EscrowUpdate) bool {
		row := rows.byKey[string(encoded.Key)]
		if row == nil || owner == nil {
			return false
		}
		index := row.findUpdateIndex(owner)
		return index >= 0 && row.updates[index].sequence >= request.Sequence
	})
}

// needsEscrowLock reports whether request must lock key even if an earlier prepare holds it. A resolution in steps removes that one first.
func needsEscrowLock(request *storepb.PrepareRequest, key []byte) bool {
	_, hasUpdate := slices.BinarySearchFunc(request.EscrowUpdates, key, func(update *storepb.EscrowUpdate, key []byte) int { return bytes.Compare(update.Key, key) })
	return hasUpdate && request.LocksEscrowUpdates
}

// MayResolveInSteps is false while an update may rely on the lock of an earlier prepare, as at cluster version 4.
func (t *Table) MayResolveInSteps() bool { return t.escrow.version4UpdateCount.Load() == 0 }

// admitEscrowUpdates adds the rows of the updates of request.
func (c *Command) admitEscrowUpdates(request *storepb.PrepareRequest) error {
	rows := &c.table.escrow
	bases := make([]rowVersion, len(request.EscrowUpdates))
	for index, encoded := range request.EscrowUpdates {
		if !IsValidKey(encoded.Key) || index > 0 && bytes.Compare(request.EscrowUpdates[index-1].Key, encoded.Key) >= 0 {
			return errors.New("the keys of escrow_updates are invalid, or not in strictly ascending order")
		}
		if row := rows.byKey[string(encoded.Key)]; row != nil {
			bases[index] = row.base
		} else {
			bases[index].value, bases[index].timestamp = c.versions.ReadNewest(encoded.Key, encoded.SettledValue)
		}
		if update, err := escrow.Decode(encoded.Update); err != nil || !escrow.ParseRow(bases[index].value).HasFields(update) {
			return errors.New("an escrow update is malformed, or its row lacks one of its fields")
		}
	}
	for index, encoded := range request.EscrowUpdates {
		if encoded.SettledValue = nil; rows.byKey[string(encoded.Key)] == nil {
			rows.markChanged(c.table.addEscrowRow(encoded.Key, bases[index]))
		}
	}
	return nil
}

// newPrepare returns the prepare of an admitted or a stored request.
func (t *Table) newPrepare(request *storepb.PrepareRequest, logIndex uint64) (*prepare, error) {
	result := &prepare{request: request, logIndex: logIndex}
	for _, encoded := range request.EscrowUpdates {
		row := t.escrow.byKey[string(encoded.Key)]
		update, err := escrow.Decode(encoded.Update)
		if err != nil || row == nil {
			return result, errors.New("a stored escrow update is malformed, or has no row")
		}
		row.updateCount++
		result.escrowUpdates = append(result.escrowUpdates, &escrowUpdate{Update: update, row: row, sequence: request.Sequence})
	}
	return result, nil
}

func (t *Table) addEscrowUpdatesLocked(added *prepare, owner *Transaction) {
	t.escrow.countVersion4Updates(added, 1)
	for _, update := range added.escrowUpdates {
		row, index := update.row, -1
		if update.owner = owner; len(owner.prepares) > 1 {
			index = row.findUpdateIndex(owner)
		}
		if index < 0 {
			row.updates = append(row.updates, update)
		} else {
			update.previous, row.updates[index] = row.updates[index], update
		}
	}
}

func (r *escrowRows) countVersion4Updates(counted *prepare, sign int) {
	if count := len(counted.escrowUpdates); count > 0 && !counted.request.LocksEscrowUpdates {
		r.version4UpdateCount.Add(int32(sign * count))
	}
}

func (t *Table) removeEscrowUpdatesLocked(removed *prepare) {
	t.escrow.countVersion4Updates(removed, -1)
	for _, update := range removed.escrowUpdates {
		row := update.row
		index := row.findUpdateIndex(update.owner)
		link := &row.updates[index]
		for *link != update {
			link = &(*link).previous
		}
		if *link = update.previous; row.updates[index] == nil {
			row.updates = slices.Delete(row.updates, index, index+1)
		}
		if len(row.updates) == 0 {
			t.escrow.getRemovalCount(row.key).Add(1)
			t.escrow.tree.Delete(row)
			delete(t.escrow.byKey, string(row.key))
			t.removePrefixLocked(row.key)
		}
	}
}

func (c *Command) discardEscrowUpdates(removed *prepare) {
	for _, update := range removed.escrowUpdates {
		if update.row.updateCount--; update.row.updateCount == 0 {
			c.table.escrow.markChanged(update.row)
		}
	}
}

// storeEscrowRows adds the bases to a checkpoint. A restart could not read them from the versions without waiting for files.
func (c *Command) storeEscrowRows() {
	rows, space := &c.table.escrow, c.table.getSpace(spaceEscrowRows)
	for _, row := range rows.changed {
		if row.updateCount > 0 {
			c.batch.PutRecord(space, row.key, append(binary.BigEndian.AppendUint64(nil, row.nextBase.timestamp), row.nextBase.value...))
		} else if row.isStored {
			c.batch.DeleteRecord(space, row.key)
		}
		row.isChanged, row.isStored = false, row.updateCount > 0
	}
	rows.changed = truncate(rows.changed)
}

func (t *Table) loadEscrowRows(cursor *disk.Cursor) {
	cursor.ScanRecords(t.getSpace(spaceEscrowRows), nil, nil, func(key, record []byte) bool {
		t.addEscrowRow(key, rowVersion{record[8:], binary.BigEndian.Uint64(record)}).isStored = true
		return true
	})
}
