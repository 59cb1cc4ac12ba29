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

// replaceTerms writes the entries of an inverted index that differ between two versions of a row, either of which may be nil.
// It can fail only if there is a newRow.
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
	_ = w.oldTerms.Extract(layout, oldRow) // As in computeOldRow, a stored row for which this fails has no entry.
	if err := cmp.Or(err, w.terms.Extract(layout, newRow)); err != nil {
		return err
	}
	// The two rows share the entries of their common terms if they have one primary key.
	var sharedOldTerms, sharedNewTerms []string
	if oldRow != nil && newRow != nil {
		w.oldKey, w.key = layout.AppendTermKey(w.oldKey[:0], encoding.EveryRowTerm, oldRow), layout.AppendTermKey(w.key[:0], encoding.EveryRowTerm, newRow)
		if bytes.Equal(w.oldKey, w.key) {
			sharedOldTerms, sharedNewTerms = w.oldTerms.Terms, w.terms.Terms
		}
	}
	for _, term := range w.oldTerms.Terms {
		if _, isShared := slices.BinarySearch(sharedNewTerms, term); !isShared {
			w.oldKey = layout.AppendTermKey(w.oldKey[:0], term, oldRow)
			w.writtenBytes += len(w.oldKey)
			w.deleteEntry(w.oldKey, false)
		}
	}
	if newRow == nil {
		return nil
	}
	w.value = layout.AppendValue(w.value[:0], newRow)
	return w.writeTerms(index, newRow, sharedOldTerms, sharedOldTerms != nil && w.isValueChanged(index, oldRow))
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
