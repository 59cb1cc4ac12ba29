package meta

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// listUnreachable returns what each gateway with a current heartbeat cannot connect to, by the gateway's name.
func (t *gatewayTracker) listUnreachable() map[string][]string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unreachable := map[string][]string{}
	for gatewayID, last := range t.pins {
		if time.Since(last.receivedAt) < abandonTimeout {
			unreachable[fmt.Sprint("gateway ", gatewayID)] = last.unreachableAddresses
		}
	}
	return unreachable
}

// listBrokenLinks returns the failing connections to the stores and members that status shows as running.
func (l *leader) listBrokenLinks(status *metapb.ClusterStatus) (links []*metapb.BrokenLink) {
	unreachable, runningNames := l.gateways.listUnreachable(), map[string]string{}
	unreachable["meta "+l.node.Address()] = l.node.ListUnreachable()
	for _, member := range status.Members {
		if member.State != "silent" {
			runningNames[member.Address] = "meta " + member.Address
		}
	}
	for _, report := range status.Stores {
		if store := report.Store; store.Live {
			name := fmt.Sprint("store ", store.Id)
			runningNames[store.Address] = name
			unreachable[name] = l.stores.getHeartbeat(store.Id).unreachableAddresses
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unreachable)) {
		for _, address := range unreachable[name] {
			if runningNames[address] != "" {
				links = append(links, &metapb.BrokenLink{From: name, To: runningNames[address]})
			}
		}
	}
	return links
}
