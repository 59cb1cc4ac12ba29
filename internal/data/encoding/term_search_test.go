package encoding

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

// It counts the allocations of the process, so it must not be parallel.
func TestNestedAlternativesTakeLinearMemory(t *testing.T) {
	const termCount, maxBytesPerTerm = 2000, 4 << 10
	var text strings.Builder
	for index := range termCount {
		fmt.Fprintf(&text, "a%d|(", index)
	}
	query := typestest.MustParse(types.TSQuery, text.String()+"a&b&c&d&e&f&g&h"+strings.Repeat(")", termCount))
	layout := &IndexLayout{Computation: &Computation{TermSources: []TermSource{{Type: types.TSVector}}}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	search := layout.NewSearch(0, "@@", query)
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), termCount*maxBytesPerTerm)
	clauses := search.ListClauses()
	require.Len(t, clauses, maxClauseCount)
	for _, clause := range clauses {
		require.Len(t, clause, termCount+1)
	}
}
