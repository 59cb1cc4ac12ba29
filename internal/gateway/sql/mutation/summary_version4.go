package mutation

import (
	"hash/maphash"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Summary describes what one statement has changed in a published table. It replaces the events in a transaction of cluster version 4.
type Summary struct {
	Definition catalog.PublishedDefinition
	Operations []catalog.Operation
	// UsedColumns has the positions of the columns that a subscriber needs to apply the changes.
	UsedColumns []int
	// ChangesKey reports an update of a primary key.
	ChangesKey bool
	// KeyHashes has the primary keys of each operation. It is nil unless a publication omits an operation.
	KeyHashes map[catalog.Operation][]uint64
	// OmitsKeys reports that KeyHashes is incomplete. So is that of each later summary.
	OmitsKeys bool
	// totalKeyCount includes the keys of the earlier summaries.
	totalKeyCount int
}

// maxKeyHashCount bounds the memory of a transaction's summaries.
const maxKeyHashCount = 1 << 19

var keyHashSeed = maphash.MakeSeed()

// NewSummary returns the summary of a statement that has not yet changed a row. earlier has those of its transaction.
func NewSummary(definition catalog.PublishedDefinition, earlier []*Summary) *Summary {
	s := &Summary{Definition: definition}
	if len(earlier) > 0 {
		s.totalKeyCount = earlier[len(earlier)-1].totalKeyCount
	}
	for _, member := range definition.Memberships {
		if !slices.Contains(member.Operations, catalog.PublishUpdate) || !slices.Contains(member.Operations, catalog.PublishDelete) {
			s.KeyHashes = map[catalog.Operation][]uint64{}
		}
	}
	return s
}

// summarizeChange takes the arguments of recordChange.
func (w *Writer) summarizeChange(table *catalog.Table, oldRow, newRow []types.Datum) {
	s, primary := w.Events.Summary, table.GetPrimaryIndex()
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
	for position := range table.Columns {
		isUsed := oldRow != nil && table.ReplicaIdentity == catalog.ReplicaIdentityFull ||
			oldRow == nil && !newRow[position].IsNull() || operation == catalog.PublishUpdate && !oldRow[position].IsIdentical(newRow[position])
		if index, isKnown := slices.BinarySearch(s.UsedColumns, position); isUsed && !isKnown {
			s.UsedColumns = slices.Insert(s.UsedColumns, index, position)
		}
	}
	if s.KeyHashes != nil && (operation != catalog.PublishUpdate || !s.canIgnoreUpdate(oldRow, newRow)) {
		w.key, _ = primary.Layout.AppendKey(w.key[:0], keyRow)
		s.addKey(operation, w.key)
	}
}

// canIgnoreUpdate reports whether an update changes nothing, and no publication sends it but omits a later deletion of its row.
func (s *Summary) canIgnoreUpdate(oldRow, newRow []types.Datum) bool {
	columnCount := len(s.Definition.Table.Columns)
	return slices.EqualFunc(oldRow[:columnCount], newRow[:columnCount], types.Datum.IsIdentical) && !slices.ContainsFunc(s.Definition.Memberships, func(member catalog.Membership) bool {
		return slices.Contains(member.Operations, catalog.PublishUpdate) && !slices.Contains(member.Operations, catalog.PublishDelete)
	})
}

func (s *Summary) addKey(operation catalog.Operation, key []byte) {
	if s.OmitsKeys = s.totalKeyCount == maxKeyHashCount; !s.OmitsKeys {
		s.totalKeyCount++
		s.KeyHashes[operation] = append(s.KeyHashes[operation], maphash.Bytes(keyHashSeed, key))
	}
}
