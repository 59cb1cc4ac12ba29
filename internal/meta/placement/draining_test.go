package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

func (f *fleet) listDrainingIDs() (groupIDs []uint32) {
	for _, record := range f.records {
		if record.IsDraining {
			groupIDs = append(groupIDs, record.Id)
		}
	}
	return groupIDs
}

func (f *fleet) setDecommissioning(stores []Store, isDecommissioning bool) {
	for index := range stores {
		stores[index].Decommissioning = isDecommissioning
	}
	f.runUntilIdle()
}

func TestShrinkingRestoresTheGroupCount(t *testing.T) {
	for _, test := range []struct{ storeCount, firstLeavingIndex int }{{6, 6}, {6, 0}, {6, 3}, {30, 30}, {30, 15}} {
		f := newFleet(test.storeCount, 3)
		initialGroupCount := len(f.records)
		for index := range test.storeCount {
			f.addStore(fmt.Sprint("zone", index%3))
		}
		f.runUntilIdle()
		f.losesRanges, f.moveCount = true, 0
		f.setDecommissioning(f.stores[test.firstLeavingIndex:][:test.storeCount], true)
		if test.firstLeavingIndex%test.storeCount == 0 {
			require.Zero(t, f.moveCount, "%v: only the draining groups are on the leaving stores", test)
		}
		for _, groupID := range f.listDrainingIDs() {
			f.records[groupID-1] = &replicationpb.GroupRecord{Id: groupID, IsDropped: true}
		}
		f.runUntilIdle()
		require.Len(t, f.buildLayout().groups, initialGroupCount, test)
		f.checkBalance(t, 3)
	}
}

func TestStalledDrainDoesNotBlockADecommission(t *testing.T) {
	f := newFleet(12, 3)
	f.setDecommissioning(f.stores[6:], true)
	require.Len(t, f.listDrainingIDs(), 6)
	f.checkBalance(t, 3)
}

func TestCancelledDecommissionEndsTheDraining(t *testing.T) {
	f := newFleet(12, 3)
	f.losesRanges = true
	f.setDecommissioning(f.stores[6:], true)
	f.setDecommissioning(f.stores[6:], false)
	require.Empty(t, f.listDrainingIDs())
	require.Len(t, f.records, 12)
	f.checkBalance(t, 3)
}

func TestFewOrSilentStoresDrainNoGroup(t *testing.T) {
	f := newFleet(60, 3)
	f.setDecommissioning(f.stores[:3], true)
	for _, store := range f.stores[40:] {
		f.isSilent[store.ID] = store.Zone != "zone0"
	}
	f.runUntilIdle()
	require.Empty(t, f.listDrainingIDs())
}
