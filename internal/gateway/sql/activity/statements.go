package activity

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/password"
)

// StatementCounters counts the successful executions of one statement on this gateway.
type StatementCounters struct {
	queryID                                                   uint64
	query                                                     string
	callCount, rowCount, keyCount, totalDuration, maxDuration atomic.Int64
	isRemoved                                                 atomic.Bool
}

// IsListed reports whether the counters, which may be nil, are still part of the statistics.
func (c *StatementCounters) IsListed() bool { return c != nil && !c.isRemoved.Load() }

// Record adds one execution.
func (c *StatementCounters) Record(duration time.Duration, rowCount int64, keyCount int) {
	c.callCount.Add(1)
	c.rowCount.Add(rowCount)
	c.keyCount.Add(int64(keyCount))
	c.totalDuration.Add(int64(duration))
	for longest := c.maxDuration.Load(); int64(duration) > longest; longest = c.maxDuration.Load() {
		c.maxDuration.CompareAndSwap(longest, int64(duration))
	}
}

// statementTable has the counters of a gateway, by query ID.
type statementTable struct {
	mutex sync.Mutex
	byID  map[uint64]*StatementCounters
}

// FindCounters returns the counters of a statement whose literals have been replaced by parameters.
func (r *Registry) FindCounters(normalizedText string) *StatementCounters {
	table, queryID := &r.statements, xxhash.Sum64String(normalizedText)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if counters := table.byID[queryID]; counters != nil {
		return counters
	}
	if table.byID == nil || len(table.byID) == metapb.MaxStatementCount {
		table.keepLongest(metapb.MaxStatementCount / 2)
	}
	table.byID[queryID] = &StatementCounters{queryID: queryID, query: strings.Clone(password.Truncate(normalizedText, maxReportedTextBytes))}
	return table.byID[queryID]
}

// keepLongest removes all but the count statements with the most time. The caller holds the mutex.
func (t *statementTable) keepLongest(count int) {
	sorted := slices.SortedFunc(maps.Values(t.byID), func(a, b *StatementCounters) int { return cmp.Compare(b.totalDuration.Load(), a.totalDuration.Load()) })
	t.byID = map[uint64]*StatementCounters{}
	for i, counters := range sorted {
		if i < count {
			t.byID[counters.queryID] = counters
		} else {
			counters.isRemoved.Store(true)
		}
	}
}

func (t *statementTable) serve(request *metapb.SessionsRequest) *metapb.SessionsReply {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if request.ResetsStatements {
		t.keepLongest(0)
	}
	reply := &metapb.SessionsReply{}
	for _, c := range t.byID {
		if c.callCount.Load() > 0 {
			reply.Statements = append(reply.Statements, &metapb.StatementStatistics{
				QueryId: c.queryID, Query: c.query, CallCount: c.callCount.Load(), RowCount: c.rowCount.Load(), KeyCount: c.keyCount.Load(),
				TotalNanoseconds: c.totalDuration.Load(), MaxNanoseconds: c.maxDuration.Load(),
			})
		}
	}
	return reply
}

// ListStatements returns the sums of all gateways, after it has discarded their statistics if isReset is set.
func (r *Registry) ListStatements(ctx context.Context, isReset bool) (statements []*metapb.StatementStatistics, silentGatewayCount uint32, err error) {
	request := &metapb.SessionsRequest{ListsStatements: true, ResetsStatements: isReset}
	reply, err := r.client.CallOtherGateways(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	reply.AddStatements(r.statements.serve(request).Statements)
	return reply.Statements, reply.SilentGatewayCount, nil
}
