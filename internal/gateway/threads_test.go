package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadController(t *testing.T) {
	controller := threadController{threadCount: 12, maxThreadCount: 12}
	run := func(demandCoreCount float64, sampleCount int) int {
		for range sampleCount {
			controller.addSample(min(demandCoreCount, float64(controller.threadCount)))
		}
		return controller.threadCount
	}
	require.Equal(t, 12, run(2.5, threadSampleCount-1), "it shrinks only after a full window")
	require.Equal(t, 4, run(2.5, 1))
	require.Equal(t, 4, run(0, threadSampleCount-1), "a pause keeps the threads")
	require.Equal(t, minThreadCount, run(0, 1))
	require.Equal(t, 12, run(20, 3), "a surge gets every thread within three samples")
}
