package ddl

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// buildIndexOnline adds index to a table that other transactions may be writing, without blocking them:
//
//  1. The index is added in the building state. Writers of older table versions can no longer commit,
//     so every later commit maintains the index.
//  2. The backfill reads the rows at later snapshots and writes their entries at those timestamps,
//     beneath the entries and deletions of later commits.
//  3. A unique index is validated.
//  4. The index is published.
func (s *statement) buildIndexOnline(table *catalog.Table, index *catalog.Index, splitKeys [][]byte) error {
	committed := table
	// editCommitted fails if the table was truncated.
	editCommitted := func(edit tableEdit) (err error) {
		apply := edit.apply
		edit.apply = func(schema *catalog.Catalog, current *catalog.Table) error {
			if current.GetPrimaryIndex().ID != committed.GetPrimaryIndex().ID {
				return newConcurrentChangeError(table)
			}
			return apply(schema, current)
		}
		committed, err = s.manager.editTable(s.ctx, table, edit)
		return err
	}
	s.markBuilding(index)
	err := editCommitted(tableEdit{splitKeys: splitKeys, apply: func(_ *catalog.Catalog, current *catalog.Table) error {
		current.Indexes = append(current.Indexes, index)
		return nil
	}})
	if err != nil {
		return err
	}
	if err = s.backfillIndex(committed, index); err == nil && index.Unique {
		// The new version stops the writers that found a key absent before the backfill wrote it.
		if err = editCommitted(tableEdit{apply: func(*catalog.Catalog, *catalog.Table) error { return nil }}); err == nil {
			err = s.validateUniqueIndex(committed, index)
		}
	}
	if err != nil {
		return err
	}
	return editCommitted(tableEdit{keepsWriters: true, apply: func(schema *catalog.Catalog, current *catalog.Table) error {
		return publishIndex(schema, current, index.ID)
	}})
}

func publishIndex(schema *catalog.Catalog, table *catalog.Table, indexID uint32) error {
	index := table.FindIndexByID(indexID)
	if index == nil {
		return newConcurrentChangeError(table)
	}
	if schema.HasRelation(index.Name) {
		return newDuplicateRelationError(index.Name)
	}
	index.State, index.BuilderSnapshot = catalog.IndexPublic, 0
	return nil
}

// validateUniqueIndex detects rows with equal keys. Every entry belongs to one row, and two such rows share an
// entry, so it suffices to count. Only then does a second backfill, with checks, look for the key to report.
func (s *statement) validateUniqueIndex(table *catalog.Table, index *catalog.Index) error {
	return s.manager.withSnapshot(s.ctx, func(reader *kv.Reader) error {
		var entryCounts [2]int
		for i, counted := range []*catalog.Index{table.GetPrimaryIndex(), index} {
			err := s.scanIndex(reader, table, counted, nil, keySpan{}, func([]types.Datum) error {
				entryCounts[i]++
				return nil
			})
			if err != nil {
				return err
			}
		}
		if entryCounts[0] == entryCounts[1] {
			return nil
		}
		if err := s.backfillSpan(table, index, keySpan{}, true); err != nil {
			return err
		}
		return newDuplicateEntryError(index, "A concurrent transaction wrote a duplicate key.")
	})
}
