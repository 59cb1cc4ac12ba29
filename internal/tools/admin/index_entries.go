package admin

import (
	"bytes"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

type keyValue struct{ key, value []byte }

// readPage returns copies of the next entries of scan, and advances it.
func readPage(ctx context.Context, reader *kv.Reader, scan *kv.Scan) (page []keyValue, hasMore bool, err error) {
	isComplete, err := reader.ReadPage(ctx, scan, nil, func(key, value []byte) error {
		page = append(page, keyValue{bytes.Clone(key), bytes.Clone(value)})
		return nil
	})
	return page, !isComplete, err
}

// lookUpKeys calls visit with the position and the value of each of keys that exists.
func lookUpKeys(ctx context.Context, reader *kv.Reader, keys [][]byte, visit func(position int, value []byte) error) error {
	pending := make([]int, len(keys))
	for position := range pending {
		pending[position] = position
	}
	var err error
	for maxBytes, batchLength := scanPageBytes, lookupBatchLength; len(pending) > 0 && err == nil; {
		positions := pending[:min(len(pending), batchLength)]
		pending = pending[len(positions):]
		batch := reader.NewBatch(len(positions))
		for _, position := range positions {
			batch.AddPoint(keys[position])
		}
		batch.Start(kv.ReadOptions{MaxBytes: maxBytes, Bulk: true})
		err = batch.Wait(ctx)
		completeCount := 0
		for index := 0; index < len(positions) && err == nil; index++ {
			result := batch.GetResult(index)
			if result.Status != kv.Complete {
				pending, maxBytes = append(pending, positions[index]), max(maxBytes, result.NeededBytes)
				continue
			}
			completeCount++
			if result.Found {
				err = visit(positions[index], result.Data)
			}
		}
		// The stores of a batch share maxBytes, so a wide row may fit only by itself.
		batchLength = min(max(2*completeCount, 1), lookupBatchLength)
		batch.Release()
	}
	return err
}

// entryDeriver computes the entries of an index from stored rows.
type entryDeriver struct {
	index   *catalog.Index
	decoder *encoding.Decoder
	entry   encoding.Entry
	// row is the last that was decoded.
	row []types.Datum
}

func newEntryDeriver(table *catalog.Table, index *catalog.Index) (*entryDeriver, error) {
	slots := make([]encoding.ColumnSlot, len(table.Columns))
	for i := range slots {
		slots[i] = encoding.ColumnSlot{Column: i, Slot: i}
	}
	decoder, err := encoding.NewDecoder(table.GetPrimaryIndex().Layout, slots)
	return &entryDeriver{
		index: index, decoder: decoder, entry: encoding.Entry{Computer: encoding.Computer{HasStoredEntry: true}}, row: make([]types.Datum, len(slots)),
	}, err
}

// deriveEntries returns none for a row that a partial index omits, and several in an inverted index.
func (d *entryDeriver) deriveEntries(row keyValue) (entries []keyValue, _ error) {
	if err := d.decoder.Decode(row.key, row.value, d.row, new([]byte)); err != nil {
		return nil, err
	}
	hasEntry, err := d.entry.Encode(d.index.Layout, d.index.Name, d.row)
	for ; hasEntry; hasEntry = d.entry.Advance() {
		entries = append(entries, keyValue{bytes.Clone(d.entry.Key), bytes.Clone(d.entry.Value)})
	}
	return entries, err
}

// mismatch is a row whose entry is missing, or has another value.
type mismatch struct {
	row, expected keyValue
	hasOtherValue bool
}

func (d *entryDeriver) findMismatches(ctx context.Context, reader *kv.Reader, rows []keyValue) ([]mismatch, error) {
	var mismatches []mismatch
	var keys [][]byte
	for _, row := range rows {
		entries, err := d.deriveEntries(row)
		if err != nil {
			return nil, err
		}
		for _, expected := range entries {
			mismatches, keys = append(mismatches, mismatch{row: row, expected: expected}), append(keys, expected.key)
		}
	}
	err := lookUpKeys(ctx, reader, keys, func(position int, value []byte) error {
		if mismatches[position].hasOtherValue = true; bytes.Equal(value, mismatches[position].expected.value) {
			mismatches[position] = mismatch{}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(mismatches, func(found mismatch) bool { return found.row.key == nil }), nil
}
