package state

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/version"
)

// maxReplacedTableBytes bounds the descriptors of replaced tables. Above it, the oldest are forgotten.
const maxReplacedTableBytes = 4 << 20

// recordReplacedTables precedes the application of change. It forgets the earlier versions of a dropped or truncated table.
func (s *state) recordReplacedTables(change *catalogChange) {
	if !s.hasVersion(version.Correctness) {
		return
	}
	discardedIDs := slices.Clone(change.droppedTableIDs)
	for _, table := range change.tables {
		switch previous := s.view.Catalog.GetTable(table.Id); {
		case len(previous.GetIndexes()) == 0 || len(table.Indexes) > 0 && table.Indexes[0].Id == previous.Indexes[0].Id:
		case slices.Contains(change.rewrittenTableIDs, table.Id):
			s.replacedTables = append(s.replacedTables, &metapb.ReplacedTable{Table: previous, Timestamp: s.view.Timestamp})
		default:
			discardedIDs = append(discardedIDs, table.Id)
		}
	}
	s.replacedTables = slices.DeleteFunc(s.replacedTables, func(replaced *metapb.ReplacedTable) bool { return slices.Contains(discardedIDs, replaced.Table.Id) })
	totalBytes := 0
	for index, replaced := range slices.Backward(s.replacedTables) {
		if totalBytes > maxReplacedTableBytes {
			s.replacedTables = slices.Delete(s.replacedTables, 0, index+1)
			break
		}
		totalBytes += len(replaced.Table.Definition)
	}
}

func matchPrimaryIndex(indexID uint32) func(*metapb.ReplacedTable) bool {
	return func(replaced *metapb.ReplacedTable) bool { return replaced.Table.Indexes[0].Id == indexID }
}

func (s *state) checkKeptTables(tables []*metapb.Table) error {
	for _, table := range tables {
		if len(table.Indexes) != 1 || !slices.ContainsFunc(s.replacedTables, matchPrimaryIndex(table.Indexes[0].Id)) || s.view.Catalog.GetTable(table.Id) != nil {
			return fmt.Errorf("table %s cannot be created, since the table whose rows it would have has changed", table.Name)
		}
	}
	if name := findDuplicateName(s.view.Catalog.Change(0, tables, nil)); name != "" {
		return fmt.Errorf("the name %s is needed for the old rows of a rewritten table; rename the relation that has it", name)
	}
	return nil
}

// addKeptTables stops the deletion of their indexes. One that has left the range map is assigned to a lagging group, from which the
// search gives each key to the group that has it.
func (s *state) addKeptTables(tables []*metapb.Table, laggingGroupID uint32) {
	var edits []rangemap.Edit
	for _, table := range tables {
		indexID := table.Indexes[0].Id
		s.replacedTables = slices.DeleteFunc(s.replacedTables, matchPrimaryIndex(indexID))
		delete(s.droppedIndexes, indexID)
		if s.view.Ranges.GetIndex(indexID) == nil {
			edits = append(edits, rangemap.Edit{Start: rangemap.GetIndexStart(indexID), GroupID: laggingGroupID})
		}
	}
	rangemap.SortEdits(edits)
	s.publish(&metapb.Update{CatalogVersion: s.view.Timestamp + 1, Tables: tables, RangeEdits: rangemap.AppendEdits(nil, edits)})
}

// ListReplacedTables returns the versions of tables that rewrites have replaced. They must not be modified.
func (m *Machine) ListReplacedTables() []*metapb.ReplacedTable {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Clone(m.state.replacedTables)
}
