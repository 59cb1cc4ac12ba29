package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

const gibibyte = 1 << 30

// newFullFleet returns stores of 24 GiB in three zones, each with usedBytes in 12 replicas.
func newFullFleet(storeCount int, usedBytes uint64) *fleet {
	f := newFleet(storeCount, 3)
	f.capacityBytes, f.groupBytes = 24*gibibyte, usedBytes/12
	return f
}

func (f *fleet) requireNoDiskNearReserve(t *testing.T) {
	for _, store := range f.stores {
		require.False(t, f.GetDiskUsage(store.ID).IsNearReserve(), "store %d", store.ID)
	}
}

func (f *fleet) listReceivers() (storeIDs []uint32) {
	for _, store := range f.buildLayout().stores {
		if store.incomingMoveCount > 0 {
			storeIDs = append(storeIDs, store.ID)
		}
	}
	return storeIDs
}

func TestRepairStopsBeforeTheReserve(t *testing.T) {
	f := newFleet(6, 3)
	f.capacityBytes, f.groupBytes = 9*gibibyte, 2*gibibyte
	f.isSilent[1] = true
	f.runUntilIdle()
	f.requireNoDiskNearReserve(t)
	assert.Equal(t, 1, f.moveCount)
	assert.True(t, slices.ContainsFunc(f.buildLayout().groups, func(group *groupState) bool { return group.observed.lacksSpace }))

	f.addStore("zone0")
	f.runUntilIdle()
	assert.Zero(t, f.buildLayout().storesByID[1].replicaCount)
}

func TestRepairWaitsForTheSizesOfGroups(t *testing.T) {
	f := newFleet(6, 3)
	f.capacityBytes, f.groupBytes = 9*gibibyte, 2*gibibyte
	f.isSilent[1], f.lacksSizeReports = true, true
	f.runUntilIdle()
	assert.Zero(t, f.moveCount)
	f.lacksSizeReports = false
	f.runUntilIdle()
	assert.Equal(t, 1, f.moveCount)
	f.requireNoDiskNearReserve(t)
}

func TestLongZoneOutageFillsNoDisk(t *testing.T) {
	for _, usedGiB := range []uint64{14, 19} {
		f := newFullFleet(30, usedGiB*gibibyte)
		for _, store := range f.stores {
			f.isSilent[store.ID] = store.Zone == "zone0"
		}
		for range zoneOutageDelayFactor {
			f.runUntilIdle()
		}
		for _, store := range f.stores {
			require.GreaterOrEqual(t, f.GetDiskUsage(store.ID).AvailableBytes, f.capacityBytes/diskHeadroomDivisor)
		}
		clear(f.isSilent)
		f.runUntilIdle()
		f.checkBalance(t, 3)
	}
}

func TestRepairIsCancelledWhenTheStoreReturns(t *testing.T) {
	f := newFullFleet(30, 14*gibibyte)
	f.holdsMoves, f.isSilent[1] = true, true
	f.runUntilIdle()
	require.NotEmpty(t, f.listReceivers())
	f.isSilent[1] = false
	f.runRound()
	assert.Empty(t, f.listReceivers())
	f.checkBalance(t, 3)
}

func TestCopyIsCancelledWhenItsReceiverFillsUp(t *testing.T) {
	f := newFullFleet(30, 14*gibibyte)
	f.holdsMoves, f.isSilent[1] = true, true
	f.runUntilIdle()
	fullID := f.listReceivers()[0]
	f.diskBytes = map[uint32]uint64{fullID: 14 * gibibyte}
	f.runUntilIdle()
	assert.NotContains(t, f.listReceivers(), fullID)
}

func TestEmptiedStoreIsRebuiltOnManyReceivers(t *testing.T) {
	f := newFullFleet(30, 14*gibibyte)
	f.stores[0].Replaced, f.isSilent[1] = true, true
	f.addStore(f.stores[0].Zone)
	f.runRound()
	assert.Equal(t, 12, f.moveCount)
	assert.Len(t, f.listReceivers(), 10)
	f.runUntilIdle()
	f.checkBalance(t, 3)
	assert.Len(t, f.records, 120)
}

func TestFullStoreGivesReplicasAway(t *testing.T) {
	f := newFullFleet(30, 12*gibibyte)
	f.diskBytes = map[uint32]uint64{1: 12 * gibibyte}
	f.runUntilIdle()
	assert.False(t, f.GetDiskUsage(1).IsAtReserve())
	assert.Equal(t, 1, f.moveCount)
}

func TestGroupCountFollowsTheData(t *testing.T) {
	assert.Equal(t, 1200, getGroupCount(300, 1400*gibibyte))
	assert.Equal(t, 2400, getGroupCount(300, 24_000*gibibyte))
	assert.Equal(t, 6, getGroupCount(6, 28*gibibyte))
	assert.Equal(t, 24, getGroupCount(6, 224*gibibyte))
	assert.Equal(t, 6*maxGroupsPerStore, getGroupCount(6, 10_000*gibibyte))
}

func TestReplacedStoresGetNoGroups(t *testing.T) {
	f := newFleet(3, 3)
	for i := range 3 {
		f.addStore(f.stores[i].Zone)
		f.stores[3+i].Replaced = true
	}
	f.runUntilIdle()
	assert.Len(t, f.records, 3)
	assert.Zero(t, f.moveCount)
}

func TestLostGroupsAreReplacedAndDoNotStopBalancing(t *testing.T) {
	f := newFleet(6, 3)
	for _, storeID := range f.records[0].GetStoreIds() {
		f.isSilent[storeID] = true
		f.addStore(f.stores[storeID-1].Zone)
	}
	f.runUntilIdle()
	available := slices.DeleteFunc(slices.Clone(f.records), (*replicationpb.GroupRecord).GetIsUnavailable)
	assert.Len(t, available, 6)
	assert.Len(t, f.records, 9)
}

func TestMoveOfSeveralReplicasRecordsEachReplacement(t *testing.T) {
	f := newFleet(3, 3)
	f.holdsMoves = true
	for i := range 3 {
		f.stores[i].Decommissioning = true
		f.addStore(f.stores[i].Zone)
	}
	f.runUntilIdle()
	for _, step := range []struct{ voters, expected []uint32 }{
		{[]uint32{1, 2, 3, 4}, []uint32{1, 2, 3}},
		{[]uint32{1, 2, 4}, []uint32{1, 2, 4}},
		{[]uint32{1, 4, 4}, []uint32{1, 2, 4}},
		{[]uint32{1, 4, 5}, []uint32{1, 4, 5}},
	} {
		f.reportedVoters = map[uint32][]uint32{1: step.voters}
		f.runUntilIdle()
		require.ElementsMatch(t, step.expected, f.records[0].GetStoreIds())
		require.ElementsMatch(t, []uint32{4, 5, 6}, f.records[0].GetTargetStoreIds())
	}
}
