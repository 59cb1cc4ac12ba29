package feed

import (
	"context"
	"slices"
)

// maxRelayGroupCount bounds the groups whose stores are tried as relays. One has a store that is in contact with
// all its others, unless it lacks a leader.
const maxRelayGroupCount = 2

// NewRelayLister returns a transport.RelayLister of stores that share a group with the store at address.
func (t *Topology) NewRelayLister(address string) func(context.Context) []string {
	return func(context.Context) (relayAddresses []string) {
		groupCount := 0
		for _, group := range t.ListGroups() {
			var addresses []string
			for _, storeID := range group.StoreIds {
				addresses = append(addresses, t.GetStore(storeID).GetAddress())
			}
			isNew := func(other string) bool { return !slices.Contains(relayAddresses, other) }
			if groupCount < maxRelayGroupCount && slices.Contains(addresses, address) && slices.ContainsFunc(addresses, isNew) {
				relayAddresses = append(relayAddresses, addresses...)
				groupCount++
			}
		}
		return relayAddresses
	}
}
