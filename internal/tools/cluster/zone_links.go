package cluster

import (
	"time"

	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

// delayZones makes each process dial through a proxy that adds roundTrip to the traffic between zones.
func (c *Cluster) delayZones(roundTrip time.Duration) error {
	namesByZone := map[string][]string{}
	for _, process := range c.GetProcesses() {
		proxyAddress, err := c.zoneLinks.AddProcess(process.Name, process.Address)
		if err != nil {
			return err
		}
		process.Command = append(process.Command, "--proxy", proxyAddress)
		namesByZone[process.Zone] = append(namesByZone[process.Zone], process.Name)
	}
	for senderZone, senders := range namesByZone {
		for receiverZone, receivers := range namesByZone {
			if senderZone != receiverZone {
				c.zoneLinks.AddRule(network.Rule{From: senders, To: receivers, Delay: roundTrip / 2})
			}
		}
	}
	return nil
}

// IsolateZone blocks the traffic into zone, out of it, or both, until heal is called. The cluster must have a ZoneRoundTrip.
func (c *Cluster) IsolateZone(zone string, blocksInbound, blocksOutbound bool) (heal func()) {
	var inside, outside []string
	for _, process := range c.GetProcesses() {
		if process.Zone == zone {
			inside = append(inside, process.Name)
		} else {
			outside = append(outside, process.Name)
		}
	}
	healInbound := c.zoneLinks.AddRule(network.Rule{From: outside, To: inside, IsBlocked: blocksInbound})
	healOutbound := c.zoneLinks.AddRule(network.Rule{From: inside, To: outside, IsBlocked: blocksOutbound})
	return func() {
		healInbound()
		healOutbound()
	}
}
