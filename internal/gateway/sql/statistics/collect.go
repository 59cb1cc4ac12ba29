// Package statistics estimates the size of tables and the distribution of their columns, for the planner.
//
// ANALYZE stores its estimates in the catalog. Each gateway also samples the tables that it queries
// or loads, in the background, and keeps those estimates in memory (Cache). They never reach meta, so
// they cannot conflict with a schema change, and they affect only the choice between equivalent plans.
package statistics

import (
	"context"
	"math/rand/v2"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// maxScannedRowCount is the number of rows after which no further range is read.
	maxScannedRowCount = 1_000_000
	// A few ranges differ too much in size to stand for each other, so up to maxWholeRangeCount ranges with
	// maxWholeRowCount rows are all read.
	maxWholeRangeCount, maxWholeRowCount = 32, 8_000_000
	// maxDescribedColumnCount is the number of leading columns that get common values and a histogram
	// without being in a key. It bounds the size of a table's descriptor.
	maxDescribedColumnCount = 48
	// pageBytes is the byte cap of a reply, unless one row is larger.
	pageBytes = 256 << 10
	// sampleBytes covers a sample, a reply, and the counts of one column.
	sampleBytes = 6 << 20
)

// Collect estimates the rows of table that reader sees. It samples whole ranges in random order, and
// extrapolates to those that it leaves out.
func Collect(ctx context.Context, client *kv.Client, pool *exec.MemoryPool, reader *kv.Reader, table *catalog.Table) (*catalog.Statistics, error) {
	if err := pool.Reserve(ctx, sampleBytes); err != nil {
		return nil, err
	}
	defer pool.Release(sampleBytes)
	rows, err := newSample(table)
	if err != nil {
		return nil, err
	}
	indexID := table.GetPrimaryIndex().ID
	bounds := append(client.ListRangeStarts(indexID), encoding.AppendKeyEnd(encoding.AppendIndexID(nil, indexID)))
	rangeCount, readRangeCount := len(bounds)-1, 0
	for _, i := range rand.Perm(rangeCount) {
		if err := sampleSpan(ctx, reader, rows, kv.Scan{Start: bounds[i], End: bounds[i+1]}); err != nil {
			return nil, err
		}
		readRangeCount++
		if scannedCount := rows.estimateScannedCount(); scannedCount >= maxWholeRowCount || scannedCount >= maxScannedRowCount && rangeCount > maxWholeRangeCount {
			break
		}
	}
	result := rows.estimateTable(float64(max(readRangeCount, 1)) / float64(max(rangeCount, 1)))
	result.Timestamp = reader.Snapshot().Timestamp
	if readRangeCount < rangeCount {
		// A few ranges say nothing of the extent of a column that grows with the key, as times often do.
		rows, err = sampleRangeStarts(ctx, reader, table, bounds)
		if err != nil {
			return nil, err
		}
	}
	for position := range result.Columns {
		isKey := func(index *catalog.Index) bool { return slices.Contains(index.ListKeyPositions(), position) }
		if position < maxDescribedColumnCount || slices.ContainsFunc(table.Indexes, isKey) {
			result.Columns[position].Histogram = rows.buildHistogram(position)
		} else {
			result.Columns[position].CommonValues = nil
		}
	}
	return result, nil
}

// sampleRangeStarts returns the first rows of evenly spaced ranges, and the last rows of the table.
func sampleRangeStarts(ctx context.Context, reader *kv.Reader, table *catalog.Table, bounds [][]byte) (*sample, error) {
	const maxRangeCount, rowsPerRange = 64, 64
	rows, err := newSample(table)
	rangeCount := len(bounds) - 1
	for step, stepCount := 0, min(rangeCount, maxRangeCount); step < stepCount && err == nil; step++ {
		i := step * (rangeCount - 1) / (stepCount - 1)
		err = sampleSpan(ctx, reader, rows, kv.Scan{Start: bounds[i], End: bounds[i+1], RowLimit: rowsPerRange})
		rows.endCluster()
	}
	if err == nil {
		err = sampleSpan(ctx, reader, rows, kv.Scan{Start: bounds[rangeCount-1], End: bounds[rangeCount], RowLimit: rowsPerRange, Reverse: true})
		rows.endCluster()
	}
	return rows, err
}

// sampleSpan adds the entries of scan to rows. The stores send only those that it may keep.
// With a RowLimit other than 0 it reads one reply.
func sampleSpan(ctx context.Context, reader *kv.Reader, rows *sample, scan kv.Scan) error {
	scan.PageBytes = pageBytes
	for {
		if isComplete, err := reader.ReadPage(ctx, &scan, pushdown.NewSampleProgram(rows.level), rows.addEntry); isComplete || err != nil || scan.RowLimit > 0 {
			return err
		}
	}
}
