package placement

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// fleet runs the planner against stores that complete any move within a round.
type fleet struct {
	lacksSizeReports bool
	// Directory is nil. The planner uses only the sizes.
	Directory
	groupBytes uint64
	// capacityBytes is the size of every disk that diskBytes does not list.
	capacityBytes uint64
	diskBytes     map[uint32]uint64
	// holdsMoves keeps moves from completing.
	holdsMoves bool
	// losesRanges says that the draining groups still have ranges, which are moving.
	losesRanges bool
	// reportedVoters overrides the voters of a group, by its ID.
	reportedVoters map[uint32][]uint32
	// Stores with IDs up to stalledCount are stalled, and still lead their groups.
	stalledCount uint32

	stores    []Store
	isSilent  map[uint32]bool
	records   []*replicationpb.GroupRecord
	seen      *observations
	now       time.Time
	moveCount int
	// maxMoveCount is the highest number of moves at one time.
	maxMoveCount int
}

func newFleet(storeCount, zoneCount int) *fleet {
	f := &fleet{isSilent: map[uint32]bool{}, now: time.Unix(1e9, 0)}
	f.seen = newObservations(f.now)
	for i := range storeCount {
		f.addStore(fmt.Sprint("zone", i%zoneCount))
	}
	f.runUntilIdle()
	return f
}

func (f *fleet) addStore(zone string) {
	id := uint32(len(f.stores) + 1)
	f.stores = append(f.stores, Store{ID: id, Address: fmt.Sprint("store", id), Zone: zone})
}

func (f *fleet) buildLayout() *layout {
	current := newLayout(f.stores, f.records, f.seen, DefaultRepairDelay, f.now)
	current.setSizes(f)
	return current
}

func (f *fleet) GetGroupBytes(uint32) (uint64, bool) {
	if f.lacksSizeReports {
		return 0, false
	}
	return f.groupBytes, true
}

func (*fleet) CanDrainGroups() bool { return true }

func (f *fleet) IsLosingRanges(uint32) bool { return f.losesRanges }

func (f *fleet) GetDiskUsage(storeID uint32) diskspace.Usage {
	capacityBytes := cmp.Or(f.diskBytes[storeID], f.capacityBytes)
	usage := diskspace.Usage{CapacityBytes: capacityBytes, AvailableBytes: capacityBytes}
	for i := 0; i < len(f.records) && capacityBytes > 0; i++ {
		if slices.Contains(f.records[i].GetStoreIds(), storeID) {
			usage.AvailableBytes -= min(f.groupBytes, usage.AvailableBytes)
		}
	}
	return usage
}

func (f *fleet) deliverReports() {
	reports := make([]replicationpb.StoreReport, len(f.stores)+1)
	for _, record := range f.records {
		voters := record.GetStoreIds()
		if len(record.GetTargetStoreIds()) > 0 && !f.holdsMoves {
			voters = record.GetTargetStoreIds()
		}
		if reported := f.reportedVoters[record.GetId()]; reported != nil {
			voters = reported
		}
		if healthy := slices.DeleteFunc(slices.Clone(voters), func(id uint32) bool { return f.isSilent[id] }); len(healthy) > 0 {
			reports[healthy[0]].Replicas = append(reports[healthy[0]].Replicas, &replicationpb.ReplicaReport{
				GroupId: record.GetId(), Term: 1, RecordVersion: record.GetVersion(), VoterNodeIds: voters, HealthyNodeIds: healthy,
			})
		}
	}
	for _, store := range f.stores {
		if store.ID <= f.stalledCount {
			f.seen.recordReplicas(store.ID, &reports[store.ID], f.now)
		} else if !f.isSilent[store.ID] {
			f.seen.addReport(store.ID, &reports[store.ID], f.now)
		}
	}
}

func (f *fleet) runRound() (updateCount int) {
	f.now = f.now.Add(reportTimeout - time.Millisecond)
	f.deliverReports()
	current := f.buildLayout()
	for _, record := range current.planUpdates(len(f.stores)) {
		updateCount++
		if int(record.GetId()) > len(f.records) {
			f.records = append(f.records, nil)
		}
		f.records[record.GetId()-1] = record
		if len(record.GetTargetStoreIds()) > 0 {
			f.moveCount++
		}
	}
	f.maxMoveCount = max(f.maxMoveCount, current.moveCount)
	return updateCount
}

// runUntilIdle runs until nothing has changed for longer than the repair delay.
func (f *fleet) runUntilIdle() {
	for start, lastChange := f.now, f.now; f.now.Sub(lastChange) < DefaultRepairDelay+2*reportTimeout; {
		if f.runRound() > 0 {
			lastChange = f.now
		}
		if f.now.Sub(start) > time.Hour {
			panic("placement does not converge")
		}
	}
}

func (f *fleet) checkBalance(t *testing.T, zoneCount int) {
	t.Helper()
	current := f.buildLayout()
	for _, group := range current.groups {
		zones := map[string]bool{}
		for _, store := range group.assigned {
			require.True(t, store.canReceive(), "group %v", group.record)
			zones[store.Zone] = true
		}
		require.Len(t, zones, min(zoneCount, ReplicaCount), "group %v", group.record)
	}
	for _, groups := range current.listCopysets() {
		for _, group := range groups {
			require.Equal(t, groups[0].assigned[0].ID, group.assigned[0].ID, "the groups of a copyset have one leader")
		}
	}
	countsByZone := map[string][]int{}
	for _, store := range current.stores {
		if store.canReceive() {
			countsByZone[store.Zone] = append(countsByZone[store.Zone], store.replicaCount)
			require.LessOrEqual(t, store.leaderCount, len(f.records)/len(f.stores)+2*groupsPerCopyset, "store %d", store.ID)
		}
	}
	for zone, counts := range countsByZone {
		require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, zone)
	}
}

func TestInitialPlacementIsBalanced(t *testing.T) {
	for _, size := range []struct{ storeCount, zoneCount, groupCount int }{
		{3, 3, 3}, {3, 1, 3}, {4, 3, 4}, {7, 2, 7}, {12, 3, 12}, {12, 1, 12}, {20, 5, 40}, {30, 3, 120}, {96, 3, 384}, {300, 3, 1200}, {1000, 3, 4000},
	} {
		t.Run(fmt.Sprintf("%d stores in %d zones", size.storeCount, size.zoneCount), func(t *testing.T) {
			f := newFleet(size.storeCount, size.zoneCount)
			assert.Len(t, f.records, size.groupCount)
			assert.Zero(t, f.moveCount)
			f.checkBalance(t, size.zoneCount)
		})
	}
}

func TestGroupsShareCopysets(t *testing.T) {
	for storeCount, expected := range map[int]int{12: 4, 300: 400} {
		copysets := map[string]int{}
		for _, record := range newFleet(storeCount, 3).records {
			copysets[fmt.Sprint(slices.Sorted(slices.Values(record.GetStoreIds())))]++
		}
		assert.Equal(t, expected, len(copysets))
		assert.Equal(t, ReplicaCount, slices.Max(slices.Collect(maps.Values(copysets))))
	}
}

func TestRepairMovesOnlyTheLostReplicas(t *testing.T) {
	f := newFleet(300, 3)
	for i := range uint32(10) {
		f.isSilent[1+3*i] = true
	}
	f.runUntilIdle()
	f.checkBalance(t, 3)
	assert.Equal(t, 10*12, f.moveCount)
	assert.LessOrEqual(t, f.maxMoveCount, 300/storesPerMove)
}

func TestZoneOutageDelaysRepair(t *testing.T) {
	f := newFleet(40, 4)
	for _, store := range f.stores {
		f.isSilent[store.ID] = store.Zone == "zone0"
	}
	f.runUntilIdle()
	assert.Zero(t, f.moveCount)
	for range zoneOutageDelayFactor {
		f.runUntilIdle()
	}
	f.checkBalance(t, 3)
}

func TestNewZoneImprovesDiversity(t *testing.T) {
	f := newFleet(6, 2)
	for range 3 {
		f.addStore("new zone")
	}
	f.runUntilIdle()
	f.checkBalance(t, 3)
}

func TestStoresThatRegisterTogetherShareFewGroups(t *testing.T) {
	const storeCount, storesPerHost = 300, 30
	f := newFleet(storeCount, 3)
	f.runUntilIdle()
	adjacentCount := 0
	for _, record := range f.records {
		if slices.Max(record.StoreIds)-slices.Min(record.StoreIds) < storesPerHost {
			adjacentCount++
		}
	}
	// Independent choices give about 3%.
	require.Less(t, adjacentCount, len(f.records)/10)
}

func BenchmarkIdleRound(b *testing.B) {
	f := newFleet(1000, 3)
	for b.Loop() {
		f.buildLayout().planUpdates(0)
	}
}

func TestStalledStoresKeepTheirGroupsAvailableAndAreReplaced(t *testing.T) {
	f := newFleet(3, 3)
	f.stalledCount = 3
	f.runUntilIdle()
	for _, group := range f.buildLayout().groups {
		assert.False(t, group.record.GetIsUnavailable())
		assert.False(t, group.observed.isLost)
	}
	f.stalledCount = 1
	f.addStore(f.stores[0].Zone)
	f.runUntilIdle()
	for _, group := range f.buildLayout().groups {
		assert.NotContains(t, listStoreIDs(group.assigned), uint32(1))
	}
}

func TestStoresThatStartInSuccessionMoveNoReplica(t *testing.T) {
	f := newFleet(6, 3)
	for index := range 6 {
		f.addStore(fmt.Sprint("zone", index%3))
		f.runRound()
	}
	f.runUntilIdle()
	assert.Zero(t, f.moveCount)
	f.checkBalance(t, 3)
}
