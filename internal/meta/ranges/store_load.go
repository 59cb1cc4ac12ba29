package ranges

import (
	"math"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	// cpuReportWeight is the weight of a heartbeat in a store's mean CPU utilization.
	cpuReportWeight = 0.3
	// A store is hot above hotUtilization and hotStoreFactor times the mean of its zone.
	hotUtilization, hotStoreFactor = 0.6, 1.25
	// Above busyUtilization, CPU describes a store's load better than its keys do. Below, much of it is the cost of idling.
	busyUtilization = 0.4
)

// StoreLoad is the recent load of a store.
type StoreLoad struct {
	CPUUtilization, ReadKeysPerSecond float64
	// recentReadKeys counts the keys of this round.
	recentReadKeys float64
}

// AddLoadReport queues the samples of a heartbeat. It does not block.
func (b *Balancer) AddLoadReport(storeID uint32, report *storepb.LoadReport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	load := b.storeLoads[storeID]
	load.CPUUtilization += cpuReportWeight * (report.GetCpuUtilization() - load.CPUUtilization)
	for _, sample := range report.GetSamples() {
		load.recentReadKeys += float64(sample.ReadKeys)
	}
	b.storeLoads[storeID] = load
	if len(b.samples) < maxQueuedSamples {
		b.samples = append(b.samples, report.GetSamples()...)
	}
}

// GetStoreLoad returns the load that a store has reported, or zero.
func (b *Balancer) GetStoreLoad(storeID uint32) StoreLoad {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.storeLoads[storeID]
}

// getLoadWeight returns the weight of a round of length elapsed in a mean load.
func getLoadWeight(elapsed time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/loadTimeConstant.Seconds())
}

// updateStoreLoads ends a round, and returns the CPU utilizations, indexed by store ID.
func (b *Balancer) updateStoreLoads(topology *feed.Topology, elapsed time.Duration) []float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	utilizations := make([]float64, len(topology.Stores))
	for storeID, load := range b.storeLoads {
		if !topology.GetStore(storeID).GetLive() {
			delete(b.storeLoads, storeID)
			continue
		}
		load.ReadKeysPerSecond += getLoadWeight(elapsed) * (load.recentReadKeys/elapsed.Seconds() - load.ReadKeysPerSecond)
		load.recentReadKeys = 0
		b.storeLoads[storeID], utilizations[storeID] = load, load.CPUUtilization
	}
	return utilizations
}

// plannedStore is a store as one round sees it.
type plannedStore struct {
	// load is that of its groups, in keys a second. In a zone with a busy store, it is the store's share of the zone's
	// load by CPU, and keyCost is the factor between the two.
	load, keyCost float64
	// zoneUtilization is the mean of the zone. Each zone has all data, but its own gateways.
	utilization, zoneUtilization float64
	// isCopying means that a move of ranges or of a replica adds to utilization.
	isCopying bool
}

func (s *plannedStore) isHot() bool {
	return s.utilization > max(hotUtilization, hotStoreFactor*s.zoneUtilization)
}

// isBusy is true of a store that has just stopped being hot, so that balancing by size does not undo its relief.
func (s *plannedStore) isBusy() bool { return s.utilization > max(busyUtilization, s.zoneUtilization) }

// setUtilizations computes p.stores. utilizations is indexed by store ID.
func (p *plan) setUtilizations(utilizations []float64) {
	p.stores = make([]plannedStore, len(utilizations))
	zones := map[string][]*plannedStore{}
	for _, group := range p.topology.ListGroups() {
		for _, storeID := range group.StoreIds {
			store, zone := &p.stores[storeID], p.topology.GetStore(storeID).Zone
			if store.keyCost == 0 {
				store.keyCost, store.utilization = 1, utilizations[storeID]
				zones[zone] = append(zones[zone], store)
			}
			store.load += p.groupLoads[group.Id]
			store.isCopying = store.isCopying || p.isTransferring[group.Id] || len(group.TargetStoreIds) > 0
		}
	}
	for _, stores := range zones {
		var totalLoad, totalUtilization float64
		for _, store := range stores {
			totalLoad += store.load
			totalUtilization += store.utilization
		}
		usesCPU := slices.ContainsFunc(stores, func(store *plannedStore) bool { return store.utilization > busyUtilization })
		for _, store := range stores {
			store.zoneUtilization = totalUtilization / float64(len(stores))
			if usesCPU {
				share := totalLoad * store.utilization / totalUtilization
				store.load, store.keyCost = share, share/max(store.load, 1)
			}
		}
	}
}

// getBusiestStore prefers a hot store to one with more load, which is in another zone.
func (p *plan) getBusiestStore(groupID uint32) (busiest *plannedStore) {
	for _, storeID := range p.topology.GetGroup(groupID).StoreIds {
		store := &p.stores[storeID]
		if busiest == nil || store.isHot() && !busiest.isHot() || store.isHot() == busiest.isHot() && store.load > busiest.load {
			busiest = store
		}
	}
	return busiest
}

func (p *plan) hasBusyStore(groupID uint32) bool {
	return slices.ContainsFunc(p.topology.GetGroup(groupID).StoreIds, func(storeID uint32) bool { return p.stores[storeID].isBusy() })
}

func (p *plan) addStoreLoad(groupID uint32, load float64) {
	for _, storeID := range p.topology.GetGroup(groupID).StoreIds {
		p.stores[storeID].load += load
	}
}
