package mutation

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Event is one change of a published table, as logical replication sends it. The stores treat it as an old row of Key: it
// reaches the change log, and becomes no version. Events need cluster version 5.
type Event struct {
	// Number is from NewEventNumber.
	Number uint64
	Kind   EventKind
	// DefinitionIndex identifies the table's definition within the transaction.
	DefinitionIndex uint64
	// Key is in the table's primary index.
	Key, Value []byte
}

// EventKind is stored in the change log.
type EventKind uint8

const (
	// EventInsert and EventUpdate have the new primary entry.
	EventInsert EventKind = iota + 1
	EventUpdate
	// EventEscrowUpdate is an EventUpdate that may lack the escrow updates of transactions that commit earlier. The transaction's
	// total escrow.Update of the row, in the form for escrow.Row.Rebase and with its length, precedes the entry.
	EventEscrowUpdate
	// EventDelete has the former key, and a value only if the key does not hold the replica identity.
	EventDelete
	// EventOldRow is like EventDelete. It precedes an EventUpdate that changes the replica identity.
	EventOldRow
	// EventTruncate has the options of pgoutput's message. The tables of one statement share a number.
	EventTruncate
	// EventDefinition has a catalog.PublishedDefinition. A transaction without schema changes omits these.
	EventDefinition
	// EventEscrowResult has the entry after the EventEscrowUpdates of its key. It precedes an ordinary write, which hides their result from the commit.
	EventEscrowResult
)

// The options of an EventTruncate.
const (
	TruncateCascade = 1 << iota
	TruncateRestartIdentity
)

// minEventNumber is above the number of every other old row.
const minEventNumber = 1 << 63

var (
	// Concurrent escrow updates of a row must not share the key of an event, so each gateway has its own range of numbers.
	firstEventNumber = minEventNumber + rand.Uint64N(1<<62)
	eventCount       atomic.Uint64
)

// NewEventNumber returns a number above those of the transaction's earlier events.
func NewEventNumber() uint64 { return firstEventNumber + eventCount.Add(1) }

// ParseEvent returns a view of the event that change holds, if it holds one.
func ParseEvent(change storepb.Change) (_ Event, isEvent bool) {
	if !change.IsOldRow() {
		return Event{}, false
	}
	input := varint.NewReader(change.Value)
	event := Event{Number: binary.BigEndian.Uint64(change.Key[len(change.Key)-8:]), Kind: EventKind(input.ReadFixed8()), DefinitionIndex: input.ReadUint64()}
	event.Key, event.Value = change.Key[:len(change.Key)-encoding.OldRowSuffixLength], input.GetRest()
	return event, event.Number >= minEventNumber
}

// EventSource is the table of a statement as the origin of events. The zero value writes none.
type EventSource struct {
	IsPublished     bool
	DefinitionIndex uint64
	// Escrow is nil unless the transaction has written a published table.
	Escrow EscrowSource
	// Summaries is nil unless the transaction cannot write events.
	Summaries    *Summaries
	SummaryIndex int
}

// EscrowSource has the escrow updates of a transaction. *kv.Transaction implements it.
type EscrowSource interface {
	FindEscrowUpdate(key []byte) (total []byte, isCurrent bool)
}

// WriteTableEvent writes an event that concerns no row of table. It ignores event.Key.
func (w *Writer) WriteTableEvent(table *catalog.Table, event Event) {
	w.key, _ = table.GetPrimaryIndex().Layout.AppendKey(w.key[:0], make([]types.Datum, len(table.Columns)))
	w.beginEvent(event)
	w.Sink.WriteOldRow(w.key, append(w.value, event.Value...))
}

// beginEvent extends w.key, which is a primary key, and sets w.value to what precedes the event's value.
func (w *Writer) beginEvent(event Event) {
	w.key, w.value = encoding.AppendOldRowSuffix(w.key, event.Number), varint.Append(append(w.value[:0], byte(event.Kind)), event.DefinitionIndex)
}

// recordChange follows the index entries of a changed row. oldRow is nil for an insert, and newRow for a deletion.
func (w *Writer) recordChange(table *catalog.Table, oldRow, newRow []types.Datum) {
	if w.Events.Summaries != nil {
		w.summarizeChange(table, oldRow, newRow)
	}
	var total []byte
	isEscrowUpdate := false
	if w.Events.Escrow != nil && oldRow != nil {
		w.key, _ = table.GetPrimaryIndex().Layout.AppendKey(w.key[:0], oldRow)
		if total, isEscrowUpdate = w.Events.Escrow.FindEscrowUpdate(w.key); total != nil && !isEscrowUpdate {
			w.writeRowEvent(EventEscrowResult, table, oldRow, oldRow)
		}
	}
	switch {
	case !w.Events.IsPublished:
		if oldRow != nil {
			w.recordOldRow(table, oldRow, newRow)
		}
	case oldRow == nil:
		w.writeRowEvent(EventInsert, table, newRow, newRow)
	case newRow == nil:
		w.writeRowEvent(EventDelete, table, oldRow, copyOldRow(table, oldRow))
	case isEscrowUpdate:
		w.beginEvent(Event{Number: NewEventNumber(), Kind: EventEscrowUpdate, DefinitionIndex: w.Events.DefinitionIndex})
		w.Sink.WriteOldRow(w.key, table.GetPrimaryIndex().Layout.AppendValue(varint.AppendBytes(w.value, total), newRow))
	default:
		if isAnyChanged(table.ListReplicaIdentity(), oldRow, newRow) {
			w.writeRowEvent(EventOldRow, table, oldRow, copyOldRow(table, oldRow))
		}
		w.writeRowEvent(EventUpdate, table, newRow, newRow)
	}
}

// writeRowEvent writes no value if valueRow is nil.
func (w *Writer) writeRowEvent(kind EventKind, table *catalog.Table, keyRow, valueRow []types.Datum) {
	layout := table.GetPrimaryIndex().Layout
	w.key, _ = layout.AppendKey(w.key[:0], keyRow)
	w.beginEvent(Event{Number: NewEventNumber(), Kind: kind, DefinitionIndex: w.Events.DefinitionIndex})
	if valueRow != nil {
		w.value = layout.AppendValue(w.value, valueRow)
	}
	w.Sink.WriteOldRow(w.key, w.value)
}

func isAnyChanged(positions []int, oldRow, newRow []types.Datum) bool {
	return slices.ContainsFunc(positions, func(position int) bool { return !oldRow[position].IsIdentical(newRow[position]) })
}
