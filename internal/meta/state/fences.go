package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// listFencedTables returns the tables that result from the fence changes of request.
func (s *state) listFencedTables(request *metapb.CatalogChange) (tables []*metapb.Table) {
	for _, change := range request.Fences {
		table := s.view.Catalog.GetTable(change.TableId)
		isReplaced := slices.ContainsFunc(request.Tables, func(other *metapb.TableChange) bool { return other.TableId == change.TableId })
		if table == nil || isReplaced || change.IsRemoval && table.WriteFence.GetTransactionId() != change.TransactionId {
			continue
		}
		table = proto.CloneOf(table)
		table.WriteFence = nil
		if !change.IsRemoval {
			// The commit of request gets the next timestamp.
			table.WriteFence = &metapb.WriteFence{TransactionId: change.TransactionId, Timestamp: s.view.Timestamp + 1, AdmitsWriters: change.AdmitsWriters}
		}
		tables = append(tables, table)
	}
	return tables
}

func isFencedOut(table *metapb.Table, writer *metapb.TransactionRef) bool {
	return writer.Snapshot < table.WriteFence.GetTimestamp() && writer.Id != table.WriteFence.TransactionId && !table.WriteFence.AdmitsWriters
}
