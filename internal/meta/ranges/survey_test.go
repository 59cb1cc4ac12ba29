package ranges

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newImportedSimulation returns 333 ranges of 16 MiB in each group, of which no sample has told.
func newImportedSimulation(t *testing.T) *simulation {
	const groupCount, rangeCount = 24, 8000
	s := newSimulation(t, groupCount, listEvenSplits(rangeCount*16*rowsPerMiB, rangeCount)...)
	s.end = rangeCount * 16 * rowsPerMiB
	return s
}

func TestImportedRangesAreMeasuredQuicklyAndLeftAlone(t *testing.T) {
	s := newImportedSimulation(t)
	s.rangeScanDuration = 50 * time.Microsecond
	for range 2 {
		s.requireNoRebalancing(1, nil)
		require.False(t, s.balancer.IsSettled())
		s.requireNoRebalancing(3, nil)
		require.True(t, s.balancer.IsSettled())
		s.requireNoRebalancing(200, func() { s.sample(100_000, 0, s.pickBetween(0, s.end)) })
		s.changeLeader()
	}
}

func TestSlowMeasurementsArePaced(t *testing.T) {
	s := newImportedSimulation(t)
	s.rangeScanDuration = 200 * time.Millisecond
	s.run(100, nil)
	require.EqualValues(t, 24*34*16*rowsPerMiB, s.scannedRows, "a group scans in every third round")
}

func TestLoadedClusterFillsNewGroups(t *testing.T) {
	const rowCount = 240 * rowsPerMiB
	s := newSimulation(t, 3)
	s.load(rowCount)
	traffic := func() { s.sample(300_000, 0, s.pickBetween(0, rowCount)) }
	s.run(200, traffic)
	for i := range 6 {
		s.AddGroup(fmt.Sprint("added-", i))
	}
	s.run(60, traffic)
	for _, count := range s.countRows(0, rowCount) {
		require.InEpsilon(t, rowCount/9, count, 0.25)
	}
}

func TestNewGroupsGetTheirShareOfUnevenReads(t *testing.T) {
	const rowCount, hotRowCount = 6 * rowsPerMiB, rowsPerMiB
	s := newSimulation(t, 3, listEvenSplits(rowCount, 540)...)
	s.end = rowCount
	traffic := func() { s.sample(30_000, 0, s.pickBetween(0, hotRowCount)) }
	s.run(60, traffic)
	for i := range 6 {
		s.AddGroup(fmt.Sprint("added-", i))
	}
	s.run(30, traffic)
	for _, count := range s.countRows(0, hotRowCount) {
		require.InEpsilon(t, hotRowCount/9, count, 0.25)
	}
	s.requireNoRebalancing(100, traffic)
}

func TestSmallImportedIndexIsLeftAlone(t *testing.T) {
	const rowCount = 30 * rowsPerMiB
	s := newSimulation(t, 24, listEvenSplits(rowCount, 10)...)
	s.end = rowCount
	s.requireNoRebalancing(100, nil)
}

func TestNoRangeMovesWhileAllDisksAreNearTheirReserve(t *testing.T) {
	s := newSimulation(t, 2)
	s.usedDiskShares = map[uint32]float64{1: 0.999, 2: 0.999}
	s.load(200 * rowsPerMiB)
	s.run(100, nil)
	require.Zero(t, s.movedRows)
}
