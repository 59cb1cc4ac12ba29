package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

func newReport(zones ...string) *metapb.ClusterStatus {
	report := &metapb.ClusterStatus{Groups: []*metapb.GroupStatus{{Record: &replicationpb.GroupRecord{Id: 1, StoreIds: []uint32{1, 2, 3}}, LeaderStoreId: 1}}}
	for i, zone := range zones {
		report.Stores = append(report.Stores, &metapb.StoreStatus{
			Store: &metapb.Store{Id: uint32(i + 1), Zone: zone, Live: true}, LatencyNanoseconds: int64(time.Millisecond),
			DiskCapacityBytes: 100 << 30, DiskAvailableBytes: 50 << 30,
		})
	}
	return report
}

func TestStatusWarnsOfStores(t *testing.T) {
	report := newReport("a", "b", "c")
	assert.Empty(t, newStatus(report).Warnings)
	report.Stores[0].LatencyNanoseconds *= 70
	report.Stores[1].DiskAvailableBytes = 1536 << 20
	report.Stores[2].DiskAvailableBytes = 512 << 20
	assert.Equal(t, []string{
		"store 1 is slow: it answers in 70ms, and most stores in 1ms",
		"disks at their reserve, which can refuse writes: store 3 (512 MiB free)",
		"disks near their reserve, which take no replicas or ranges: store 2 (1.5 GiB free)",
	}, newStatus(report).Warnings)
}

func TestStatusWarnsOfZones(t *testing.T) {
	status := newStatus(newReport("a", "b", "b"))
	assert.Equal(t, 1, status.SingleZoneGroupCount)
	assert.Equal(t, []string{"groups without zone redundancy, which stop if one zone fails: 1"}, status.Warnings)
	assert.Equal(t, []string{`store 3 is alone in zone "bb", one of 4 zones; check its --zone`},
		newStatus(newReport("a", "b", "bb", "a", "b", "c", "c")).Warnings)
}

func TestStatusShowsProgressAndLoad(t *testing.T) {
	report := newReport("a", "b", "c")
	report.Balancing = &metapb.BalancingProgress{CopiedBytes: 1 << 30, RemainingBytes: 3 << 30, ElapsedNanoseconds: int64(30 * time.Second)}
	report.Stores[0].CpuUtilization, report.Stores[0].ReadKeysPerSecond = 0.42, 12345
	var text strings.Builder
	assert.NoError(t, newStatus(report).WriteText(&text, false))
	assert.Contains(t, text.String(), "1.0 GiB of 4.0 GiB, about 1m30s left")
	assert.Regexp(t, `42% +12345\n`, text.String())
}
