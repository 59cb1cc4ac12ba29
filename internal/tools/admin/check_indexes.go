package admin

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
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
		if c.matchesRows(index) {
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

func (c *checker) matchesRows(index *catalog.Index) bool {
	return proto.Equal(c.stored[index.ID], c.derived[index.ID])
}

// findWrongEntries returns the keys in index of some rows whose entry is missing or has another value.
func findWrongEntries(ctx context.Context, reader *kv.Reader, table *catalog.Table, index *catalog.Index) (wrongKeys [][]byte, err error) {
	deriver, err := newEntryDeriver(table, index)
	primaryID := table.GetPrimaryIndex().ID
	scan := kv.Scan{Start: rangemap.GetIndexStart(primaryID), End: rangemap.GetIndexStart(primaryID + 1), PageBytes: scanPageBytes}
	deadline := time.Now().Add(exampleSearchDuration)
	for hasMore := true; err == nil && hasMore && len(wrongKeys) < maxExampleCount && time.Now().Before(deadline); {
		var rows []keyValue
		var mismatches []mismatch
		if rows, hasMore, err = readPage(ctx, reader, &scan); err == nil {
			mismatches, err = deriver.findMismatches(ctx, reader, rows)
		}
		for _, found := range mismatches {
			wrongKeys = append(wrongKeys, found.expected.key)
		}
	}
	return wrongKeys, err
}
