package admin

import (
	"context"
	"errors"
	"fmt"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// Erase returns once no file of a store holds a row, a value or a table that was deleted, replaced
// or dropped before the call. It waits for the transactions that can still read them.
func (c *Client) Erase(ctx context.Context, progress Progress) error {
	view, err := c.getView(ctx)
	if err != nil {
		return err
	}
	// A move or a new replica can take rows from a store that has not finished to one that has.
	for erased := ""; ; {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		moveIDs, err := c.listMoves(ctx)
		placement := fmt.Sprint(status.CompletedMoveCount, moveIDs)
		for _, group := range status.Groups {
			placement += fmt.Sprint(group.StoreIDs)
		}
		if err != nil || placement == erased {
			return err
		}
		if err := c.eraseOnStores(ctx, view.Timestamp, progress); err != nil {
			return err
		}
		erased = placement
	}
}

func (c *Client) eraseOnStores(ctx context.Context, timestamp uint64, progress Progress) error {
	const stage = "waiting for older snapshots and moves"
	progress.report(stage, 0, 1)
	view, err := c.waitUntilUnreadable(ctx, timestamp)
	if err != nil {
		return err
	}
	progress.report(stage, 1, 1)
	request := &storepb.EraseRequest{}
	for _, group := range view.Topology.Groups {
		if group != nil {
			request.Groups = append(request.Groups, buildSnapshotRef(view, group.Id, timestamp))
		}
	}
	// A store without a replica has the rows of its former ones, and may get replicas again.
	stores := findReplicaStores(view)
	for _, store := range view.Topology.Stores {
		if store != nil && !store.Replaced && store.Membership != metapb.Membership_MEMBERSHIP_REMOVED {
			stores[store] = true
		}
	}
	return errors.Join(callStores(stores, "rewriting the files of stores", progress, func(store *metapb.Store) error {
		if err := c.callStore(ctx, view, store, storepb.MethodErase, request, &storepb.EraseReply{}); err != nil {
			return fmt.Errorf("store %d may still hold deleted rows: %w", store.Id, err)
		}
		return nil
	})...)
}

// waitUntilUnreadable returns a view after the GC watermark has reached timestamp, and after the moves that were
// open then have ended. Dropped indexes are deleted by such moves.
func (c *Client) waitUntilUnreadable(ctx context.Context, timestamp uint64) (*feed.View, error) {
	for {
		view, err := c.getView(ctx)
		if err != nil {
			return nil, err
		}
		if view.GCWatermark >= timestamp {
			break
		}
		if err := wait.Sleep(ctx, 10*pollInterval); err != nil {
			return nil, err
		}
	}
	moveIDs, err := c.listMoves(ctx)
	if err == nil {
		err = c.waitForMoves(ctx, moveIDs, func(func(uint64) bool) {})
	}
	if err != nil {
		return nil, err
	}
	return c.getView(ctx)
}
