package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitCountIsExactForUnevenRows(t *testing.T) {
	f := newFixture(t, "--disable-balancer")
	f.execute("UPDATE items SET note = repeat('y', 100000) WHERE id % 100 = 0")
	for _, count := range []int{70, 900, rowCount + 1} {
		require.NoError(t, f.Split(t.Context(), "items", count, nil))
		require.EqualValues(t, 2*min(count, rowCount), f.getStatus().RangeCount)
	}
}
