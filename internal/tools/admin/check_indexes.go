package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	scanPageBytes = 4 << 20
	// lookupBatchLength is the number of expected entries that are looked up together.
	lookupBatchLength = 1024
	// maxExampleCount bounds the wrong entries that are reported for one index.
	maxExampleCount = 10
)

// CheckIndexes verifies that each secondary index of a table, or of all tables if tableName is empty,
// has exactly one entry for each row. It compares digests that ignore order, so it needs one scan of
// each index and constant memory. Only an index that differs is searched for examples.
func (c *Client) CheckIndexes(ctx context.Context, tableName string, progress Progress) (CheckReport, error) {
	view, err := c.getView(ctx)
	if err == nil {
		_, err = selectTables(view, tableName)
	}
	if err != nil || len(view.Catalog.Tables) == 0 {
		return CheckReport{}, err
	}
	node, err := transport.NewNode(c.node.Config()) // A node serves one kv.Client.
	if err != nil {
		return CheckReport{}, err
	}
	defer node.Close()
	client, err := kv.Open(ctx, node, kv.Config{DisableHotCache: true})
	if err != nil {
		return CheckReport{}, err
	}
	defer client.Close()
	checker := &indexChecker{reader: client.NewReader(), client: client, progress: progress}
	if err := checker.reader.Begin(ctx); err != nil {
		return CheckReport{}, err
	}
	defer checker.reader.End()
	for _, stored := range checker.reader.Snapshot().Catalog.Tables {
		if tableName != "" && stored.Name != tableName {
			continue
		}
		table, err := catalog.DecodeDescriptor(stored.Id, stored.Version, stored.Definition)
		if err == nil {
			err = checker.checkTable(ctx, table)
		}
		if err != nil {
			return checker.report, fmt.Errorf("check table %q: %w", stored.Name, err)
		}
	}
	return checker.report, nil
}

type indexChecker struct {
	client   *kv.Client
	reader   *kv.Reader
	progress Progress
	report   CheckReport
}

// digest summarizes a set of entries.
type digest struct{ count, hashSum uint64 }

func (d *digest) add(key, value []byte) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	d.count++
	d.hashSum += xxhash.Sum64(key) * (xxhash.Sum64(value)*oddMultiplier | 1)
}

func (x *indexChecker) checkTable(ctx context.Context, table *catalog.Table) error {
	indexes := slices.DeleteFunc(slices.Clone(table.Indexes[1:]), func(index *catalog.Index) bool { return index.State != catalog.IndexPublic })
	expected := make([]digest, len(indexes))
	if err := x.scanExpectedEntries(ctx, table, indexes, func(position int, key, value []byte) error {
		expected[position].add(key, value)
		return nil
	}); err != nil {
		return err
	}
	for i, index := range indexes {
		var actual digest
		if err := x.scanIndex(ctx, index, func(key, value []byte) error {
			actual.add(key, value)
			return nil
		}); err != nil {
			return err
		}
		if actual != expected[i] {
			x.report.Problems = append(x.report.Problems, fmt.Sprintf("index %q does not match table %q: it has %d entries for %d rows",
				index.Name, table.Name, actual.count, expected[i].count))
			if err := x.findExamples(ctx, table, index); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanExpectedEntries calls visit with the entry that each row should have in each of indexes.
func (x *indexChecker) scanExpectedEntries(ctx context.Context, table *catalog.Table, indexes []*catalog.Index, visit func(position int, key, value []byte) error) error {
	slots := make([]encoding.ColumnSlot, len(table.Columns))
	for i := range slots {
		slots[i] = encoding.ColumnSlot{Column: i, Slot: i}
	}
	decoder, err := encoding.NewDecoder(table.GetPrimaryIndex().Layout, slots)
	if err != nil {
		return err
	}
	row := make([]types.Datum, len(slots))
	var scratch, key, value []byte
	return x.scanIndex(ctx, table.GetPrimaryIndex(), func(rowKey, rowValue []byte) error {
		scratch = scratch[:0]
		if err := decoder.Decode(rowKey, rowValue, row, &scratch); err != nil {
			return fmt.Errorf("row %s: %w", encoding.FormatKey(rowKey), err)
		}
		for position, index := range indexes {
			key, _ = index.Layout.AppendKey(key[:0], row)
			value = index.Layout.AppendValue(value[:0], row)
			if err := visit(position, key, value); err != nil {
				return err
			}
		}
		return nil
	})
}

// findExamples reports rows whose entry in index is missing or has another value.
func (x *indexChecker) findExamples(ctx context.Context, table *catalog.Table, index *catalog.Index) error {
	var keys, values [][]byte
	exampleCount := 0
	lookUp := func() error {
		defer func() { keys, values = keys[:0], values[:0] }()
		if len(keys) == 0 || exampleCount == maxExampleCount {
			return nil
		}
		batch := x.reader.NewBatch(len(keys))
		defer batch.Release()
		for _, key := range keys {
			batch.AddPoint(key)
		}
		batch.Start(kv.ReadOptions{MaxBytes: scanPageBytes, Bulk: true})
		err := batch.Wait(ctx)
		for i := 0; err == nil && i < len(keys) && exampleCount < maxExampleCount; i++ {
			if result := batch.GetResult(i); result.Status == kv.Complete && (!result.Found || !bytes.Equal(result.Data, values[i])) {
				exampleCount++
				x.report.Problems = append(x.report.Problems, fmt.Sprintf("index %q: entry %s is missing or wrong", index.Name, encoding.FormatKey(keys[i])))
			}
		}
		return err
	}
	err := x.scanExpectedEntries(ctx, table, []*catalog.Index{index}, func(_ int, key, value []byte) error {
		if keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value)); len(keys) < lookupBatchLength {
			return nil
		}
		return lookUp()
	})
	if err != nil {
		return err
	}
	return lookUp()
}

// scanIndex calls visit with each entry of index, in key order.
func (x *indexChecker) scanIndex(ctx context.Context, index *catalog.Index, visit func(key, value []byte) error) (err error) {
	stage, rangeStarts := "scanning "+index.Name, x.client.ListRangeStarts(index.ID)
	scan := kv.Scan{Start: rangemap.GetIndexStart(index.ID), End: rangemap.GetIndexStart(index.ID + 1), PageBytes: scanPageBytes}
	for isComplete := false; !isComplete; {
		doneCount, _ := slices.BinarySearchFunc(rangeStarts, scan.Start, bytes.Compare)
		x.progress.report(stage, max(0, doneCount-1), len(rangeStarts))
		isComplete, err = x.reader.ReadPage(ctx, &scan, nil, func(key, value []byte) error {
			x.report.KeyCount++
			return visit(key, value)
		})
		if err != nil {
			return err
		}
	}
	x.progress.report(stage, len(rangeStarts), len(rangeStarts))
	return nil
}
