package storepb

import (
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// MethodReadChanges goes to any replica: ReadChangesRequest; ReadChangesReply.
const MethodReadChanges transport.Method = 236

// Change is one committed write.
type Change struct {
	Key, Value []byte
	// WasLive reports whether the key existed before the commit. It is valid only in the commit's first change of the key.
	WasLive, IsLive bool
	// HasInsert reports that the key got a new entry, and not merely a new value.
	HasInsert bool
}

// IsOldRow reports whether the write only tells the change log the former values of a row. It deletes a key that
// never exists, from encoding.AppendOldRowSuffix, so its intent affects no reader. It becomes no version.
func (w Write) IsOldRow() bool {
	return w.Kind == Delete && len(w.Value) > 0 && encoding.HasOldRowSuffix(w.Key)
}

// IsOldRow is Write.IsOldRow.
func (c Change) IsOldRow() bool {
	return !c.IsLive && len(c.Value) > 0 && encoding.HasOldRowSuffix(c.Key)
}

// The bits of the first byte of a packed change.
const (
	wasLiveFlag = 1 << iota
	isLiveFlag
	hasInsertFlag
)

// AppendChange packs a committed write.
func AppendChange(changes []byte, write Write) []byte {
	start, flags := len(changes), byte(0)
	if write.Kind.HasValue() {
		flags = isLiveFlag
	}
	changes = varint.AppendBytes(varint.AppendBytes(append(changes, flags), write.Key), write.Value)
	SetFirstKind(changes[start:], write.Kind)
	return changes
}

// SetFirstKind sets WasLive of a packed change that stands for several writes, of which the first had kind.
func SetFirstKind(change []byte, kind WriteKind) {
	change[0] |= wasLiveFlag
	if kind == Insert || kind == PutNew || kind == Reinsert {
		change[0] |= hasInsertFlag
	}
	if kind == Insert || kind == PutNew {
		change[0] &^= wasLiveFlag
	}
}

// ChangeRecord has some changes of one commit in one group. The changes of one key are in the order of their writes.
type ChangeRecord struct {
	Timestamp uint64
	// Changes is built with AppendChange.
	Changes []byte
}

// VisitChanges passes views of the changes to visit.
func (r ChangeRecord) VisitChanges(visit func(Change)) error {
	input := varint.NewReader(r.Changes)
	for input.Len() > 0 {
		flags := input.ReadFixed8()
		change := Change{Key: input.ReadBytes(), Value: input.ReadBytes(), WasLive: flags&wasLiveFlag != 0, IsLive: flags&isLiveFlag != 0, HasInsert: flags&hasInsertFlag != 0}
		if input.Err() != nil {
			break
		}
		visit(change)
	}
	return input.Err()
}

// AppendChangeRecord packs a record.
func AppendChangeRecord(records []byte, record ChangeRecord) []byte {
	return varint.AppendBytes(varint.Append(records, record.Timestamp), record.Changes)
}

// NextChangeRecord returns a view of the first of the packed records, and the others.
func NextChangeRecord(records []byte) (record ChangeRecord, rest []byte, err error) {
	input := varint.NewReader(records)
	record = ChangeRecord{Timestamp: input.ReadUint64(), Changes: input.ReadBytes()}
	return record, input.GetRest(), input.Err()
}
