package ranges

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestHotRangeIsSplitAtSeveralKeysAtOnce(t *testing.T) {
	const hotRowCount = 20_000
	s := newSettledSimulation(t, 12, 24)
	s.run(20, func() { s.sample(300_000, 0, s.pickBetween(0, hotRowCount)) })
	require.Less(t, slices.Max(s.countRows(0, hotRowCount)), int64(hotRowCount/4))
}

// getUtilizations returns the CPU that uniform reads take of each store, where an even share takes evenUtilizations.
func (s *simulation) getUtilizations(evenUtilizations []float64) (utilizations []float64) {
	for index, rowCount := range s.countRows(0, s.end) {
		utilizations = append(utilizations, evenUtilizations[index]*float64(rowCount)*float64(len(evenUtilizations))/float64(s.end))
	}
	return utilizations
}

func (s *simulation) newUniformTraffic(readCount int64, evenUtilizations []float64) func() {
	return func() {
		s.sample(readCount, 0, s.pickBetween(0, s.end))
		for index, utilization := range s.getUtilizations(evenUtilizations) {
			s.balancer.AddLoadReport(uint32(index+1), &storepb.LoadReport{CpuUtilization: utilization})
		}
	}
}

func TestStoreWithCostlyReadsGivesRangesAwayForGood(t *testing.T) {
	s, evenUtilizations := newSettledSimulation(t, 4, 1600), []float64{0.95, 0.4, 0.4, 0.4}
	traffic := s.newUniformTraffic(80_000, evenUtilizations)
	s.run(300, traffic)
	require.LessOrEqual(t, slices.Max(s.getUtilizations(evenUtilizations)), 0.63)
	s.requireNoRebalancing(300, traffic)
}

func TestCPUThatMovesCannotRelieveMovesNothing(t *testing.T) {
	s := newSettledSimulation(t, 4, 40)
	s.requireNoRebalancing(100, s.newUniformTraffic(80_000, []float64{0.95, 0.9, 0.8, 0.8}))
	s.requireNoRebalancing(100, s.newUniformTraffic(0, []float64{0, 0, 0, 0}))
	s.requireNoRebalancing(100, s.newUniformTraffic(400, []float64{0.95, 0.1, 0.1, 0.1}))
}
