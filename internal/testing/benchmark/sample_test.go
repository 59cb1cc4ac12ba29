package benchmark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

func TestSampleStringCountsErrorsByClass(t *testing.T) {
	const expectedPrefix = "500/s, goodput 400/s, 1.00 cores, 2000.0 µs CPU each, p50 2.00 ms, p99 9.00 ms"
	sample := Sample{Rate: 500, Goodput: 400, BusyCores: 1, P50: 2, P99: 9}
	require.Equal(t, expectedPrefix, sample.String())

	sample.Errors = map[string]*workload.ErrorResult{"dropped": {Count: 3}, "53000": {Count: 1}}
	require.Equal(t, expectedPrefix+", 1 failed (53000), 3 failed (dropped)", sample.String())
}
