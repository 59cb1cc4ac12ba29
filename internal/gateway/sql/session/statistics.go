package session

import (
	"cmp"
	"fmt"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/activity"
)

func (c *components) findCounters(prepared *preparedStatement, compiled *compiledPlan) *activity.StatementCounters {
	counters := compiled.counters.Load()
	if !counters.IsListed() {
		counters = c.engine.registry.FindCounters(prepared.cached.GetNormalizedText())
		compiled.counters.Store(counters)
	}
	return counters
}

func (h functionHost) ListStatements(isReset bool) ([]*metapb.StatementStatistics, error) {
	if err := cmp.Or(h.transaction.ConfirmSnapshot(h.getContext()), h.GetPrincipal().CheckSuperuser("use pg_stat_statements")); err != nil {
		return nil, err
	}
	statements, silentGatewayCount, err := h.engine.registry.ListStatements(h.getContext(), isReset)
	if silentGatewayCount > 0 {
		h.sendWarning(pgerrcode.Warning, fmt.Sprintf("pg_stat_statements lacks %d gateways that did not answer", silentGatewayCount))
	}
	return statements, err
}

func (h functionHost) GetIndexSizes() (_ map[uint32]uint64, err error) {
	if h.indexSizes == nil {
		h.indexSizes, err = h.engine.services.Client.FetchIndexSizes(h.getContext())
	}
	return h.indexSizes, err
}
