package meta

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func TestResolutionsFollowABusyGroupsReports(t *testing.T) {
	c := &collector{}
	findResolved := func(requiredIndex, timestamp, appliedIndex, oldestIntentSnapshot uint64) uint64 {
		resolutions := c.findResolutions(
			[]state.UnresolvedGroup{{Required: &metapb.Position{GroupId: 1, Term: 1, Index: requiredIndex}, Timestamp: timestamp}},
			func(uint32) *metapb.GroupReport {
				return &metapb.GroupReport{Applied: &metapb.Position{GroupId: 1, Term: 1, Index: appliedIndex}, OldestIntentSnapshot: oldestIntentSnapshot}
			})
		if len(resolutions) == 0 {
			return 0
		}
		return resolutions[0].Timestamp
	}
	require.Zero(t, findResolved(10, 100, 9, math.MaxUint64), "the report may predate a prepare")
	require.Zero(t, findResolved(20, 200, 9, math.MaxUint64))
	require.EqualValues(t, 100, findResolved(30, 300, 25, math.MaxUint64))
	require.EqualValues(t, 250, findResolved(30, 300, 30, 250))
	require.EqualValues(t, 400, findResolved(30, 400, 31, math.MaxUint64))
}

func TestGatewayTrackerExpiresSilentGateways(t *testing.T) {
	start := time.Unix(0, 0)
	tracker := newGatewayTracker(start)
	getOldestPin := func(elapsed time.Duration) uint64 {
		oldest, _ := tracker.getOldestPin(start.Add(elapsed))
		return oldest
	}
	isAbandoned := func(gatewayID, snapshot uint64, elapsed time.Duration) bool {
		return tracker.isAbandoned(&metapb.TransactionRef{GatewayId: gatewayID, Snapshot: snapshot}, start.Add(elapsed))
	}
	require.Zero(t, getOldestPin(time.Second), "a new leader does not know all pins yet")
	require.False(t, isAbandoned(2, 1, time.Second))

	tracker.record(&metapb.PinRequest{GatewayId: 1, OldestSnapshot: 50}, nil, start.Add(abandonTimeout))
	now := abandonTimeout + time.Second
	require.EqualValues(t, 50, getOldestPin(now))
	require.Equal(t, []bool{false, true, true}, []bool{isAbandoned(1, 50, now), isAbandoned(1, 49, now), isAbandoned(2, 50, now)})
	require.True(t, isAbandoned(1, 50, now+abandonTimeout))
	require.EqualValues(t, 50, getOldestPin(now+abandonTimeout))
	require.Equal(t, uint64(math.MaxUint64), getOldestPin(now+pinTimeout))
}

func TestTimestampHistory(t *testing.T) {
	var history timestampHistory
	for second, timestamp := range []uint64{10, 10, 30, 40} {
		history.add(time.Unix(int64(second+1), 0), timestamp)
	}
	history.dropBelow(10)
	for second, expected := range []uint64{0, 10, 10, 30, 40, 40} {
		require.Equal(t, expected, history.getTimestampAt(time.Unix(int64(second), 0)))
	}
}

func TestEndedTransactionIsAbandonedDespiteAnOlderPin(t *testing.T) {
	now := time.Unix(0, 0)
	tracker := newGatewayTracker(now)
	tracker.record(&metapb.PinRequest{GatewayId: 1, OldestSnapshot: 5, EndedThroughId: 12, OpenIds: []uint64{11}}, nil, now)
	for id, expected := range map[uint64]bool{10: true, 11: false, 12: true, 13: false} {
		require.Equal(t, expected, tracker.isAbandoned(&metapb.TransactionRef{Id: id, GatewayId: 1, Snapshot: 9}, now), "ID %d", id)
	}
}

func TestNearlyFullDiskShortensTheRetention(t *testing.T) {
	d, start := statetest.NewDriver(t, statetest.ListAddresses(1)...), time.Unix(0, 0)
	for range 100 {
		d.Commit(&metapb.Commit{})
	}
	c := &collector{leader: &leader{
		server: &server{config: Config{HistoryRetention: time.Hour}, machine: d.Machine}, gateways: newGatewayTracker(start), stores: newStoreTracker(start),
	}}
	view, now := d.GetView(), start.Add(time.Minute)
	c.history.add(now, view.Timestamp)
	for availableGiB, expected := range map[uint64]uint64{25: 0, 20: (view.GCWatermark + view.Timestamp + 1) / 2} {
		c.leader.stores.heartbeats[1] = heartbeat{receivedAt: now, disk: diskspace.Usage{CapacityBytes: 100 << 30, AvailableBytes: availableGiB << 30}}
		require.Equal(t, expected, c.getOldestRetained(now, &view))
	}
}
