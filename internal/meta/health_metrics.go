package meta

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("ordex_meta_"+name, help, labels, nil)
}

var (
	memberUp              = newDescription("member_up", "1 for each meta member that answers the leader and votes.", "member")
	storeUp               = newDescription("store_up", "1 for each store that sends heartbeats.", "store")
	storeCapacityBytes    = newDescription("store_capacity_bytes", "Size of each live store's files, plus its available space.", "store")
	storeAvailableBytes   = newDescription("store_available_bytes", "Free disk space of each live store.", "store")
	underReplicatedGroups = newDescription("under_replicated_groups", "Groups with fewer than three responding replicas.")
	unavailableGroups     = newDescription("unavailable_groups", "Groups without a leader.")
)

// registerHealthMetrics exports the leader's view of the nodes until the returned function is called, so that a former
// leader reports no outdated one.
func (l *leader) registerHealthMetrics() (unregister func()) {
	collector := healthCollector{l}
	if prometheus.Register(collector) != nil {
		return func() {} // Another member of this process leads.
	}
	return func() { prometheus.Unregister(collector) }
}

type healthCollector struct{ *leader }

func (healthCollector) Describe(output chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{memberUp, storeUp, storeCapacityBytes, storeAvailableBytes, underReplicatedGroups, unavailableGroups} {
		output <- description
	}
}

func (c healthCollector) Collect(output chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	// A restarted member is briefly listed under two Raft IDs.
	isUp := map[string]bool{}
	for _, member := range c.listMembers() {
		isUp[member.Address] = isUp[member.Address] || member.State == "leader" || member.State == "follower"
	}
	for address, isMemberUp := range isUp {
		sendGauge(memberUp, countIf(isMemberUp), address)
	}
	topology := c.machine.GetView().Topology
	for _, store := range topology.ListStores() {
		if store.Replaced || store.Membership == metapb.Membership_MEMBERSHIP_REMOVED {
			continue
		}
		label := strconv.Itoa(int(store.Id))
		sendGauge(storeUp, countIf(store.Live), label)
		if disk := c.stores.getHeartbeat(store.Id).disk; store.Live && disk.CapacityBytes > 0 {
			sendGauge(storeCapacityBytes, float64(disk.CapacityBytes), label)
			sendGauge(storeAvailableBytes, float64(disk.AvailableBytes), label)
		}
	}
	var underReplicatedCount, unavailableCount float64
	for _, group := range topology.ListGroups() {
		health := c.supervisor.GetGroupStatus(group.Id)
		underReplicatedCount += countIf(health.UnderReplicated)
		unavailableCount += countIf(health.LeaderStoreID == 0)
	}
	sendGauge(underReplicatedGroups, underReplicatedCount)
	sendGauge(unavailableGroups, unavailableCount)
}

func countIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
