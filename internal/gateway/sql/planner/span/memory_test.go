package span_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

var errMemoryRefused = errors.New("memory refused")

type limitedMemory int

func (m limitedMemory) ReserveTotal(totalBytes int) error {
	if totalBytes > int(m) {
		return errMemoryRefused
	}
	return nil
}

func TestKeysAreReservedBeforeTheyAreBuilt(t *testing.T) {
	const limitBytes = 64 << 10
	descriptor, _ := plannertest.NewCatalog(t, 1, "CREATE TABLE t (url text, id int, PRIMARY KEY (url, id))").GetTable("t")
	text := "url = '" + strings.Repeat("u", 2000) + "' AND id = ANY('{" + strings.Repeat("1,2,", 1000) + "3}')"
	_, table, predicates := analyzeCondition(t, descriptor, text)
	scan, spans := span.Derive(table, descriptor.Indexes[0].Layout, predicates, func() bool { return false })[0], &plan.Spans{}
	require.ErrorIs(t, scan.Builder.AppendSpans(&expr.Context{Memory: limitedMemory(limitBytes)}, nil, spans), errMemoryRefused)
	require.LessOrEqual(t, cap(spans.Keys), limitBytes)
}
