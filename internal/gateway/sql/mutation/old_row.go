package mutation

import (
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// lastOldRowNumber orders the old rows that one transaction records for one key. The first has the values from before the transaction.
var lastOldRowNumber atomic.Uint64

// recordOldRow tells the change log the replica identity of a changed row, unless its key or its new value does. newRow is nil for a deletion.
func (w *Writer) recordOldRow(table *catalog.Table, oldRow, newRow []types.Datum) {
	positions, primary := table.ListOldRowPositions(), table.GetPrimaryIndex()
	isChanged := func(position int) bool { return !oldRow[position].IsIdentical(newRow[position]) }
	if positions == nil || newRow != nil && !slices.ContainsFunc(positions, isChanged) && !changesKeyRepresentation(primary, oldRow, newRow) {
		return
	}
	identity := make([]types.Datum, len(table.Columns))
	for _, position := range positions {
		identity[position] = oldRow[position]
	}
	w.key, _ = primary.Layout.AppendKey(w.key[:0], oldRow)
	w.key = encoding.AppendOldRowSuffix(w.key, lastOldRowNumber.Add(1))
	w.value = primary.Layout.AppendValue(w.value[:0], identity)
	w.writtenBytes += len(w.key) + len(w.value)
	w.Sink.WriteOldRow(w.key, w.value)
}
