package intents

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// These bound the intents that one item examines in each source: the B-tree, a run or the disk.
const (
	maxOverlayKeys  = 1024
	maxOverlayBytes = 1 << 20
)

// VisibleWrite is an intent that a read sees.
type VisibleWrite struct {
	storepb.Write
	sequence uint32
	// ownUpdate stands for the value until ApplyOwnUpdates.
	ownUpdate *escrow.Update
}

// Viewer points to the read request that is being executed, and so to the group of its current item.
type Viewer struct {
	Header  *readwire.Header
	Request *readwire.RequestReader
}

// Overlay holds the intents that one item of a read request sees. They take precedence over committed versions.
type Overlay struct {
	Viewer
	// Start and End are the bounds of the item. If it has too many intents, IsClipped is set and
	// they cover only its first part in scan order.
	Start, End []byte
	IsClipped  bool
	// Writes has at most one visible write per key, in scan order.
	Writes []VisibleWrite
	// Code is the reason to refuse the item, or Complete.
	Code readwire.Code
	// Undecided are the transactions that need a status at the request's timestamp. Reset keeps them.
	Undecided []*Transaction
	// SkippedFields, which the caller sets, is a segment.FieldMask of the fields that may lack escrow updates.
	SkippedFields uint64
	// NeedsVersions reports that ApplyOwnUpdates must follow.
	NeedsVersions bool
	// MayOverlapSpilled reports that the last CollectFromMemory could not rule out spilled intents, visible or not.
	MayOverlapSpilled bool

	keyLimit      int
	isPoint       bool
	spilledOwners []*Transaction
	pointEnd      []byte
	pivots        pivots
	escrowPivots  [2]escrowRow
	escrowUpdates []orderedUpdate
}

// Reset makes the overlay an empty one of item.
func (o *Overlay) Reset(item *readwire.Item) {
	o.Start, o.End = item.Start, item.End
	o.IsClipped, o.NeedsVersions, o.Code = false, false, readwire.Complete
	o.Writes = truncate(o.Writes)
}

// AppendSuccessor appends the smallest key above key.
func AppendSuccessor(buffer, key []byte) []byte { return append(append(buffer, key...), 0) }

// CompareInScanOrder is negative if a scan meets a before b.
func (o *Overlay) CompareInScanOrder(a, b []byte) int {
	if o.Header.Reverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// continueOrClip reports whether a source may go on to key, which is its keyCount-th and follows
// byteCount bytes. Otherwise it excludes key, and everything after it in scan order, from the bounds.
func (o *Overlay) continueOrClip(key []byte, keyCount, byteCount int) bool {
	if keyCount <= o.keyLimit && byteCount <= maxOverlayBytes {
		return true
	}
	o.IsClipped = true
	if o.Header.Reverse {
		o.Start = AppendSuccessor(nil, key)
	} else {
		o.End = bytes.Clone(key)
	}
	return false
}

// CollectFromMemory fills the overlay from about keyLimit keys of each source. If it returns true,
// CollectFromDisk must follow.
func (o *Overlay) CollectFromMemory(table *Table, keyLimit int) (needsDisk bool) {
	o.keyLimit, o.isPoint = min(max(keyLimit, 1), maxOverlayKeys), o.End == nil
	if o.isPoint {
		o.pointEnd = AppendSuccessor(o.pointEnd[:0], o.Start)
		o.End = o.pointEnd
	}
	table.mutex.RLock()
	o.scanMemoryLocked(table)
	o.scanEscrowRowsLocked(table)
	o.spilledOwners = o.listSpilledOwnersLocked(table)
	table.mutex.RUnlock()
	o.sortWrites()
	return len(o.spilledOwners) > 0
}

func (o *Overlay) sortWrites() {
	// All writes of one key have one owner, and its latest counts.
	slices.SortFunc(o.Writes, func(a, b VisibleWrite) int {
		return cmp.Or(o.CompareInScanOrder(a.Key, b.Key), cmp.Compare(b.sequence, a.sequence))
	})
	o.Writes = slices.CompactFunc(o.Writes, func(a, b VisibleWrite) bool { return bytes.Equal(a.Key, b.Key) })
	if o.IsClipped {
		o.Writes = slices.DeleteFunc(o.Writes, func(write VisibleWrite) bool {
			return bytes.Compare(write.Key, o.Start) < 0 || bytes.Compare(write.Key, o.End) >= 0
		})
	}
}

// mayBeVisible is false if the request certainly sees no intent of owner.
func (o *Overlay) mayBeVisible(owner *Transaction) bool {
	return owner.Record.Id == o.Header.TransactionID || o.getVisibility(owner) != invisible
}

func (o *Overlay) scanMemoryLocked(table *Table) {
	keyCount := 0
	visit := func(newest intent) bool {
		keyCount++
		if !o.continueOrClip(newest.Key, keyCount, 0) {
			return false
		}
		for found := &newest; found != nil; found = found.previous {
			if !found.Kind.IsLock() && o.isVisible(found.owner, found.sequence) {
				o.Writes = append(o.Writes, VisibleWrite{Write: found.Write, sequence: found.sequence})
				break
			}
		}
		return true
	}
	table.writes.scan(&o.pivots, o.Start, o.End, o.Header.Reverse, visit)
	startHead, endHead := getKeyHead(o.Start), getKeyHead(o.End)
	for _, run := range table.runs {
		keyCount = 0
		if run.mayOverlap(startHead, endHead) && o.mayBeVisible(run.owner) {
			run.scan(o.Start, o.End, o.Header.Reverse, visit)
		}
	}
}

// listSpilledOwnersLocked returns the transactions whose spilled intents the item may see.
func (o *Overlay) listSpilledOwnersLocked(table *Table) []*Transaction {
	o.MayOverlapSpilled = table.HasSpilled() && table.spilledKeys.mayOverlap(o.Start, o.End, o.isPoint)
	if !o.MayOverlapSpilled {
		return nil
	}
	owners := table.listSpilledOwnersLocked(encoding.GetIndexID(o.Start))
	return slices.DeleteFunc(owners, func(owner *Transaction) bool {
		// The intents below ResolveKey are published as versions.
		return bytes.Compare(o.End, owner.spilled.ResolveKey) <= 0 || !o.mayBeVisible(owner)
	})
}

// CollectFromDisk adds the spilled intents. versions is the space of the group's committed versions. The view of
// cursor must predate CollectFromMemory, so that it also predates the resolution of the spilled intents.
func (o *Overlay) CollectFromDisk(table *Table, cursor *disk.Cursor, versions disk.Space) {
	defer o.sortWrites()
	owners, space := o.spilledOwners, table.getSpace(spaceSpilledIntents)
	// Resolved intents leave tombstones that a scan skips without counting. Each has become a
	// version, so a bound on the versions also bounds that work.
	keyCount, byteCount := 0, 0
	if !o.isPoint {
		cursor.Scan(versions, o.Start, o.End, disk.MaxTimestamp, o.Header.Reverse, func(version disk.Version) bool {
			keyCount, byteCount = keyCount+1, byteCount+len(version.Value)
			return o.continueOrClip(version.Key, keyCount, byteCount-len(version.Value))
		})
		keyCount, byteCount = 0, 0
	}
	// addWrite returns false for an intent of the reader's own that is too new.
	addWrite := func(version disk.Version) bool {
		ownerID, write := decodeSpilledIntent(version)
		index := slices.IndexFunc(owners, func(owner *Transaction) bool { return owner.Record.Id == ownerID })
		if index < 0 || write.Kind.IsLock() {
			return true
		}
		if !o.isVisible(owners[index], uint32(version.Timestamp)) {
			return ownerID != o.Header.TransactionID
		}
		write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
		o.Writes = append(o.Writes, VisibleWrite{Write: write, sequence: uint32(version.Timestamp)})
		byteCount += len(write.Key) + len(write.Value)
		return true
	}
	var revisitedKeys [][]byte
	cursor.ScanBounded(space, o.Start, o.End, disk.MaxTimestamp, o.Header.Reverse, func(version disk.Version) bool {
		keyCount++
		if !o.continueOrClip(version.Key, keyCount, byteCount) {
			return false
		}
		if !addWrite(version) {
			revisitedKeys = append(revisitedKeys, bytes.Clone(version.Key))
			byteCount += len(version.Value)
		}
		return !o.isPoint
	})
	for _, key := range revisitedKeys {
		if version := cursor.GetBoundedVersion(space, key, uint64(o.Header.Sequence)); version.Value != nil {
			addWrite(version)
		}
	}
	if cursor.Err() != nil {
		o.Code = readwire.Unavailable
	}
}

func (o *Overlay) getVisibility(owner *Transaction) visibility {
	if owner.firstIndex > o.Request.Group.RequiredIndex {
		return invisible
	}
	if known := owner.getVisibility(o.Header.Timestamp); known != visibilityUnknown {
		return known
	}
	if timestamp := o.Request.FindCommitTimestamp(owner.lastIndex.Load()); timestamp != 0 {
		owner.SetStatus(Status{CommitTimestamp: timestamp})
	}
	return owner.getVisibility(o.Header.Timestamp)
}

// isVisible reports whether the request sees an intent (I4, I6). If that is unknown, it sets a refusal.
func (o *Overlay) isVisible(owner *Transaction, sequence uint32) bool {
	if owner.Record.Id == o.Header.TransactionID {
		return sequence <= o.Header.Sequence
	}
	switch o.getVisibility(owner) {
	case visible:
		return true
	case visibilityLost:
		o.Code = readwire.SnapshotTooOld
	case visibilityUnknown:
		o.Code = readwire.Unavailable
		if !slices.Contains(o.Undecided, owner) {
			o.Undecided = append(o.Undecided, owner)
		}
	}
	return false
}
