package ranges

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

const (
	tableID  = 1
	rowBytes = 128
	// rowsPerMiB converts the default thresholds, 4 to 64 MiB, to rows.
	rowsPerMiB = 1 << 20 / rowBytes
)

// simulation runs a balancer on simulated time, over one table whose rows are the integers in [first, end).
type simulation struct {
	*statetest.Driver
	t          testing.TB
	balancer   *Balancer
	random     *rand.Rand
	now        time.Time
	first, end int64

	unhealthyGroupID       uint32
	movedRows, scannedRows int64
	rangeScanDuration      time.Duration
	// holdsMove, unless nil, keeps a move from being decided, and cancelsMoves cancels the others.
	holdsMove    func(*storepb.Move) bool
	cancelsMoves bool
	// usedDiskShares is keyed by store ID, which is also the ID of the store's group.
	usedDiskShares map[uint32]float64
}

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelWarn)
	m.Run()
}

func encodeRow(row int64) []byte {
	return encoding.KeyColumn{Type: types.Int8}.Append(rangemap.GetIndexStart(tableID), types.NewInt(row))
}

func newSimulation(t testing.TB, groupCount int, splitRows ...int64) *simulation {
	s := &simulation{Driver: statetest.NewDriver(t, statetest.ListAddresses(groupCount)...), t: t, random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(0, 0)}
	s.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Sale)}, nil)
	s.changeLeader()
	change := statetest.NewTableChange(tableID)
	for _, row := range splitRows {
		change.SplitKeys = append(change.SplitKeys, encodeRow(row))
	}
	s.Commit(&metapb.Commit{CatalogChange: change})
	return s
}

func listEvenSplits(rowCount, rangeCount int64) (rows []int64) {
	for i := int64(1); i < rangeCount; i++ {
		rows = append(rows, i*rowCount/rangeCount)
	}
	return rows
}

func (s *simulation) changeLeader() {
	s.balancer = NewBalancer(Cluster{Machine: s.Machine, Propose: s.Propose, GetGroupStatus: func(groupID uint32) placement.GroupStatus {
		return placement.GroupStatus{LeaderStoreID: groupID, UnderReplicated: groupID == s.unhealthyGroupID}
	}, GetDiskUsage: func(storeID uint32) diskspace.Usage {
		return diskspace.Usage{CapacityBytes: 1 << 40, AvailableBytes: uint64((1 - s.usedDiskShares[storeID]) * (1 << 40))}
	}}, BalancerConfig{})
	s.balancer.random, s.balancer.measure = s.random, s.measure
}

// findRow returns the first row at or after key.
func (s *simulation) findRow(key []byte) int64 {
	low, high := s.first, s.end
	for low < high {
		if middle := (low + high) / 2; string(encodeRow(middle)) < string(key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (s *simulation) measure(_ context.Context, request *storepb.MeasureRequest) (sizes []*storepb.SpanSize, _ time.Duration, _ error) {
	s.balancer.mutex.Lock()
	defer s.balancer.mutex.Unlock()
	for _, span := range request.Spans {
		first, end := s.findRow(span.Start), s.findRow(span.End)
		size := &storepb.SpanSize{Bytes: uint64(end-first) * rowBytes, KeyCount: uint64(end - first)}
		for step, row := int64(request.SplitBytes/rowBytes), first; step > 0 && row+step < end; row += step {
			size.SplitKeys = append(size.SplitKeys, encodeRow(row+step))
		}
		sizes, s.scannedRows = append(sizes, size), s.scannedRows+end-first
	}
	return sizes, time.Millisecond + time.Duration(len(sizes))*s.rangeScanDuration, nil
}

// sample reports traffic as 100 samples of rows that pickRow draws.
func (s *simulation) sample(readCount, writeCount int64, pickRow func() int64) {
	const sampleCount = 100
	for range sampleCount {
		s.balancer.AddLoadReport(0, &storepb.LoadReport{Samples: []*storepb.LoadSample{{
			Key: encodeRow(pickRow()), ReadKeys: uint64(readCount / sampleCount),
			WrittenKeys: uint64(writeCount / sampleCount), WrittenBytes: uint64(writeCount * rowBytes / sampleCount),
		}}})
	}
}

func (s *simulation) pickBetween(first, end int64) func() int64 {
	return func() int64 { return first + s.random.Int64N(end-first) }
}

// load appends rows, in ascending order, within ten seconds.
func (s *simulation) load(rowCount int64) {
	s.run(10, func() {
		s.end += rowCount / 10
		s.sample(0, rowCount/10, s.pickBetween(s.end-rowCount/10, s.end))
	})
}

// run calls traffic, unless it is nil, and the balancer once a simulated second. Moves succeed at once.
func (s *simulation) run(seconds int, traffic func()) {
	for range seconds {
		if traffic != nil {
			traffic()
		}
		s.now = s.now.Add(time.Second)
		require.NoError(s.t, s.balancer.runRound(s.t.Context(), s.now, time.Second))
		for _, record := range s.ListMoves() {
			if s.holdsMove != nil && s.holdsMove(record.Move) {
				continue
			}
			step := &metapb.StepMoveCommand{MoveId: record.Move.Id}
			if s.cancelsMoves {
				s.Run(metapb.MethodDecideMove, step, nil)
			}
			for _, groupID := range state.ListMoveGroups(record.Move) {
				require.NotEqual(s.t, s.unhealthyGroupID, groupID)
				step.Positions = append(step.Positions, &metapb.Position{GroupId: groupID, Term: statetest.Term})
			}
			for _, span := range record.Move.Spans {
				if !s.cancelsMoves {
					s.movedRows += s.findRow(span.End) - s.findRow(span.Start)
				}
			}
			s.Run(metapb.MethodDecideMove, step, nil)
			s.Run(metapb.MethodEndMove, step, nil)
		}
	}
}

// countRows returns the rows of [first, end) in each group.
func (s *simulation) countRows(first, end int64) []int64 {
	view := s.GetView()
	counts := make([]int64, len(view.Topology.Groups)-1)
	for part := range view.Ranges.Clip(encodeRow(first), encodeRow(end)) {
		counts[part.GroupID-1] += s.findRow(part.End) - s.findRow(part.Start)
	}
	return counts
}

func (s *simulation) requireBalanced() {
	counts := s.countRows(s.first, s.end)
	mean := (s.end - s.first) / int64(len(counts))
	require.Less(s.t, slices.Max(counts), mean*8/5, "%v", counts)
	require.Greater(s.t, slices.Min(counts), mean/3, "%v", counts)
}

func (s *simulation) requireNoRebalancing(seconds int, traffic func()) {
	before := s.GetView().Timestamp
	s.run(seconds, traffic)
	require.Equal(s.t, before, s.GetView().Timestamp, "ranges were split, merged or moved")
}

func TestFreshTableSpreadsAndSettles(t *testing.T) {
	for _, mebibytes := range []int64{60, 300, 5000} {
		s := newSimulation(t, 12)
		s.load(mebibytes * rowsPerMiB)
		s.run(int(2*moveDelay.Seconds())+int(mebibytes/100), nil)
		s.requireBalanced()
		s.run(120, nil)
		require.Less(t, s.movedRows, s.end*6/5)
		s.requireNoRebalancing(300, nil)
	}
}

func TestRangesAvoidFullDisks(t *testing.T) {
	s := newSimulation(t, 4)
	s.usedDiskShares = map[uint32]float64{2: 0.85}
	s.load(2000 * rowsPerMiB)
	s.run(200, nil)
	counts := s.countRows(0, s.end)
	require.Zero(t, counts[1], "a disk that is low on space takes no range")
	require.Greater(t, counts[2], s.end/4)

	s.usedDiskShares = map[uint32]float64{1: 0.95, 2: 0.95, 3: 0.95, 4: 0.85}
	s.run(1, nil)
	require.Greater(t, s.countRows(0, s.end)[2], s.end/8, "nothing is shed if no disk has space")

	// The disk of store 3 is 90% full with a tenth of the rows.
	s.run(200, func() {
		s.usedDiskShares = map[uint32]float64{2: 0.85, 3: 0.85 + 0.5*float64(s.countRows(0, s.end)[2])/float64(s.end)}
	})
	require.LessOrEqual(t, s.countRows(0, s.end)[2], s.end/10)
	s.requireNoRebalancing(300, nil)
}

func TestBalancedTableIsLeftAlone(t *testing.T) {
	const rowCount = 400 * rowsPerMiB
	s := newSimulation(t, 12, listEvenSplits(rowCount, 24)...)
	before := s.GetView().Timestamp
	s.load(rowCount)
	traffic := func() { s.sample(2_000_000, 1000, s.pickBetween(0, rowCount)) }
	s.run(200, traffic)
	s.changeLeader()
	s.scannedRows = 0
	s.run(200, traffic)
	require.Equal(t, before, s.GetView().Timestamp)
	require.EqualValues(t, rowCount, s.scannedRows, "the new leader measures each range once")
}

func TestNewGroupsGetRangesAfterALeaderChange(t *testing.T) {
	const rowCount = 2000 * rowsPerMiB
	s := newSimulation(t, 6, listEvenSplits(rowCount, 60)...)
	s.load(rowCount)
	s.changeLeader()
	s.AddGroup("added-1")
	s.AddGroup("added-2")
	s.unhealthyGroupID = 8
	s.run(60, nil)
	require.Zero(t, s.countRows(0, rowCount)[7])
	s.unhealthyGroupID = 0
	s.run(60, nil)
	s.requireBalanced()
	require.Less(t, s.movedRows, int64(rowCount/3))
}

func TestFillingOfNewGroupsSurvivesElections(t *testing.T) {
	const groupCount, rangeCount, rowCount = 12, 600, 600 * 16 * rowsPerMiB
	for _, electionSecond := range []int{0, 1} {
		s := newSimulation(t, groupCount, listEvenSplits(rowCount, rangeCount)...)
		s.end = rowCount
		s.run(12, nil)
		for i := range groupCount {
			s.AddGroup(fmt.Sprint("added-", i))
		}
		s.run(electionSecond, nil)
		for range 3 {
			s.changeLeader()
			s.run(1, nil)
			require.False(t, s.balancer.IsSettled())
		}
		s.run(100, nil)
		counts := s.countRows(0, s.end)
		require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), int64(rowCount/rangeCount))
		require.True(t, s.balancer.IsSettled())

		// After the filling, an election does not revive its tolerance.
		s.end += 40 * rowsPerMiB
		s.changeLeader()
		s.requireNoRebalancing(100, nil)
	}
}

func TestEmptiedRangesMergeDownToTheRequestedCount(t *testing.T) {
	const rowCount = 600 * rowsPerMiB
	s := newSimulation(t, 6, listEvenSplits(rowCount, 3)...)
	s.load(rowCount)
	s.run(60, nil)
	require.Greater(t, len(s.ListOwners(tableID)), 10)
	s.run(10, func() {
		s.first += rowCount / 10
		s.sample(0, rowCount/10, s.pickBetween(s.first-rowCount/10, s.first))
	})
	s.run(1200, nil)
	require.Len(t, s.ListOwners(tableID), 3)
}

func TestHotRangeSplitsAndSpreads(t *testing.T) {
	const rowCount, hotRowCount = 120 * rowsPerMiB, 2000
	s := newSimulation(t, 12, listEvenSplits(rowCount, 12)...)
	s.load(rowCount)
	// A stride has no sampling noise, which would now and then push a group just below the threshold over it.
	row := int64(0)
	traffic := func() { s.sample(3_000_000, 0, func() int64 { row = (row + 1237) % hotRowCount; return row }) }
	s.run(1500, traffic)
	require.Less(t, slices.Max(s.countRows(0, hotRowCount)), int64(hotRowCount/4))
	s.requireNoRebalancing(200, traffic)
}

func TestHotRangeLeavesItsStores(t *testing.T) {
	const rowCount, hotRowCount, sharingCount = 120 * rowsPerMiB, 2000, 4
	s := newSimulation(t, 12, listEvenSplits(rowCount, 12)...)
	for groupID := uint32(2); groupID <= sharingCount; groupID++ {
		record := &replicationpb.GroupRecord{Id: groupID, Version: 2, Epoch: 1, StoreIds: []uint32{1}}
		s.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{record}}, nil)
	}
	s.load(rowCount)
	s.run(600, func() { s.sample(300_000, 0, s.pickBetween(0, hotRowCount)) })
	counts := s.countRows(0, hotRowCount)
	require.Less(t, counts[0], int64(hotRowCount/2))
	require.Zero(t, slices.Max(counts[1:sharingCount]))
}

func TestBusyClusterIgnoresShiftingHotKeysAndSmallGrowth(t *testing.T) {
	const rowCount = 120 * rowsPerMiB
	s := newSimulation(t, 12, listEvenSplits(rowCount, 1200)...)
	s.load(rowCount)
	var hotFirst, second int64
	s.run(600, func() {
		second++
		if second%30 == 1 {
			hotFirst = s.random.Int64N(rowCount - 50)
		}
		s.sample(1_000_000, 0, s.pickBetween(0, rowCount))
		s.sample(300_000, 0, s.pickBetween(hotFirst, hotFirst+50))
		s.end += 800
		s.sample(0, 800, s.pickBetween(s.end-800, s.end))
	})
	require.Zero(t, s.movedRows)
}

func TestUndividableLoadMovesNothing(t *testing.T) {
	const rowCount = 600 * rowsPerMiB
	s := newSimulation(t, 12, listEvenSplits(rowCount, 12)...)
	s.load(rowCount)
	s.run(5, nil)
	s.requireNoRebalancing(300, func() { s.sample(3_000_000, 0, func() int64 { return 5 }) })
	tail := int64(rowCount)
	s.requireNoRebalancing(300, func() { s.sample(3_000_000, 0, func() int64 { tail++; return tail }) })
}

func TestPauseDiscardsKeysThatWereMeasuredBeforeIt(t *testing.T) {
	s := newSimulation(t, 4)
	s.end = 300 * rowsPerMiB
	s.balancer.measure = func(ctx context.Context, request *storepb.MeasureRequest) ([]*storepb.SpanSize, time.Duration, error) {
		if request.SplitBytes > 0 {
			s.balancer.PauseUntil(s.now.Add(time.Minute))
		}
		return s.measure(ctx, request)
	}
	s.requireNoRebalancing(60, nil)
	s.balancer.measure = s.measure
	s.run(60, nil)
	s.requireBalanced()
}

// BenchmarkRound measures one round over 400,000 ranges in 1,000 groups, with 20,000 samples.
func BenchmarkRound(b *testing.B) {
	const rowCount = 400_000 * rowsPerMiB
	s := newSimulation(b, 1000, listEvenSplits(rowCount, 400_000)...)
	for b.Loop() {
		s.run(1, func() {
			for range 200 {
				s.sample(10_000, 0, s.pickBetween(0, rowCount))
			}
		})
	}
}
