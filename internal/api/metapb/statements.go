package metapb

import (
	"cmp"
	"maps"
	"slices"
)

// MaxStatementCount bounds the statements about which a gateway keeps statistics, and those of a reply.
const MaxStatementCount = 1000

// AddStatements merges the statistics of another gateway into r, which keeps the statements with the most time.
func (r *SessionsReply) AddStatements(statements []*StatementStatistics) {
	byID := map[uint64]*StatementStatistics{}
	for _, added := range slices.Concat(r.Statements, statements) {
		total := byID[added.QueryId]
		if total == nil {
			byID[added.QueryId] = added
			continue
		}
		total.CallCount += added.CallCount
		total.RowCount += added.RowCount
		total.KeyCount += added.KeyCount
		total.TotalNanoseconds += added.TotalNanoseconds
		total.MaxNanoseconds = max(total.MaxNanoseconds, added.MaxNanoseconds)
	}
	sorted := slices.SortedFunc(maps.Values(byID), func(a, b *StatementStatistics) int { return cmp.Compare(b.TotalNanoseconds, a.TotalNanoseconds) })
	r.Statements = sorted[:min(len(sorted), MaxStatementCount)]
}
