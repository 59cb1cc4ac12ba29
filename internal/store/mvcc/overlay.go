package mvcc

import (
	"bytes"
	"slices"

	"ordex/internal/encoding"
	"ordex/internal/store/disk"
	"ordex/internal/store/readwire"
	"ordex/internal/store/storepb"
)

// The intents that one item examines in memory, and on disk, are bounded by these.
const (
	maxOverlayKeys  = 1024
	maxOverlayBytes = 1 << 20
)

// overlay holds the intents that one item sees. They take precedence over committed versions.
type overlay struct {
	// start and end are the bounds of the item. If it has too many intents, isClipped is set and
	// they cover only its first part in scan order.
	start, end []byte
	isClipped  bool
	// writes has at most one visible write per key, in scan order.
	writes []storepb.Write
	// code is the reason to refuse the item, or Complete.
	code readwire.Code

	pointEnd []byte
	pivots   pivots
}

func (o *overlay) reset(item *readwire.Item) {
	clear(o.writes)
	o.start, o.end, o.isClipped, o.writes, o.code = item.Start, item.End, false, o.writes[:0], readwire.Complete
}

// clip excludes key, and everything after it in scan order, from the bounds.
func (o *overlay) clip(key []byte, reverse bool) {
	if o.isClipped = true; reverse {
		o.start = appendSuccessor(nil, key)
	} else {
		o.end = bytes.Clone(key)
	}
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

func (r *Reader) getOverlayKeyLimit() int { return min(max(r.budget.keyCount, 1), maxOverlayKeys) }

// collectIntents fills the overlay of the current item, and returns Complete or a refusal.
func (r *Reader) collectIntents(group *Group) readwire.Code {
	o, table := &r.overlay, &group.intents
	if o.reset(&r.item); o.end == nil {
		o.pointEnd = appendSuccessor(o.pointEnd[:0], o.start)
		o.end = o.pointEnd
	}
	table.mutex.RLock()
	if table.tree.Len() > 0 {
		r.collectFromMemory(table)
	}
	spilledOwners := r.listSpilledOwners(table)
	table.mutex.RUnlock()
	if len(spilledOwners) > 0 {
		r.useDisk(group)
		r.collectFromDisk(group, spilledOwners)
	}
	return o.code
}

func (r *Reader) collectFromMemory(table *intentTable) {
	o, keyCount := &r.overlay, 0
	table.scanLocked(&o.pivots, o.start, o.end, r.Header.Reverse, func(found *intent) bool {
		if keyCount++; keyCount > r.getOverlayKeyLimit() {
			o.clip(found.Key, r.Header.Reverse)
			return false
		}
		for ; found != nil; found = found.previous {
			if found.Kind != storepb.Lock && r.isVisible(found.owner, found.sequence) {
				o.writes = append(o.writes, found.Write)
				break
			}
		}
		return true
	})
}

// listSpilledOwners returns the transactions whose spilled intents the current item may see.
func (r *Reader) listSpilledOwners(table *intentTable) []*Transaction {
	if table.spilledCount.Load() == 0 {
		return nil
	}
	var owners []*Transaction
	indexID := encoding.GetIndexID(r.item.Start)
	for id, owner := range table.transactions {
		if slices.Contains(owner.spilled.GetIndexIds(), indexID) &&
			(id == r.Header.TransactionID || r.getVisibility(owner) != invisible) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (r *Reader) collectFromDisk(group *Group, owners []*Transaction) {
	o, space := &r.overlay, group.getSpace(spaceSpilledIntents)
	var writes []storepb.Write
	keyCount, byteCount := 0, 0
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
		writes = append(writes, storepb.Write{Kind: write.Kind, Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)})
		byteCount += len(write.Key) + len(write.Value)
		return true
	}
	var revisitedKeys [][]byte
	r.cursor.Scan(space, o.start, o.end, disk.MaxTimestamp, r.Header.Reverse, func(version disk.Version) bool {
		if keyCount++; keyCount > r.getOverlayKeyLimit() || byteCount > maxOverlayBytes {
			o.clip(version.Key, r.Header.Reverse)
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

	// The stable sort keeps a spilled write before the older one in memory, which is then dropped.
	writes = append(writes, o.writes...)
	slices.SortStableFunc(writes, func(a, b storepb.Write) int { return r.compareInScanOrder(a.Key, b.Key) })
	writes = slices.CompactFunc(writes, func(a, b storepb.Write) bool { return bytes.Equal(a.Key, b.Key) })
	o.writes = slices.DeleteFunc(writes, func(write storepb.Write) bool {
		return bytes.Compare(write.Key, o.start) < 0 || bytes.Compare(write.Key, o.end) >= 0
	})
}

func (r *Reader) getVisibility(owner *Transaction) visibility {
	if owner.firstIndex > r.request.Group.RequiredIndex {
		return invisible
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
