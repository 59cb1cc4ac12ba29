package mutation

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/usage"
)

// The size limits of an index entry's key and value.
const (
	MaxKeyBytes = encoding.MaxKeyBytes
	MaxRowBytes = encoding.MaxValueBytes
	// MaxDumpedRowBytes is the limit of a row in a dump. ADD COLUMN reads no row, so it can take one above MaxRowBytes.
	MaxDumpedRowBytes = 8 * MaxRowBytes
)

// Sink receives writes and copies their bytes. *kv.Transaction implements it.
type Sink interface {
	Put(key, value []byte)
	WriteUnlocked(kind storepb.WriteKind, key, value []byte)
	WriteOldRow(key, value []byte)
	Insert(key, value []byte)
	Delete(key []byte)
	Lock(key []byte, mode storepb.LockMode)
	LockWithoutWaiting(key []byte, mode storepb.LockMode)
	CheckNotDeleted(key []byte)
	RestartsOnConflict() bool
}

// RowObserver learns of each changed row. oldRow is nil for an insert, and newRow for a deletion.
type RowObserver interface {
	ObserveRow(oldRow, newRow []types.Datum)
	// AcceptsUpdate precedes the update of a row by a statement, and reports false to leave the row as it is.
	AcceptsUpdate(oldRow, newRow []types.Datum) bool
}

// Host is the statement for which a Writer works.
type Host interface {
	expr.Interrupter
	// ReserveWrites pays for the entries that the Sink has buffered, and for pendingBytes that the Writer is about to allocate.
	ReserveWrites(pendingBytes int) error
}

// maxUnreservedBytes is the size of one row's entries from which each further one is reserved at once.
const maxUnreservedBytes = 8 << 20

// Writer encodes index entries into Sink. It checks no constraint other than the size limits.
type Writer struct {
	Sink Sink
	// Observer may be nil.
	Observer RowObserver
	Events   EventSource
	// LoadsDump replaces MaxRowBytes by MaxDumpedRowBytes.
	LoadsDump bool
	// host may be nil.
	host Host
	// writtenBytes is the size of the entries since the last TakeWrittenBytes.
	writtenBytes                 int
	key, value, oldKey, oldValue []byte
	computer, oldComputer        encoding.Computer
	terms, oldTerms              encoding.TermList
}

// SetHost makes the expressions of indexes cancelable. An interrupted one may leave out a write without an error, so the
// caller must ask host.CheckInterrupt before it keeps the writes.
func (w *Writer) SetHost(host Host) {
	w.host, w.computer.Interrupter, w.oldComputer.Interrupter = host, host, host
}

func (w *Writer) reserveLargeRow() error {
	if w.writtenBytes < maxUnreservedBytes || w.host == nil {
		return nil
	}
	return w.host.ReserveWrites(0)
}

// TakeWrittenBytes returns the size of the entries that were written or deleted since the last call.
func (w *Writer) TakeWrittenBytes() (byteCount int) {
	byteCount, w.writtenBytes = w.writtenBytes, 0
	return byteCount
}

// InsertRow writes the entries of a new row.
func (w *Writer) InsertRow(table *catalog.Table, row []types.Datum) error {
	usage.Add(table.GetPrimaryIndex().ID, usage.InsertedRows, 1)
	w.observeRow(nil, row)
	for _, index := range table.Indexes {
		if err := w.InsertEntry(index, row); err != nil {
			return err
		}
	}
	w.recordChange(table, nil, row)
	return nil
}

// InsertEntry writes the entries of row in one index.
func (w *Writer) InsertEntry(index *catalog.Index, row []types.Datum) error {
	if index.IsInverted {
		return w.replaceTerms(index, nil, row)
	}
	row, err := w.computer.Apply(index.Layout, row)
	if row == nil {
		return err
	}
	isUnique, err := w.encodeEntry(index, row)
	if err == nil {
		w.writeNewEntry(isUnique)
		err = w.reserveLargeRow()
	}
	return err
}

// UpdateRow replaces the entries that differ between oldRow and newRow. It always writes the primary
// entry, so that two updates of a row conflict. A change of a key that a foreign key can reference also conflicts with KEY SHARE.
func (w *Writer) UpdateRow(table *catalog.Table, oldRow, newRow []types.Datum) error {
	usage.Add(table.GetPrimaryIndex().ID, usage.UpdatedRows, 1)
	w.observeRow(oldRow, newRow)
	changesKey := false
	for i, index := range table.Indexes {
		changesUniqueKey, err := w.updateEntry(index, i == 0, oldRow, newRow)
		if err == nil {
			err = w.reserveLargeRow()
		}
		if err != nil {
			return err
		}
		changesKey = changesKey || index.Unique && index.IsPlain() && (changesUniqueKey || changesKeyRepresentation(index, oldRow, newRow))
	}
	w.recordChange(table, oldRow, newRow)
	if changesKey {
		w.lockTableRow(table, oldRow, storepb.LockMode_LOCK_MODE_UPDATE)
	}
	return nil
}

// changesKeyRepresentation also detects a change to an equal value, such as from 1 to 1.00, which runs the actions of foreign keys.
func changesKeyRepresentation(index *catalog.Index, oldRow, newRow []types.Datum) bool {
	return slices.ContainsFunc(index.KeyColumns, func(key catalog.KeyColumn) bool { return !oldRow[key.Position].IsIdentical(newRow[key.Position]) })
}

func (w *Writer) updateEntry(index *catalog.Index, isPrimary bool, oldRow, newRow []types.Datum) (changesUniqueKey bool, err error) {
	if index.IsInverted {
		return false, w.replaceTerms(index, oldRow, newRow)
	}
	oldRow = w.computeOldRow(index, oldRow)
	if oldRow == nil {
		return false, w.InsertEntry(index, newRow)
	}
	var wasUnique bool
	w.oldKey, wasUnique = index.Layout.AppendKey(w.oldKey[:0], oldRow)
	newRow, err = w.computeNewRow(index, oldRow, newRow)
	if newRow == nil {
		w.deleteEntry(w.oldKey, wasUnique)
		return false, err
	}
	isUnique, err := w.encodeEntry(index, newRow)
	switch {
	case err != nil:
	case !bytes.Equal(w.oldKey, w.key):
		w.deleteEntry(w.oldKey, wasUnique)
		w.writeNewEntry(isUnique)
		return wasUnique || isUnique, nil
	case !isPrimary && !w.isValueChanged(index, oldRow):
	case isUnique:
		w.Sink.Put(w.key, w.value)
	default:
		w.Sink.WriteUnlocked(storepb.Put, w.key, w.value)
	}
	return false, err
}

// computeNewRow lets an update keep an entry that an earlier release computed with more memory than a new one may use.
func (w *Writer) computeNewRow(index *catalog.Index, oldRow, newRow []types.Datum) ([]types.Datum, error) {
	computed, err := w.computer.Apply(index.Layout, newRow)
	if err != nil && !slices.ContainsFunc(index.Layout.Computation.ListColumns(), func(position int) bool { return !oldRow[position].IsIdentical(newRow[position]) }) {
		w.computer.HasStoredEntry = w.oldComputer.HasStoredEntry
		computed, err = w.computer.Apply(index.Layout, newRow)
		w.computer.HasStoredEntry = false
	}
	return computed, err
}

// computeOldRow returns nil if a stored row has no entry in index. So it is with a row for which an
// expression fails, which can exist while the index is being built.
func (w *Writer) computeOldRow(index *catalog.Index, row []types.Datum) []types.Datum {
	w.oldComputer.HasStoredEntry = index.State == catalog.IndexPublic
	row, _ = w.oldComputer.Apply(index.Layout, row)
	return row
}

func (w *Writer) lockTableRow(table *catalog.Table, row []types.Datum, mode storepb.LockMode) {
	w.key, _ = table.GetPrimaryIndex().Layout.AppendKey(w.key[:0], row)
	w.lockKey(mode, true)
}

func (w *Writer) lockKey(mode storepb.LockMode, waits bool) {
	w.writtenBytes += len(w.key)
	if waits {
		w.Sink.Lock(w.key, mode)
	} else {
		w.Sink.LockWithoutWaiting(w.key, mode)
	}
}

// DeleteRow deletes the entries of row.
func (w *Writer) DeleteRow(table *catalog.Table, row []types.Datum) error {
	usage.Add(table.GetPrimaryIndex().ID, usage.DeletedRows, 1)
	w.observeRow(row, nil)
	for _, index := range table.Indexes {
		if index.IsInverted {
			if err := w.replaceTerms(index, row, nil); err != nil {
				return err
			}
		} else if computed := w.computeOldRow(index, row); computed != nil {
			var isUnique bool
			w.key, isUnique = index.Layout.AppendKey(w.key[:0], computed)
			w.writtenBytes += len(w.key)
			w.deleteEntry(w.key, isUnique)
		}
	}
	w.recordChange(table, row, nil)
	return nil
}

func (w *Writer) observeRow(oldRow, newRow []types.Datum) {
	if w.Observer != nil {
		w.Observer.ObserveRow(oldRow, newRow)
	}
}

func (w *Writer) isValueChanged(index *catalog.Index, oldRow []types.Datum) bool {
	w.oldValue = index.Layout.AppendValue(w.oldValue[:0], oldRow)
	return !bytes.Equal(w.oldValue, w.value)
}

func (w *Writer) encodeEntry(index *catalog.Index, row []types.Datum) (isUnique bool, err error) {
	w.key, isUnique = index.Layout.AppendKey(w.key[:0], row)
	w.value = index.Layout.AppendValue(w.value[:0], row)
	w.writtenBytes += len(w.key) + len(w.value)
	maxValueBytes := MaxRowBytes
	if w.LoadsDump {
		maxValueBytes = MaxDumpedRowBytes
	}
	return isUnique, encoding.CheckEntrySize(index.Name, w.key, w.value, maxValueBytes)
}

func (w *Writer) writeNewEntry(isUnique bool) {
	if isUnique {
		w.Sink.Insert(w.key, w.value)
	} else {
		w.Sink.WriteUnlocked(storepb.PutNew, w.key, w.value)
	}
}

// deleteEntry locks only a unique key. Any other contains the primary key, so the lock of its row protects it.
func (w *Writer) deleteEntry(key []byte, isUnique bool) {
	if isUnique {
		w.Sink.Delete(key)
	} else {
		w.Sink.WriteUnlocked(storepb.Delete, key, nil)
	}
}
