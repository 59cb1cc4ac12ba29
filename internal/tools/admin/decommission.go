package admin

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// FindStores returns the ID of each store, which is named by its ID or its address.
func (c *Client) FindStores(ctx context.Context, names []string) ([]uint32, error) {
	view, err := c.getView(ctx)
	if err != nil {
		return nil, err
	}
	stores := view.Topology.ListStores()
	storeIDs := make([]uint32, len(names))
	for i, name := range names {
		position := slices.IndexFunc(stores, func(store *metapb.Store) bool {
			return strconv.FormatUint(uint64(store.Id), 10) == name || store.Address == name && !store.Replaced
		})
		if position < 0 {
			return nil, fmt.Errorf("no store has the ID or address %q; 'ordex admin status' lists them", name)
		}
		storeIDs[i] = stores[position].Id
	}
	return storeIDs, nil
}

// StartDecommission makes the stores give up their replicas, if enough others can take them.
func (c *Client) StartDecommission(ctx context.Context, storeIDs []uint32) error {
	return c.setMembership(ctx, storeIDs, metapb.Membership_MEMBERSHIP_DECOMMISSIONING)
}

// CancelDecommission lets stores that are not yet removed hold replicas again.
func (c *Client) CancelDecommission(ctx context.Context, storeIDs []uint32) error {
	return c.setMembership(ctx, storeIDs, metapb.Membership_MEMBERSHIP_ACTIVE)
}

func (c *Client) setMembership(ctx context.Context, storeIDs []uint32, membership metapb.Membership) error {
	return callMeta(ctx, func(ctx context.Context) error { return c.meta.SetMembership(ctx, storeIDs, membership) })
}

// Decommission is StartDecommission, and returns when the stores are removed and may be stopped.
func (c *Client) Decommission(ctx context.Context, storeIDs []uint32, progress Progress) error {
	if err := c.StartDecommission(ctx, storeIDs); err != nil {
		return err
	}
	for total := 0; ; {
		view, err := c.getView(ctx)
		if err != nil {
			return err
		}
		replicaCount, isRemoved, err := inspectDecommission(view.Topology, storeIDs)
		total = max(total, replicaCount)
		progress.report("moving replicas", total-replicaCount, total)
		if isRemoved || err != nil {
			return err
		}
		if err := wait.Sleep(ctx, 4*pollInterval); err != nil {
			return err
		}
	}
}

func inspectDecommission(topology *feed.Topology, storeIDs []uint32) (replicaCount int, isRemoved bool, err error) {
	isRemoved = true
	for _, storeID := range storeIDs {
		replicaCount += topology.CountReplicas(storeID)
		switch topology.GetStore(storeID).GetMembership() {
		case metapb.Membership_MEMBERSHIP_ACTIVE:
			return replicaCount, false, fmt.Errorf("the decommissioning of store %d was cancelled", storeID)
		case metapb.Membership_MEMBERSHIP_DECOMMISSIONING:
			isRemoved = false
		}
	}
	return replicaCount, isRemoved, nil
}
