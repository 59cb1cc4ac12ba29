package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// A store's calls must end with its connections, and not with the errors of the parts that it has closed,
// which would fail an index build or an import.
func TestShutdownLeavesTheCallsOfJobsRepeatable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, clusterSettings{
			metaCount: 3, storeCount: 3, syncDelay: time.Millisecond,
			metaFlags:  []string{"--log-segment-size=64KiB"},
			storeFlags: []string{"--cache-size=1MiB", "--log-segment-size=64KiB"},
		}, rand.New(rand.NewPCG(1, 0)))
		c.network.SetDelays(Delays{Min: 100 * time.Microsecond, OutlierFactor: 1})
		caller, err := transport.NewNode(transport.Config{Network: c.network.Attach("caller")})
		require.NoError(t, err)
		defer caller.Close()
		for _, target := range slices.Repeat(c.stores, 3) {
			// Each call waits for its job's record. There are many, since their replies race with the closing of the connection.
			for _, member := range c.metas {
				c.network.HoldLink(Link{target.address, member.address}, 200*time.Millisecond)
			}
			errs := make([]error, 500)
			var calls sync.WaitGroup
			for index := range errs {
				calls.Go(func() {
					request := &bulkpb.BuildRequest{JobId: 1, PartitionNumber: uint32(1 + index)}
					errs[index] = caller.GetPeer(target.address, transport.ClassBulk).CallProto(t.Context(), bulkpb.MethodBuild, request, &bulkpb.BuildReply{})
				})
			}
			time.Sleep(100 * time.Millisecond)
			restartGracefully(target, 0)
			calls.Wait()
			for _, err := range errs {
				require.ErrorIs(t, err, transport.ErrConnectionLost)
			}
			time.Sleep(time.Second)
			c.waitUntil(progress, c.checkHealth)
		}
	})
}
