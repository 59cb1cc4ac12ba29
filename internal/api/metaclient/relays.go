package metaclient

import (
	"context"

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
