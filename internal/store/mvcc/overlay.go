package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// These bound the intents that one item examines in each source: the B-tree, a run or the disk.
const (
	maxOverlayKeys  = 1024
	maxOverlayBytes = 1 << 20
)

type visibleWrite struct {
	storepb.Write
	sequence uint32
}

// overlay holds the intents that one item sees. They take precedence over committed versions.
type overlay struct {
	// start and end are the bounds of the item. If it has too many intents, isClipped is set and
	// they cover only its first part in scan order.
	start, end []byte
	isClipped  bool
	// writes has at most one visible write per key, in scan order.
	writes []visibleWrite
	// code is the reason to refuse the item, or Complete.
	code readwire.Code

	pointEnd []byte
	pivots   pivots
}

func (o *overlay) reset(item *readwire.Item) {
	clear(o.writes)
	o.start, o.end, o.isClipped, o.writes, o.code = item.Start, item.End, false, o.writes[:0], readwire.Complete
}

// appendSuccessor appends the smallest key above key.
func appendSuccessor(buffer, key []byte) []byte { return append(append(buffer, key...), 0) }

// compareInScanOrder is negative if a scan meets a before b.
func (r *Reader) compareInScanOrder(a, b []byte) int {
	if r.Header.Reverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// continueOrClip reports whether a source may go on to key, which is its keyCount-th and follows
// byteCount bytes. Otherwise it excludes key, and everything after it in scan order, from the bounds.
func (r *Reader) continueOrClip(key []byte, keyCount, byteCount int) bool {
	if keyCount <= min(max(r.budget.keyCount, 1), maxOverlayKeys) && byteCount <= maxOverlayBytes {
		return true
	}
	if r.overlay.isClipped = true; r.Header.Reverse {
		r.overlay.start = appendSuccessor(nil, key)
	} else {
		r.overlay.end = bytes.Clone(key)
	}
	return false
}

// collectIntents fills the overlay of the current item, and returns Complete or a refusal.
func (r *Reader) collectIntents(group *Group) readwire.Code {
	o, table := &r.overlay, &group.intents
	if o.reset(&r.item); o.end == nil {
		o.pointEnd = appendSuccessor(o.pointEnd[:0], o.start)
		o.end = o.pointEnd
	}
	if table.spilledCount.Load() > 0 {
		// A view that predates the intents in memory also predates the resolution of spilled ones.
		r.refreshCursor(group)
	}
	table.mutex.RLock()
	r.collectFromMemory(table)
	spilledOwners := r.listSpilledOwners(table)
	table.mutex.RUnlock()
	if len(spilledOwners) > 0 {
		r.useDisk(group)
		r.collectFromDisk(group, spilledOwners)
	}
	// All intents on one key have one owner, and its latest write counts.
	slices.SortFunc(o.writes, func(a, b visibleWrite) int {
		return cmp.Or(r.compareInScanOrder(a.Key, b.Key), cmp.Compare(b.sequence, a.sequence))
	})
	o.writes = slices.CompactFunc(o.writes, func(a, b visibleWrite) bool { return bytes.Equal(a.Key, b.Key) })
	if o.isClipped {
		o.writes = slices.DeleteFunc(o.writes, func(write visibleWrite) bool {
			return bytes.Compare(write.Key, o.start) < 0 || bytes.Compare(write.Key, o.end) >= 0
		})
	}
	return o.code
}

// mayBeVisible is false if the request certainly sees no intent of owner.
func (r *Reader) mayBeVisible(owner *Transaction) bool {
	return owner.Record.Id == r.Header.TransactionID || r.getVisibility(owner) != invisible
}

func (r *Reader) collectFromMemory(table *intentTable) {
	o, keyCount := &r.overlay, 0
	visit := func(newest intent) bool {
		if keyCount++; !r.continueOrClip(newest.Key, keyCount, 0) {
			return false
		}
		for found := &newest; found != nil; found = found.previous {
			if found.Kind != storepb.Lock && r.isVisible(found.owner, found.sequence) {
				o.writes = append(o.writes, visibleWrite{found.Write, found.sequence})
				break
			}
		}
		return true
	}
	table.scanTreeLocked(&o.pivots, o.start, o.end, r.Header.Reverse, visit)
	for _, run := range table.runs {
		if keyCount = 0; r.mayBeVisible(run.owner) {
			run.scan(o.start, o.end, r.Header.Reverse, visit)
		}
	}
}

// listSpilledOwners returns the transactions whose spilled intents the current item may see.
func (r *Reader) listSpilledOwners(table *intentTable) []*Transaction {
	if table.spilledCount.Load() == 0 {
		return nil
	}
	var owners []*Transaction
	indexID := encoding.GetIndexID(r.item.Start)
	for _, owner := range table.transactions {
		if slices.Contains(owner.spilled.GetIndexIds(), indexID) && r.mayBeVisible(owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (r *Reader) collectFromDisk(group *Group, owners []*Transaction) {
	o, space := &r.overlay, group.getSpace(spaceSpilledIntents)
	// Resolved intents leave tombstones that a scan skips without counting. Each has become a
	// version, so a bound on the versions also bounds that work.
	keyCount, byteCount := 0, 0
	if r.item.End != nil {
		r.cursor.Scan(group.getSpace(spaceVersions), o.start, o.end, disk.MaxTimestamp, r.Header.Reverse, func(version disk.Version) bool {
			keyCount, byteCount = keyCount+1, byteCount+len(version.Value)
			return r.continueOrClip(version.Key, keyCount, byteCount-len(version.Value))
		})
		keyCount, byteCount = 0, 0
	}
	// addWrite returns false for an intent of the reader's own that is too new.
	addWrite := func(version disk.Version) bool {
		ownerID, write := decodeSpilledIntent(version)
		index := slices.IndexFunc(owners, func(owner *Transaction) bool { return owner.Record.Id == ownerID })
		if index < 0 || write.Kind == storepb.Lock {
			return true
		}
		if !r.isVisible(owners[index], uint32(version.Timestamp)) {
			return ownerID != r.Header.TransactionID
		}
		write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
		o.writes = append(o.writes, visibleWrite{write, uint32(version.Timestamp)})
		byteCount += len(write.Key) + len(write.Value)
		return true
	}
	var revisitedKeys [][]byte
	r.cursor.Scan(space, o.start, o.end, disk.MaxTimestamp, r.Header.Reverse, func(version disk.Version) bool {
		if keyCount++; !r.continueOrClip(version.Key, keyCount, byteCount) {
			return false
		}
		if !addWrite(version) {
			revisitedKeys = append(revisitedKeys, bytes.Clone(version.Key))
			byteCount += len(version.Value)
		}
		return true
	})
	for _, key := range revisitedKeys {
		if version := r.cursor.GetVersion(space, key, uint64(r.Header.Sequence)); version.Value != nil {
			addWrite(version)
		}
	}
	if r.cursor.Err() != nil {
		o.code = readwire.Unavailable
	}
}

func (r *Reader) getVisibility(owner *Transaction) visibility {
	if owner.firstIndex > r.request.Group.RequiredIndex {
		return invisible
	}
	if known := owner.getVisibility(r.Header.Timestamp); known != visibilityUnknown {
		return known
	}
	if timestamp := r.request.FindCommitTimestamp(owner.lastIndex.Load()); timestamp != 0 {
		owner.SetStatus(Status{CommitTimestamp: timestamp})
	}
	return owner.getVisibility(r.Header.Timestamp)
}

// isVisible reports whether the request sees an intent (I4, I6). If that is unknown, it sets a refusal.
func (r *Reader) isVisible(owner *Transaction, sequence uint32) bool {
	if owner.Record.Id == r.Header.TransactionID {
		return sequence <= r.Header.Sequence
	}
	switch r.getVisibility(owner) {
	case visible:
		return true
	case visibilityLost:
		r.overlay.code = readwire.SnapshotTooOld
	case visibilityUnknown:
		r.overlay.code = readwire.Unavailable
		if !slices.Contains(r.Obstacles.Undecided, owner) {
			r.Obstacles.Undecided = append(r.Obstacles.Undecided, owner)
		}
	}
	return false
}
