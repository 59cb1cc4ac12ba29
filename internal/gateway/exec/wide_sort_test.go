package exec

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

func TestSortOfUnevenRowsFitsASmallBudget(t *testing.T) {
	t.Parallel()
	const rowCount = 2000
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newStorage(random, rowCount, func(int) (parent, rank types.Datum, payloadBytes int) {
			return types.Null, types.Null, random.IntN(560) * (1 + random.IntN(32)/31*19)
		})
		s.rangeEntryCount = int(seed%4) * 40
		b := &planBuilder{t: t}
		scan, columns := b.newTableScan(idColumn, payloadColumn)
		sort := &plan.Sort{Keys: []plan.SortKey{{Column: plan.Column{Slot: columns[0].Slot, Type: types.Int8}, Descending: true}}}
		rows, err := runProgram(t.Context(), t, b.compile([]plan.Step{scan, sort}, columns...), s, Options{BudgetBytes: (80 + random.IntN(40)) << 10}, allRows)
		require.NoError(t, err, "seed %d", seed)
		require.Len(t, rows, rowCount)
	}
}
