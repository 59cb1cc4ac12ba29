package state

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// catalogChange is a metapb.CatalogChange that has passed its checks.
type catalogChange struct {
	tables                []*metapb.Table
	droppedTableIDs       []uint32
	droppedIndexIDs       []uint32
	droppedCounters       []string
	retiredCounters       map[string]uint64
	defersCounterDeletion bool
	settings              *metapb.DatabaseSettings
	// rewrittenTableIDs lists those of tables whose change is a rewrite.
	rewrittenTableIDs []uint32
	// rangeStarts are the sorted starts of the ranges of new indexes.
	rangeStarts [][]byte
}

func (s *state) checkCatalogChange(request *metapb.CatalogChange, snapshot uint64) (*catalogChange, *refusal) {
	catalog := s.view.Catalog
	if request.ExpectedCatalogVersion != 0 && request.ExpectedCatalogVersion != catalog.Version ||
		request.ExpectedTableNamesHash != 0 && request.ExpectedTableNamesHash != catalog.HashTableNames() {
		return nil, &refusal{outcome: metapb.Outcome_OUTCOME_TABLE_CHANGED}
	}
	if request.Settings != nil && request.Settings.Version != catalog.GetSettings().Version+1 {
		return nil, &refusal{outcome: metapb.Outcome_OUTCOME_TABLE_CHANGED}
	}
	for name, expectedValue := range request.RetiredCounters {
		if max(s.counters[name], 1) != expectedValue {
			return nil, &refusal{outcome: metapb.Outcome_OUTCOME_TABLE_CHANGED}
		}
	}
	change := &catalogChange{retiredCounters: request.RetiredCounters, droppedCounters: request.DroppedCounters, settings: request.Settings}
	change.defersCounterDeletion = request.DefersCounterDeletion
	for _, table := range request.Tables {
		switch current := catalog.GetTable(table.TableId); {
		case current.GetVersion() != table.ExpectedVersion, table.RequiresNoWrites && s.lastWrites[table.TableId] > max(snapshot, table.ScanTimestamp):
			return nil, &refusal{metapb.Outcome_OUTCOME_TABLE_CHANGED, current.GetName()}
		case table.Table == nil:
			change.droppedTableIDs = append(change.droppedTableIDs, table.TableId)
		case table.Table.Id != table.TableId || table.Table.Version <= table.ExpectedVersion:
			return nil, &refusal{metapb.Outcome_OUTCOME_INVALID, fmt.Sprintf("table %d at version %d cannot replace table %d at version %d",
				table.Table.Id, table.Table.Version, table.TableId, table.ExpectedVersion)}
		default:
			table.Table.IsUnverified = current.GetIsUnverified()
			change.tables = append(change.tables, table.Table)
			if table.IsRewrite {
				change.rewrittenTableIDs = append(change.rewrittenTableIDs, table.TableId)
			}
		}
	}
	change.tables = append(change.tables, s.listTablesWithChangedBarriers(request)...)
	next := catalog.Change(0, change.tables, change.droppedTableIDs)
	if name := findDuplicateName(next); name != "" {
		return nil, &refusal{metapb.Outcome_OUTCOME_NAME_TAKEN, name}
	}
	if holder := findAddedNameHolder(catalog, request); holder != nil {
		return nil, &refusal{metapb.Outcome_OUTCOME_TABLE_CHANGED, holder.Name}
	}
	if err := s.diffIndexes(change, collectIndexIDs(catalog), collectIndexIDs(next), request.SplitKeys); err != nil {
		return nil, &refusal{metapb.Outcome_OUTCOME_INVALID, err.Error()}
	}
	return change, nil
}

// diffIndexes sets the dropped indexes and the new ranges of change.
func (s *state) diffIndexes(change *catalogChange, before, after []uint32, splitKeys [][]byte) error {
	for _, indexID := range before {
		// A job creates the ranges of its indexes, and drops them when it can no longer attach files.
		if _, found := slices.BinarySearch(after, indexID); !found && !s.jobs.ownsIndex(indexID) {
			change.droppedIndexIDs = append(change.droppedIndexIDs, indexID)
		}
	}
	created := map[uint32]bool{}
	for _, indexID := range after {
		if _, found := slices.BinarySearch(before, indexID); found || s.jobs.ownsIndex(indexID) {
			continue
		}
		if indexID == math.MaxUint32 || s.view.Ranges.GetIndex(indexID) != nil {
			return fmt.Errorf("index ID %d is not available", indexID)
		}
		if s.findStandbySlot() != nil {
			return fmt.Errorf("the job that restored index %d has ended", indexID)
		}
		created[indexID] = true
		change.rangeStarts = append(change.rangeStarts, rangemap.GetIndexStart(indexID))
	}
	if len(created) > 0 && len(s.groupProgress) == 0 {
		return fmt.Errorf("the cluster has no group yet: %d stores have registered", len(s.view.Topology.ListStores()))
	}
	if len(created) > 0 && len(s.listGroupsForNewRanges()) == 0 {
		return errNoOpenGroup
	}
	for _, key := range splitKeys {
		if len(key) < encoding.IndexIDLength || !created[encoding.GetIndexID(key)] {
			return fmt.Errorf("split key %x is not in a new index", key)
		}
	}
	change.rangeStarts = sortKeys(append(change.rangeStarts, splitKeys...))
	return nil
}

// sortKeys sorts keys and removes duplicates.
func sortKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

func collectIndexIDs(catalog *feed.Catalog) []uint32 {
	var indexIDs []uint32
	for _, table := range catalog.Tables {
		for _, index := range table.Indexes {
			indexIDs = append(indexIDs, index.Id)
		}
	}
	slices.Sort(indexIDs)
	return slices.Compact(indexIDs)
}

// findDuplicateName returns a name that two tables or indexes have, or "".
func findDuplicateName(catalog *feed.Catalog) string {
	var names []string
	for _, table := range catalog.Tables {
		names = append(names, table.Name)
		for _, index := range table.Indexes {
			names = append(names, index.Name)
		}
	}
	slices.Sort(names)
	for i := 1; i < len(names); i++ {
		if names[i] != "" && names[i] == names[i-1] {
			return names[i]
		}
	}
	return ""
}

// findAddedNameHolder returns an entry that request leaves alone and that has one of its added names, or nil.
func findAddedNameHolder(catalog *feed.Catalog, request *metapb.CatalogChange) *metapb.Table {
	if len(request.AddedNames) == 0 {
		return nil
	}
	isAdded, isChanged := map[string]bool{}, map[uint32]bool{}
	for _, name := range request.AddedNames {
		isAdded[name] = true
	}
	for _, table := range request.Tables {
		isChanged[table.TableId] = true
	}
	for _, table := range catalog.Tables {
		if isChanged[table.Id] {
			continue
		}
		for name := range table.IterateNames {
			if isAdded[name] {
				return table
			}
		}
	}
	return nil
}

func (s *state) applyCounterChanges(change *catalogChange) {
	for name, nextValue := range change.retiredCounters {
		s.counters[name] = metapb.RetiredCounterValue + nextValue
	}
	if !change.defersCounterDeletion {
		for _, name := range change.droppedCounters {
			delete(s.counters, name)
		}
		return
	}
	for _, name := range slices.AppendSeq(slices.Clone(change.droppedCounters), maps.Keys(change.retiredCounters)) {
		s.counters[name] = metapb.RetiredCounterValue | max(s.counters[name], 1)
		s.counterRetirements[name] = s.view.Timestamp
	}
}

// deleteRetiredCounters removes the counters that the catalog of no snapshot or slot has.
func (s *state) deleteRetiredCounters() {
	for name, timestamp := range s.counterRetirements {
		if timestamp <= s.getOldestNeededTimestamp() {
			delete(s.counters, name)
			delete(s.counterRetirements, name)
		}
	}
}

// applyCatalogChange applies change at the current timestamp.
func (s *state) applyCatalogChange(change *catalogChange) {
	edits := s.placeNewRanges(change.rangeStarts)
	for _, start := range change.rangeStarts {
		s.rangeFloors[encoding.GetIndexID(start)]++
	}
	for _, indexID := range change.droppedIndexIDs {
		s.droppedIndexes[indexID] = s.view.Timestamp
	}
	for _, tableID := range change.droppedTableIDs {
		// The last use of a sequence does not depend on its lock entry, and ends with collectGarbage.
		if !metapb.IsSequenceLockEntryID(tableID) {
			delete(s.lastWrites, tableID)
		}
	}
	s.applyCounterChanges(change)
	s.recordReplacedTables(change)
	s.applyUpdate(&metapb.Update{
		CatalogVersion:  s.view.Timestamp,
		Tables:          change.tables,
		Settings:        change.settings,
		DroppedTableIds: change.droppedTableIDs,
		RangeEdits:      rangemap.AppendEdits(nil, edits),
	})
}
