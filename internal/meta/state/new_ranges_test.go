package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func TestBucketTailsAreOnDifferentStores(t *testing.T) {
	const storeCount, bucketCount, rangesPerBucket = 8, 4, 2 * 8
	d := statetest.NewDriver(t, statetest.ListAddresses(storeCount)...)
	// With two groups per store, plain rotation would give the last range of every bucket to one group.
	for storeID := uint32(1); storeID <= storeCount; storeID++ {
		record := &replicationpb.GroupRecord{Id: storeCount + storeID, Version: 1, Epoch: 1, StoreIds: []uint32{storeID}}
		d.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{record}}, nil)
	}
	tailStoreIDs := map[uint32]bool{}
	for tableID, rangeCount := range []uint64{1: rangesPerBucket, 2: 1} {
		if tableID == 0 {
			continue
		}
		indexID := uint32(tableID)
		change := statetest.NewTableChange(indexID)
		for bucket := range bucketCount {
			for value := range rangeCount {
				if bucket > 0 || value > 0 {
					change.SplitKeys = append(change.SplitKeys, encoding.AppendInBucket(nil, statetest.NewKey(indexID, value), bucket))
				}
			}
		}
		require.Equal(t, metapb.Outcome_OUTCOME_COMMITTED, d.Commit(&metapb.Commit{CatalogChange: change}).Outcome)
		for bucket := range bucketCount {
			tail, _ := d.GetView().Ranges.Find(encoding.AppendInBucket(nil, statetest.NewKey(indexID, 1000), bucket))
			tailStoreIDs[d.GetView().Topology.GetGroup(tail.GroupID).StoreIds[0]] = true
		}
	}
	require.Len(t, tailStoreIDs, storeCount)
}
