package intents

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// ListTransactions returns the transactions that have intents.
func (t *Table) ListTransactions() []*Transaction {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.transactions))
}

// AppendUndecided appends the transactions that may need a status at timestamp, up to a length of limit.
func (t *Table) AppendUndecided(transactions []*Transaction, timestamp uint64, limit int) []*Transaction {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, transaction := range t.transactions {
		if len(transactions) < limit && !transaction.IsStatusKnown(timestamp) {
			transactions = append(transactions, transaction)
		}
	}
	return transactions
}

// scanMemory visits, in no order, all locks and at least the newest write in memory on each key in span.
func (t *Table) scanMemory(span *storepb.Span, visit func(intent) bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.writes.scan(&pivots{}, span.Start, span.End, false, visit)
	t.locks.scan(&pivots{}, span.Start, span.End, false, func(newest intent) bool {
		for found := &newest; found != nil; found = found.previous {
			visit(*found)
		}
		return true
	})
	for _, run := range t.runs {
		run.scan(span.Start, span.End, false, visit)
	}
}

// ListValuesInMemory returns one write for each key in span to which an intent in memory gives a value, in key order.
func (t *Table) ListValuesInMemory(span *storepb.Span) (writes []storepb.Write) {
	t.scanMemory(span, func(found intent) bool {
		if found.Kind.HasValue() {
			writes = append(writes, found.Write)
		}
		return true
	})
	slices.SortFunc(writes, func(a, b storepb.Write) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(writes, func(a, b storepb.Write) bool { return bytes.Equal(a.Key, b.Key) })
}

// ScanSpilledValues visits the keys in span whose newest spilled intent has a value, until visit returns false.
func (t *Table) ScanSpilledValues(cursor *disk.Cursor, span *storepb.Span, visit func(key []byte, valueBytes int) bool) {
	cursor.ScanBounded(t.getSpace(spaceSpilledIntents), span.Start, span.End, disk.MaxTimestamp, false, func(version disk.Version) bool {
		_, write := decodeSpilledIntent(version)
		return !write.Kind.HasValue() || visit(write.Key, len(write.Value))
	})
}

// FindOwners returns the transactions that have intents in spans, by ID. It examines a bounded number of
// spilled intents, so it may omit owners, but not all of them.
func (t *Table) FindOwners(spans []*storepb.Span, cursor *disk.Cursor, limits *Limits) []*Transaction {
	owners := map[uint64]*Transaction{}
	if t.HasSpilled() {
		t.findSpilledOwners(owners, spaceSpilledIntents, spans, cursor, limits.CommandKeys)
		t.findSpilledOwners(owners, spaceSpilledLocks, spans, cursor, limits.CommandKeys)
	}
	for _, span := range spans {
		t.scanMemory(span, func(found intent) bool {
			owners[found.owner.Record.Id] = found.owner
			return true
		})
	}
	return slices.SortedFunc(maps.Values(owners), func(a, b *Transaction) int { return cmp.Compare(a.Record.Id, b.Record.Id) })
}

func (t *Table) findSpilledOwners(owners map[uint64]*Transaction, kind byte, spans []*storepb.Span, cursor *disk.Cursor, keyLimit int) {
	for _, span := range spans {
		cursor.ScanVersions(t.getSpace(kind), span.Start, span.End, func(version disk.Version) bool {
			id, _ := decodeSpilledIntent(version)
			t.mutex.RLock()
			defer t.mutex.RUnlock()
			if owner := t.transactions[id]; owner != nil {
				owners[id] = owner
			}
			keyLimit--
			return keyLimit > 0
		})
	}
}

// PendingWrites describes where and when a transaction can still write versions.
type PendingWrites struct {
	// Snapshot is below their timestamp.
	Snapshot uint64
	// resolving is the record of a resolution in key order, which admits no further intents, or nil.
	resolving *storepb.SpilledTransaction
}

// IsBounded reports whether MayOverlap can be false.
func (p PendingWrites) IsBounded() bool { return p.resolving != nil }

// MayOverlap is false only if the transaction will write no version in [start, end). A nil end is no bound.
func (p PendingWrites) MayOverlap(start, end []byte) bool {
	if !p.IsBounded() {
		return true
	}
	isBelowEnd := func(key []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }
	return isBelowEnd(p.resolving.ResolveKey) && slices.ContainsFunc(p.resolving.IndexIds, func(indexID uint32) bool {
		indexStart := encoding.AppendIndexID(nil, indexID)
		return isBelowEnd(indexStart) && (bytes.Compare(start, indexStart) < 0 || bytes.HasPrefix(start, indexStart))
	})
}

// ListPendingWrites has an element for each transaction with intents.
func (t *Table) ListPendingWrites() (pending []PendingWrites) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, owner := range t.transactions {
		writes := PendingWrites{Snapshot: owner.Record.Snapshot}
		if len(owner.prepares) == 0 && len(owner.spilled.GetResolveKey()) > 0 {
			writes.resolving = owner.spilled
		}
		pending = append(pending, writes)
	}
	return pending
}
