package mutation

import (
	"hash/maphash"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Summary describes what consecutive statements have changed in a published table. It replaces the events in a transaction of cluster version 4.
type Summary struct {
	Definition catalog.PublishedDefinition
	Operations []catalog.Operation
	// UsedColumns has the positions of the columns that a subscriber needs to apply the changes.
	UsedColumns []int
	// ChangesKey reports an update of a primary key.
	ChangesKey bool
	// RowChanges are in order. They are only recorded if a publication omits updates or deletions.
	RowChanges []RowChange
	// UnrecordedOperations follow RowChanges, beyond the limit of the transaction. They have the first and the last use of each operation, in order.
	UnrecordedOperations []catalog.Operation
	recordsRows          bool
}

// RowChange has the hash of a primary key, and an index in Summary.Operations.
type RowChange struct {
	KeyHash        uint64
	OperationIndex uint8
}

// Summaries are those of a transaction. A copy that is made between two statements does not see later changes, as a savepoint requires.
type Summaries struct {
	List         []Summary
	keyHashCount int
}

// maxKeyHashCount bounds the memory of a transaction's summaries.
const maxKeyHashCount = 1 << 19

var keyHashSeed = maphash.MakeSeed()

// BeginStatement returns the index of the summary for a statement's changes of rows. It continues the table's last one if possible.
func (s *Summaries) BeginStatement(definition catalog.PublishedDefinition) int {
	s.List = slices.Clone(s.List)
	for index, last := range slices.Backward(s.List) {
		if last.Definition.Table.ID != definition.Table.ID {
			continue
		}
		if last.Definition.Equal(definition) && !slices.Contains(last.Operations, catalog.PublishTruncate) {
			return index
		}
		break
	}
	s.List = append(s.List, Summary{Definition: definition, recordsRows: slices.ContainsFunc(definition.Memberships, func(member catalog.Membership) bool {
		return !slices.Contains(member.Operations, catalog.PublishUpdate) || !slices.Contains(member.Operations, catalog.PublishDelete)
	})})
	return len(s.List) - 1
}

// AddTruncation records a TRUNCATE.
func (s *Summaries) AddTruncation(definition catalog.PublishedDefinition) {
	s.List = append(s.List, Summary{Definition: definition, Operations: []catalog.Operation{catalog.PublishTruncate}})
}

// summarizeChange takes the arguments of recordChange.
func (w *Writer) summarizeChange(table *catalog.Table, oldRow, newRow []types.Datum) {
	s, primary := &w.Events.Summaries.List[w.Events.SummaryIndex], table.GetPrimaryIndex()
	operation, keyRow := catalog.PublishUpdate, oldRow
	switch {
	case oldRow == nil:
		operation, keyRow = catalog.PublishInsert, newRow
	case newRow == nil:
		operation = catalog.PublishDelete
	default:
		s.ChangesKey = s.ChangesKey || changesKeyRepresentation(primary, oldRow, newRow)
	}
	if !slices.Contains(s.Operations, operation) {
		s.Operations = append(s.Operations, operation)
	}
	isPublished := slices.ContainsFunc(s.Definition.Memberships, func(member catalog.Membership) bool { return slices.Contains(member.Operations, operation) })
	for position := 0; isPublished && position < len(table.Columns); position++ {
		isUsed := oldRow != nil && table.ReplicaIdentity == catalog.ReplicaIdentityFull ||
			oldRow == nil && !newRow[position].IsNull() || operation == catalog.PublishUpdate && !oldRow[position].IsIdentical(newRow[position])
		if index, isKnown := slices.BinarySearch(s.UsedColumns, position); isUsed && !isKnown {
			s.UsedColumns = slices.Insert(slices.Clip(s.UsedColumns), index, position)
		}
	}
	if s.recordsRows && (operation != catalog.PublishUpdate || !s.canIgnoreUpdate(oldRow, newRow)) {
		w.key, _ = primary.Layout.AppendKey(w.key[:0], keyRow)
		w.Events.Summaries.addKey(s, operation, w.key)
	}
}

// canIgnoreUpdate reports whether an update changes nothing, and no publication sends it but omits a later deletion of its row.
func (s *Summary) canIgnoreUpdate(oldRow, newRow []types.Datum) bool {
	columnCount := len(s.Definition.Table.Columns)
	return slices.EqualFunc(oldRow[:columnCount], newRow[:columnCount], types.Datum.IsIdentical) && !slices.ContainsFunc(s.Definition.Memberships, func(member catalog.Membership) bool {
		return slices.Contains(member.Operations, catalog.PublishUpdate) && !slices.Contains(member.Operations, catalog.PublishDelete)
	})
}

func (s *Summaries) addKey(summary *Summary, operation catalog.Operation, key []byte) {
	if s.keyHashCount < maxKeyHashCount {
		s.keyHashCount++
		summary.RowChanges = append(summary.RowChanges, RowChange{maphash.Bytes(keyHashSeed, key), uint8(slices.Index(summary.Operations, operation))})
		return
	}
	operations := summary.UnrecordedOperations
	if len(operations) > 0 && operations[len(operations)-1] == operation {
		return
	}
	first := slices.Index(operations, operation)
	later := slices.DeleteFunc(slices.Clone(operations[first+1:]), func(other catalog.Operation) bool { return other == operation })
	summary.UnrecordedOperations = slices.Concat(operations[:first+1], later, []catalog.Operation{operation})
}
