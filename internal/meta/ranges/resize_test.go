package ranges

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
)

// newSettledSimulation has rangeCount ranges of 16 MiB.
func newSettledSimulation(t *testing.T, groupCount int, rangeCount int64) *simulation {
	s := newSimulation(t, groupCount, listEvenSplits(rangeCount*16*rowsPerMiB, rangeCount)...)
	s.end = rangeCount * 16 * rowsPerMiB
	s.run(12, nil)
	require.True(t, s.balancer.IsSettled())
	return s
}

func (s *simulation) drainGroups(groupIDs ...uint32) {
	for _, groupID := range groupIDs {
		record := proto.CloneOf(s.GetView().Topology.GetGroup(groupID).GroupRecord)
		record.Version, record.IsDraining = record.Version+1, true
		s.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{record}}, nil)
	}
}

func TestDrainingSurvivesElectionsAndReportsProgress(t *testing.T) {
	s := newSettledSimulation(t, 6, 600)
	s.drainGroups(4, 5, 6)
	s.run(3, nil)
	progress := s.balancer.GetProgress()
	require.Positive(t, progress.CopiedBytes)
	require.EqualValues(t, s.end*rowBytes/2, progress.CopiedBytes+progress.RemainingBytes)
	s.changeLeader()
	s.run(2, nil)
	require.False(t, s.balancer.IsSettled())
	require.True(t, s.balancer.IsLosingRanges(4))

	s.run(20, nil)
	require.Equal(t, []int64{s.end / 3, s.end / 3, s.end / 3, 0, 0, 0}, s.countRows(0, s.end))
	require.Equal(t, s.end/2, s.movedRows)
	require.True(t, s.balancer.IsSettled())
	require.False(t, s.balancer.IsLosingRanges(4))
	require.Nil(t, s.balancer.GetProgress())
}

func TestDrainingMovesAnIndexThatIsBeingLoaded(t *testing.T) {
	s := newSettledSimulation(t, 2, 4)
	s.drainGroups(2)
	s.load(s.end)
	require.Zero(t, s.countRows(0, s.end)[1])
}

func TestDrainingLeavesTwiceTheReserve(t *testing.T) {
	const spareBytes = 100 << 20
	for _, heldRoundCount := range []int{0, 10} {
		s := newSettledSimulation(t, 3, 300)
		s.drainGroups(3)
		empty := diskspace.Usage{CapacityBytes: 1 << 40}
		initialCounts := s.countRows(0, s.end)
		// Each report is one round old.
		reportedCounts := initialCounts
		reportDisks := func() {
			s.usedDiskShares = map[uint32]float64{}
			for index, count := range reportedCounts {
				freeBytes := int64(2*empty.GetReserveBytes()) + int64(index+1)*spareBytes - (count-initialCounts[index])*rowBytes
				s.usedDiskShares[uint32(index+1)] = 1 - float64(freeBytes)/float64(empty.CapacityBytes)
			}
			reportedCounts = s.countRows(0, s.end)
		}
		s.holdsMove = func(*storepb.Move) bool { return true }
		s.run(heldRoundCount, reportDisks)
		s.holdsMove = nil
		s.run(30, reportDisks)
		for index, count := range s.countRows(0, s.end)[:2] {
			require.EqualValues(t, (index+1)*6*16*rowsPerMiB, count-initialCounts[index], "six ranges fit in each spareBytes")
		}
	}
}

func TestCancelledMovesStallADrainAndAreRetried(t *testing.T) {
	s := newSettledSimulation(t, 2, 4)
	s.drainGroups(2)
	s.cancelsMoves = true
	s.run(int(drainStallTimeout.Seconds())+1, nil)
	require.False(t, s.balancer.IsLosingRanges(2))
	s.cancelsMoves = false
	s.run(10, nil)
	require.Zero(t, s.countRows(0, s.end)[1])
}

func TestFillingContinuesBesideASlowMoveAndAfterCancellations(t *testing.T) {
	s := newSettledSimulation(t, 6, 1200)
	for index := range 6 {
		s.AddGroup(fmt.Sprint("added-", index))
	}
	s.holdsMove = func(move *storepb.Move) bool { return move.Id == 1 }
	s.run(20, nil)
	require.Len(t, s.ListMoves(), 1)
	require.Greater(t, s.movedRows, s.end*45/100)

	s.holdsMove, s.cancelsMoves = nil, true
	s.run(30, nil)
	require.False(t, s.balancer.IsSettled())
	s.cancelsMoves = false
	s.run(20, nil)
	counts := s.countRows(0, s.end)
	require.InEpsilon(t, slices.Max(counts), slices.Min(counts), fillTolerance)
	require.LessOrEqual(t, s.movedRows, s.end/2)
	require.True(t, s.balancer.IsSettled())
}
