package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
)

const availabilityTimeout = 2 * time.Second

// checkAvailability returns an error if a query cannot get a snapshot, or some group has no live store.
func checkAvailability(ctx context.Context, mirror *metaclient.Mirror) error {
	ctx, cancel := context.WithTimeout(ctx, availabilityTimeout)
	defer cancel()
	snapshot := mirror.RequestSnapshot()
	defer snapshot.Release()
	view, err := snapshot.Wait(ctx)
	if err != nil {
		return fmt.Errorf("meta gave no snapshot within %s", availabilityTimeout)
	}
	isLive := func(storeID uint32) bool { return view.Topology.GetStore(storeID).GetLive() }
	for _, group := range view.Topology.ListGroups() {
		if !slices.ContainsFunc(group.StoreIds, isLive) {
			return fmt.Errorf("group %d has no live store", group.Id)
		}
	}
	return nil
}
