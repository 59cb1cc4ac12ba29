package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorFloorRisesAtOnceAndExpires(t *testing.T) {
	var floor processorFloor
	for index, step := range []struct {
		busyCoreCount float64
		isRequested   bool
		expectedCount int
	}{{4, false, 0}, {1, true, 3}, {4, true, 12}, {2, true, 12}, {2, true, 6}, {4, false, 6}, {4, false, 0}} {
		load := processorLoad{duration: spareProcessorDuration / 2, busyCoreCount: step.busyCoreCount}
		require.Equal(t, step.expectedCount, floor.update(load, step.isRequested), "step %d", index)
	}
}
