package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// Each counter is in a group of its own.
const stallCounterCount = 9

// measureStalls updates each counter in a loop during operation, and raises its element of longestStalls to the highest latency.
func (c *cluster) measureStalls(t *testing.T, gateways []*node, pause time.Duration, longestStalls []time.Duration, operation func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for index := range stallCounterCount {
		writer := c.newClient(rand.New(rand.NewPCG(uint64(index), 0)), nil)
		writer.useGateway(gateways[index%len(gateways)])
		writer.connect()
		writers.Go(func() {
			defer writer.disconnect()
			for wait.Sleep(ctx, pause) == nil {
				startTime := time.Now()
				if _, err := writer.send("UPDATE counters SET total = total + 1 WHERE id = $1", 10*index+5); err != nil {
					assert.ErrorContains(t, err, "40001")
				}
				longestStalls[index] = max(longestStalls[index], time.Since(startTime))
			}
		})
	}
	operation()
	cancel()
	writers.Wait()
}

// The zones are lost in turn, so that meta and every group lose their leader. The leaders still send heartbeats, which is the slowest
// case. Durations are those of the simulated clock, and the median counter decides, since any one election can need a second attempt.
func TestZoneThatReceivesNothingStallsWritesBriefly(t *testing.T) {
	const outageDuration, returnDuration = 4 * time.Second, 8 * time.Second
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, clusterSettings{
			metaCount: 5, storeCount: stallCounterCount, gatewayCount: zoneCount, syncDelay: time.Millisecond, gatewayFlags: []string{"--hot-cache-mib=1"},
			metaFlags: []string{"--log-segment-size=64KiB"}, storeFlags: []string{"--cache-size=1MiB", "--log-segment-size=256KiB"},
		}, rand.New(rand.NewPCG(1, 0)))
		c.network.SetDelays(Delays{Min: time.Millisecond, OutlierFactor: 1})
		creator := c.newClient(rand.New(rand.NewPCG(1, 0)), nil)
		creator.useGateway(c.gateways[0])
		require.NoError(t, creator.perform(func(creator *client) {
			creator.execute("CREATE TABLE counters (id bigint PRIMARY KEY, total bigint) WITH (split_count = 9, split_min = 0, split_max = 90)")
			creator.execute("INSERT INTO counters SELECT id, 0 FROM generate_series(0, 90) id")
		}))
		creator.disconnect()

		lossStalls, returnStalls := make([]time.Duration, stallCounterCount), make([]time.Duration, stallCounterCount)
		for lostIndex, lost := range c.gateways {
			gateways := slices.Delete(slices.Clone(c.gateways), lostIndex, lostIndex+1)
			c.measureStalls(t, gateways, 100*time.Millisecond, lossStalls, func() {
				time.Sleep(time.Second)
				c.blockTrafficInto(lost.zone, outageDuration)
				time.Sleep(outageDuration - time.Second)
			})
			c.measureStalls(t, gateways, 10*time.Millisecond, returnStalls, func() { time.Sleep(returnDuration) })
		}
		slices.Sort(lossStalls)
		slices.Sort(returnStalls)
		t.Log("loss:", lossStalls, "return:", returnStalls)
		assert.Less(t, lossStalls[stallCounterCount/2], 2*time.Second)
		assert.Less(t, returnStalls[stallCounterCount/2], 50*time.Millisecond)
	})
}

func (c *cluster) blockTrafficInto(zone string, duration time.Duration) {
	for _, sender := range c.nodes {
		for _, receiver := range c.nodes {
			if sender.zone != zone && receiver.zone == zone {
				c.network.HoldLink(Link{sender.address, receiver.address}, duration)
			}
		}
	}
}
