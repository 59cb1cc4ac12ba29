package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchNeitherFaultsNorAllocates(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(10, func() {
		var values [1000]int
		Value(&values)
		Value((*[1000]int)(nil))
		Slice(values[3:])
		Slice([]int(nil))
	}))
}
