package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsDemand(t *testing.T) {
	controller := processorController{count: 32, maxCount: 32}
	// runSamples offers demand cores of work, of which the process gets at most share per processor.
	runSamples := func(sampleCount int, demand, share float64) int {
		for range sampleCount {
			busyCoreCount, delay := min(demand, share*float64(controller.count)), time.Duration(0)
			if busyCoreCount < demand {
				delay = 10 * time.Millisecond
			}
			controller.update(busyCoreCount, delay)
		}
		return controller.count
	}
	require.Equal(t, 32, runSamples(shrinkSampleCount-1, 0, 1))
	require.Equal(t, minProcessorCount, runSamples(1, 0, 1))
	require.Equal(t, 32, runSamples(6, 100, 1))
	require.Equal(t, 7, runSamples(20, 5, 1))
	runSamples(20, 0, 1)
	require.GreaterOrEqual(t, runSamples(4, 5, 0.5), 10, "a machine that withholds cores must not look idle")
}
