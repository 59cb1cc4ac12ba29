package metaclient

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// NewRelayLister lists the stores of a group, as relays to one of them. It lists none while meta is unavailable.
func (c *Client) NewRelayLister(groupID uint32) transport.RelayLister {
	return func(ctx context.Context) (addresses []string) {
		topology, err := c.GetTopology(ctx, groupID)
		if err != nil {
			return nil
		}
		for _, store := range topology.Stores {
			addresses = append(addresses, store.Address)
		}
		return addresses
	}
}

// NewStoreRelayLister is NewRelayLister for some group of the store at address. It fetches the whole topology.
func (c *Client) NewStoreRelayLister(address string) transport.RelayLister {
	return func(ctx context.Context) []string {
		topology, err := c.GetTopology(ctx)
		if err != nil {
			return nil
		}
		for _, store := range topology.Stores {
			if store.Address != address {
				continue
			}
			for _, group := range topology.Groups {
				if slices.Contains(group.StoreIds, store.Id) {
					return c.NewRelayLister(group.Id)(ctx)
				}
			}
		}
		return nil
	}
}
