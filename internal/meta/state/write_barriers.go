package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// listTablesWithChangedBarriers returns the tables that result from the barrier changes of request.
func (s *state) listTablesWithChangedBarriers(request *metapb.CatalogChange) (tables []*metapb.Table) {
	for _, change := range request.WriteBarriers {
		table := s.view.Catalog.GetTable(change.TableId)
		isReplaced := slices.ContainsFunc(request.Tables, func(other *metapb.TableChange) bool { return other.TableId == change.TableId })
		if table == nil || isReplaced || change.IsRemoval && table.WriteBarrier.GetTransactionId() != change.TransactionId {
			continue
		}
		table = proto.CloneOf(table)
		table.WriteBarrier = nil
		if !change.IsRemoval {
			// The commit of request gets the next timestamp.
			table.WriteBarrier = &metapb.WriteBarrier{
				TransactionId: change.TransactionId, Timestamp: s.view.Timestamp + 1, AdmitsWriters: change.AdmitsWriters, PausesAllWriters: change.PausesAllWriters,
			}
		}
		tables = append(tables, table)
	}
	return tables
}

func isRefusedByWriteBarrier(table *metapb.Table, writer *metapb.TransactionRef) bool {
	return writer.Snapshot < table.WriteBarrier.GetTimestamp() && writer.Id != table.WriteBarrier.TransactionId && !table.WriteBarrier.AdmitsWriters
}
