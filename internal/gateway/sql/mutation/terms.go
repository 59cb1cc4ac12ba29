package mutation

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// maxUnreservedTermBytes is the memory for the terms and entries of one row in one index above which it is reserved in advance.
const maxUnreservedTermBytes = 256 << 10

// replaceTerms writes the entries of an inverted index that differ between two versions of a row, either of which may be nil.
func (w *Writer) replaceTerms(index *catalog.Index, oldRow, newRow []types.Datum) (err error) {
	layout := index.Layout
	if oldRow != nil && newRow != nil && !slices.ContainsFunc(index.TermInputColumns, func(position int) bool { return !oldRow[position].IsIdentical(newRow[position]) }) {
		return nil
	}
	if oldRow != nil {
		oldRow = w.computeOldRow(index, oldRow)
	}
	if newRow != nil {
		newRow, err = w.computer.Apply(layout, newRow)
	}
	oldSize, _ := w.oldTerms.Measure(layout, oldRow) // As in computeOldRow, a stored row for which this fails has no entry.
	newSize, measureError := w.terms.Measure(layout, newRow)
	if err := cmp.Or(err, measureError); err != nil {
		return err
	}
	if newRow != nil {
		w.value = layout.AppendValue(w.value[:0], newRow)
	}
	// The two rows share the entries of their common terms if they have one primary key.
	sharesEntries := false
	if oldRow != nil && newRow != nil {
		w.oldKey, w.key = layout.AppendTermKey(w.oldKey[:0], encoding.EveryRowTerm, oldRow), layout.AppendTermKey(w.key[:0], encoding.EveryRowTerm, newRow)
		sharesEntries = bytes.Equal(w.oldKey, w.key)
	}
	// One reservation covers the row, because a statement that already holds memory may wait only briefly for more.
	oldBytes, newBytes := w.estimateTermBytes(layout, oldRow, oldSize, 0), w.estimateTermBytes(layout, newRow, newSize, len(w.value))
	pendingBytes := oldBytes + newBytes
	if sharesEntries && pendingBytes > maxUnreservedTermBytes && !w.isValueChanged(index, oldRow) {
		// Most updates keep most entries. The lists still limit how many such rows are written at once.
		pendingBytes = max(oldSize.GetListBytes()+newSize.GetListBytes(), oldBytes-newBytes, newBytes-oldBytes)
	}
	if pendingBytes > maxUnreservedTermBytes && w.host != nil {
		if err := w.host.ReserveWrites(pendingBytes); err != nil {
			return err
		}
		defer func() { w.terms, w.oldTerms = encoding.TermList{}, encoding.TermList{} }()
	}
	w.oldTerms.Complete(layout, oldRow)
	w.terms.Complete(layout, newRow)
	var sharedOldTerms, sharedNewTerms []string
	if sharesEntries {
		sharedOldTerms, sharedNewTerms = w.oldTerms.Terms, w.terms.Terms
	}
	for _, term := range w.oldTerms.Terms {
		if _, isShared := slices.BinarySearch(sharedNewTerms, term); !isShared {
			w.oldKey = layout.AppendTermKey(w.oldKey[:0], term, oldRow)
			w.writtenBytes += len(w.oldKey)
			if err := w.reserveLargeRow(); err != nil {
				return err
			}
			w.deleteEntry(w.oldKey, false)
		}
	}
	if newRow == nil {
		return nil
	}
	return w.writeTerms(index, newRow, sharedOldTerms, sharedOldTerms != nil && w.isValueChanged(index, oldRow))
}

// estimateTermBytes returns the memory for the terms of row, and for their entries in the Sink. It overwrites w.key.
func (w *Writer) estimateTermBytes(layout *encoding.IndexLayout, row []types.Datum, size encoding.TermSize, valueBytes int) int {
	if size.Count == 0 {
		return 0
	}
	w.key = layout.AppendTermKey(w.key[:0], encoding.EveryRowTerm, row)
	return size.GetListBytes() + size.TextBytes + size.Count*(len(w.key)+valueBytes+keyOverheadBytes)
}

// writeTerms writes w.terms with w.value. It keeps the entries of existingTerms, unless isValueChanged.
func (w *Writer) writeTerms(index *catalog.Index, row []types.Datum, existingTerms []string, isValueChanged bool) error {
	for _, term := range w.terms.Terms {
		kind := storepb.PutNew
		if _, exists := slices.BinarySearch(existingTerms, term); exists && !isValueChanged {
			continue
		} else if exists {
			kind = storepb.Put
		}
		w.key = index.Layout.AppendTermKey(w.key[:0], term, row)
		w.writtenBytes += len(w.key) + len(w.value)
		if err := cmp.Or(encoding.CheckEntrySize(index.Name, w.key, w.value, MaxRowBytes), w.reserveLargeRow()); err != nil {
			return err
		}
		w.Sink.WriteUnlocked(kind, w.key, w.value)
	}
	return nil
}
