package admin

import (
	"context"
	"fmt"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// conformRows handles the rows that were written after a lost schema change. It removes the values of unknown columns, whose
// IDs would be assigned again, and deletes the rows that the columns cannot hold.
func (r *indexRepair) conformRows(ctx context.Context, _ *kv.Reader, rows []keyValue) error {
	deriver, err := newEntryDeriver(r.table, r.index)
	if err != nil {
		return err
	}
	var deletedKeys [][]byte
	var shortened []keyValue
	positions := r.table.ListVisibleColumns()
	for _, stored := range rows {
		if err := deriver.decoder.Decode(stored.key, stored.value, deriver.row, new([]byte)); err != nil {
			return err
		}
		isValid := true
		for _, position := range positions {
			column, value := &r.table.Columns[position], &deriver.row[position]
			if value.IsNull() && column.NotNull || column.Type.HasUnknownLabel(*value) {
				isValid, *value = false, types.Datum{}
			}
		}
		if !isValid {
			r.mutex.Lock()
			_, err := fmt.Fprintf(r.output, "Deleting a row of %s that needs a lost schema change: %s\n", r.table.GetKey(), formatRow(r.table, deriver.row))
			r.mutex.Unlock()
			if err != nil {
				return err
			}
			deletedKeys = append(deletedKeys, stored.key)
		} else if value := r.index.Layout.AppendValue(nil, deriver.row); len(value) < len(stored.value) {
			shortened = append(shortened, keyValue{stored.key, value})
		}
	}
	if len(deletedKeys)+len(shortened) == 0 {
		return nil
	}
	return r.commit(ctx, func(_ *kv.Reader, transaction *kv.Transaction) error {
		for _, key := range deletedKeys {
			transaction.Delete(key)
		}
		for _, row := range shortened {
			transaction.Put(row.key, row.value)
		}
		return nil
	})
}
