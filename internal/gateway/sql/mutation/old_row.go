package mutation

import (
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// lastOldRowNumber orders the old rows that one transaction records for one key. The first has the values from before the transaction.
var lastOldRowNumber atomic.Uint64

// recordOldRow tells the change log the replica identity of a changed row without an event, unless its key or its new value does. newRow
// is nil for a deletion.
func (w *Writer) recordOldRow(table *catalog.Table, oldRow, newRow []types.Datum) {
	positions, primary := table.ListOldRowPositions(), table.GetPrimaryIndex()
	if positions == nil || newRow != nil && !isAnyChanged(positions, oldRow, newRow) && !changesKeyRepresentation(primary, oldRow, newRow) {
		return
	}
	w.key, _ = primary.Layout.AppendKey(w.key[:0], oldRow)
	w.key = encoding.AppendOldRowSuffix(w.key, lastOldRowNumber.Add(1))
	w.value = primary.Layout.AppendValue(w.value[:0], copyOldRow(table, oldRow))
	w.writtenBytes += len(w.key) + len(w.value)
	w.Sink.WriteOldRow(w.key, w.value)
}

// copyOldRow returns the replica identity of row, with NULL in the other columns. It returns nil if the key holds the identity.
func copyOldRow(table *catalog.Table, row []types.Datum) []types.Datum {
	positions := table.ListOldRowPositions()
	if positions == nil {
		return nil
	}
	identity := make([]types.Datum, len(table.Columns))
	for _, position := range positions {
		identity[position] = row[position]
	}
	return identity
}
