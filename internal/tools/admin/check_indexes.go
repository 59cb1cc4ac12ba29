package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	scanPageBytes = 4 << 20
	// lookupBatchLength is the number of expected entries that are looked up together.
	lookupBatchLength = 1024
	// An index that differs is searched for up to maxExampleCount wrong entries, for up to exampleSearchDuration.
	maxExampleCount       = 10
	exampleSearchDuration = time.Minute
)

// compareIndexes follows the digests of all spans of table.
func (c *checker) compareIndexes(ctx context.Context, reader *kv.Reader, table *catalog.Table) error {
	for _, index := range table.Indexes[1:] {
		stored, derived := c.stored[index.ID], c.derived[index.ID]
		if proto.Equal(stored, derived) {
			continue
		}
		c.addProblem("index %q does not match table %q: it has %d entries for %d rows", index.Name, table.Name, stored.EntryCount, derived.EntryCount)
		wrongKeys, err := findWrongEntries(ctx, reader, table, index)
		if err != nil {
			return fmt.Errorf("check table %q: %w", table.Name, err)
		}
		for _, key := range wrongKeys[:min(len(wrongKeys), maxExampleCount)] {
			c.addProblem("index %q: entry %s is missing or wrong", index.Name, encoding.FormatKey(key))
		}
	}
	return nil
}

type expectedEntry struct{ key, value []byte }

// findWrongEntries returns the keys in index of some rows whose entry is missing or has another value.
func findWrongEntries(ctx context.Context, reader *kv.Reader, table *catalog.Table, index *catalog.Index) (wrongKeys [][]byte, err error) {
	slots := make([]encoding.ColumnSlot, len(table.Columns))
	for i := range slots {
		slots[i] = encoding.ColumnSlot{Column: i, Slot: i}
	}
	primary, row := table.GetPrimaryIndex(), make([]types.Datum, len(slots))
	decoder, err := encoding.NewDecoder(primary.Layout, slots)
	scan := kv.Scan{Start: rangemap.GetIndexStart(primary.ID), End: rangemap.GetIndexStart(primary.ID + 1), PageBytes: scanPageBytes}
	deadline := time.Now().Add(exampleSearchDuration)
	for isComplete := false; err == nil && !isComplete && len(wrongKeys) < maxExampleCount && time.Now().Before(deadline); {
		var expected []expectedEntry
		isComplete, err = reader.ReadPage(ctx, &scan, nil, func(rowKey, rowValue []byte) error {
			if err := decoder.Decode(rowKey, rowValue, row, new([]byte)); err != nil {
				return err
			}
			entry := encoding.Entry{Computer: encoding.Computer{HasStoredEntry: true}}
			hasEntry, err := entry.Encode(index.Layout, index.Name, row)
			if hasEntry {
				expected = append(expected, expectedEntry{entry.Key, entry.Value})
			}
			return err
		})
		for chunk := range slices.Chunk(expected, lookupBatchLength) {
			if err == nil {
				wrongKeys, err = appendWrongKeys(ctx, wrongKeys, reader, chunk)
			}
		}
	}
	return wrongKeys, err
}

func appendWrongKeys(ctx context.Context, wrongKeys [][]byte, reader *kv.Reader, expected []expectedEntry) ([][]byte, error) {
	batch := reader.NewBatch(len(expected))
	defer batch.Release()
	for _, entry := range expected {
		batch.AddPoint(entry.key)
	}
	batch.Start(kv.ReadOptions{MaxBytes: scanPageBytes, Bulk: true})
	if err := batch.Wait(ctx); err != nil {
		return nil, err
	}
	for i, entry := range expected {
		if result := batch.GetResult(i); result.Status == kv.Complete && (!result.Found || !bytes.Equal(result.Data, entry.value)) {
			wrongKeys = append(wrongKeys, entry.key)
		}
	}
	return wrongKeys, nil
}
