package session

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/activity"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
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
	h.warnOfSilentGateways("pg_stat_statements", silentGatewayCount)
	return statements, err
}

func (h functionHost) ListContention(isReset bool) ([]*metapb.KeyContention, error) {
	if err := h.transaction.ConfirmSnapshot(h.getContext()); err != nil {
		return nil, err
	}
	if err := h.GetPrincipal().CheckSuperuser("reset ordex_contention"); err != nil && isReset {
		return nil, err
	}
	entries, silentGatewayCount, err := h.engine.registry.ListContention(h.getContext(), isReset)
	h.warnOfSilentGateways("ordex_contention", silentGatewayCount)
	return entries, err
}

func (h functionHost) ListUsage(isReset bool) (map[uint32]*metapb.IndexUsage, error) {
	if err := h.transaction.ConfirmSnapshot(h.getContext()); err != nil {
		return nil, err
	}
	if err := h.GetPrincipal().CheckSuperuser("call pg_stat_reset"); err != nil && isReset {
		return nil, err
	}
	counts, silentGatewayCount, err := h.engine.registry.ListUsage(h.getContext(), isReset)
	h.warnOfSilentGateways("each count", silentGatewayCount)
	return counts, err
}

func (h functionHost) warnOfSilentGateways(relationName string, count uint32) {
	if count > 0 {
		h.sendWarning(pgerrcode.Warning, fmt.Sprintf("%s lacks %d gateways that did not answer", relationName, count))
	}
}

func (functionHost) FormatKey(table *catalog.Table, index *catalog.Index, key []byte) string {
	return strings.TrimPrefix(mutation.DescribeKey(table, index, key, nil), "Key ")
}

func (h functionHost) GetIndexSizes() (_ map[uint32]uint64, err error) {
	if h.indexSizes == nil {
		h.indexSizes, err = h.engine.services.Client.FetchIndexSizes(h.getContext())
	}
	return h.indexSizes, err
}
