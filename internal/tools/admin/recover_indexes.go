package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// repairPageLength is the number of keys that one transaction of a repair examines.
const repairPageLength = 4096

// indexRepair makes an index agree with the rows of its table, which nothing else writes.
type indexRepair struct {
	*tableRecovery
	table *catalog.Table
	index *catalog.Index
	// mutex orders the additions to a unique index, so that each sees the earlier ones, and guards output and progress.
	mutex                    sync.Mutex
	removedCount, addedCount atomic.Int64
}

func (r *indexRepair) run(ctx context.Context) error {
	if err := r.visitPages(ctx, r.index, "removing entries of "+r.index.Name, r.removeWrongEntries); err != nil {
		return err
	}
	if err := r.visitPages(ctx, r.table.GetPrimaryIndex(), "adding entries to "+r.index.Name, r.addMissingEntries); err != nil {
		return err
	}
	fmt.Fprintf(r.output, "Index %s: removed %d entries and added %d.\n", r.index.Name, r.removedCount.Load(), r.addedCount.Load())
	return nil
}

// findUnindexableRows returns an error for each index in which a row can have no entry, as after a lost DROP INDEX. The stores
// cannot compute the digest of such an index. It returns nil if it finds none, also because the rows are unreadable.
func (r *tableRecovery) findUnindexableRows(ctx context.Context, table *catalog.Table) error {
	scan, problems := &indexRepair{tableRecovery: r, table: table}, make([]error, len(table.Indexes))
	_ = scan.visitPages(ctx, table.GetPrimaryIndex(), "checking the entries of "+table.GetKey(), func(_ context.Context, _ *kv.Reader, rows []keyValue) error {
		for position, index := range table.Indexes {
			deriver, err := newEntryDeriver(table, index)
			if err != nil {
				return err
			}
			for rowIndex := 0; position > 0 && index.State == catalog.IndexPublic && err == nil && rowIndex < len(rows); rowIndex++ {
				_, err = deriver.deriveEntries(rows[rowIndex])
			}
			if err != nil {
				scan.mutex.Lock()
				problems[position] = fmt.Errorf("a row can have no entry in index %s, so drop that index or its constraint: %w", catalog.QuoteName(index.Name), err)
				scan.mutex.Unlock()
			}
		}
		return nil
	})
	return errors.Join(problems...)
}

// visitPages reads the ranges of scanned in parallel, each at a snapshot of its own.
func (r *indexRepair) visitPages(ctx context.Context, scanned *catalog.Index, stage string, visit func(context.Context, *kv.Reader, []keyValue) error) error {
	ranges := slices.Collect(r.kv.Mirror.GetLatestView().Ranges.Clip(rangemap.GetIndexStart(scanned.ID), rangemap.GetIndexStart(scanned.ID+1)))
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(2 * runtime.GOMAXPROCS(0))
	doneCount := 0
	for _, current := range ranges {
		scans.Go(func() error {
			reader := r.kv.NewReader()
			defer reader.End()
			err := reader.Begin(ctx)
			scan := kv.Scan{Start: current.Start, End: current.End, PageBytes: scanPageBytes, RowLimit: repairPageLength}
			for hasMore := true; hasMore && err == nil; {
				var page []keyValue
				if page, hasMore, err = readPage(ctx, reader, &scan); len(page) > 0 && err == nil {
					err = visit(ctx, reader, page)
				}
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			doneCount++
			r.progress.report(stage, doneCount, len(ranges))
			return err
		})
	}
	return scans.Wait()
}

// removeWrongEntries deletes those of entries that their rows do not give.
func (r *indexRepair) removeWrongEntries(ctx context.Context, reader *kv.Reader, entries []keyValue) error {
	rowKeys, err := listRowKeys(r.table, r.index, entries)
	if err != nil {
		return err
	}
	deriver, err := newEntryDeriver(r.table, r.index)
	if err != nil {
		return err
	}
	isRight := make([]bool, len(entries))
	err = lookUpKeys(ctx, reader, rowKeys, func(position int, value []byte) error {
		expected, err := deriver.deriveEntries(keyValue{rowKeys[position], value})
		isRight[position] = slices.ContainsFunc(expected, func(entry keyValue) bool {
			return bytes.Equal(entry.key, entries[position].key) && bytes.Equal(entry.value, entries[position].value)
		})
		return err
	})
	if err != nil || !slices.Contains(isRight, false) {
		return err
	}
	return r.commit(ctx, func(_ *kv.Reader, transaction *kv.Transaction) error {
		for position, entry := range entries {
			if !isRight[position] {
				transaction.Delete(entry.key)
				r.removedCount.Add(1)
			}
		}
		return nil
	})
}

// listRowKeys returns the primary key that each of entries has.
func listRowKeys(table *catalog.Table, index *catalog.Index, entries []keyValue) (rowKeys [][]byte, err error) {
	var slots []encoding.ColumnSlot
	for _, position := range table.GetPrimaryIndex().ListKeyPositions() {
		slots = append(slots, encoding.ColumnSlot{Column: position, Slot: position})
	}
	decoder, err := encoding.NewDecoder(index.Layout, slots)
	if err != nil {
		return nil, err
	}
	row := make([]types.Datum, len(table.Columns))
	for _, entry := range entries {
		if err := decoder.Decode(entry.key, entry.value, row, new([]byte)); err != nil {
			return nil, err
		}
		rowKey, _ := table.GetPrimaryIndex().Layout.AppendKey(nil, row)
		rowKeys = append(rowKeys, rowKey)
	}
	return rowKeys, nil
}

// addMissingEntries follows removeWrongEntries, so an entry with another value belongs to another row with the same unique key.
// That row stays: the index has seen the lost transaction that deleted or changed this one.
func (r *indexRepair) addMissingEntries(ctx context.Context, reader *kv.Reader, rows []keyValue) error {
	deriver, err := newEntryDeriver(r.table, r.index)
	if err != nil {
		return err
	}
	mismatches, err := deriver.findMismatches(ctx, reader, rows)
	if err != nil || len(mismatches) == 0 {
		return err
	}
	if r.index.Unique {
		r.mutex.Lock()
		defer r.mutex.Unlock()
	}
	return r.commit(ctx, func(reader *kv.Reader, transaction *kv.Transaction) (err error) {
		if r.index.Unique {
			rows = rows[:0]
			for _, found := range mismatches {
				rows = append(rows, found.row)
			}
			mismatches, err = deriver.findMismatches(ctx, reader, rows)
		}
		isAdded := map[string]bool{}
		for _, found := range mismatches {
			if !found.hasOtherValue && !isAdded[string(found.expected.key)] {
				isAdded[string(found.expected.key)] = true
				transaction.Put(found.expected.key, found.expected.value)
				r.addedCount.Add(1)
				continue
			}
			if _, err := deriver.deriveEntries(found.row); err != nil {
				return err
			}
			if _, err := fmt.Fprintf(r.output, "Deleting a row of %s that repeats a key of %s: %s\n", r.table.GetKey(), r.index.Name, formatRow(r.table, deriver.row)); err != nil {
				return err
			}
			transaction.Delete(found.row.key)
		}
		return err
	})
}
