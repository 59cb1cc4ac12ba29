// Package indexscan reads the stored entries of indexes, for checks that compare them with a replay of the change log.
package indexscan

import (
	"bytes"
	"context"
	"fmt"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// ScanEntries follows the resume keys of a span to its end, and visits the entries in scan order.
func ScanEntries(ctx context.Context, reader *kv.Reader, start, end []byte, rowLimit int, options kv.ReadOptions, visit func(key, value []byte)) error {
	for isComplete := false; !isComplete; {
		batch := reader.NewBatch(1)
		batch.AddSpan(start, end, rowLimit)
		batch.Start(options)
		if err := batch.Wait(ctx); err != nil {
			batch.Release()
			return err
		}
		result := batch.GetResult(0)
		if len(result.Data) > options.MaxBytes {
			return fmt.Errorf("a result of %d bytes exceeds MaxBytes %d", len(result.Data), options.MaxBytes)
		}
		for data := result.Data; len(data) > 0; {
			var key, value []byte
			key, value, data = readwire.NextEntry(data)
			visit(key, value)
		}
		if len(result.ResumeKey) > 0 && options.Reverse {
			end = bytes.Clone(result.ResumeKey)
		} else if len(result.ResumeKey) > 0 {
			start = bytes.Clone(result.ResumeKey)
		}
		isComplete, options.MaxBytes = result.Status == kv.Complete, max(options.MaxBytes, result.NeededBytes)
		batch.Release()
	}
	return nil
}

// ListPublicIndexes omits the indexes that are staged or being built.
func ListPublicIndexes(tables []*metapb.Table) (indexIDs []uint32) {
	for _, table := range tables {
		for position, index := range table.Indexes {
			if table.Name != "" && (position == 0 || index.Name != "") {
				indexIDs = append(indexIDs, index.Id)
			}
		}
	}
	return indexIDs
}

// ReadAllIndexes returns the values of the public indexes, by index ID and key.
func ReadAllIndexes(ctx context.Context, reader *kv.Reader) (map[uint32]map[string]string, error) {
	indexes := map[uint32]map[string]string{}
	for _, indexID := range ListPublicIndexes(reader.Snapshot().Catalog.Tables) {
		entries := map[string]string{}
		err := ScanEntries(ctx, reader, encoding.AppendIndexID(nil, indexID), encoding.AppendIndexID(nil, indexID+1), 0, kv.ReadOptions{MaxBytes: 1 << 20},
			func(key, value []byte) { entries[string(key)] = string(value) })
		if err != nil {
			return nil, err
		}
		indexes[indexID] = entries
	}
	return indexes, nil
}

// ApplyChange changes entries, unless that is nil.
func ApplyChange(entries map[string]string, change storepb.Change) {
	if entries != nil && change.IsLive {
		entries[string(change.Key)] = string(change.Value)
	} else {
		delete(entries, string(change.Key))
	}
}
