package chaos

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// These faults leave every process running, and a path between any two of them.

func (t *testbed) cutMetaLeader(*rand.Rand) (fault, error) {
	return t.cutLinks(listNames(cmp.Or(t.metaLeader.Load(), t.cluster.Metas[0])), listNames(t.cluster.Gateways...))
}

func (t *testbed) cutStore(random *rand.Rand) (fault, error) {
	return t.cutLinks(listNames(t.drawStore(random)), listNames(t.cluster.Gateways...))
}

// cutZones breaks the link between the zone of meta's leader and that of a gateway.
func (t *testbed) cutZones(*rand.Rand) (fault, error) {
	leaderZone, gatewayZone := cmp.Or(t.metaLeader.Load(), t.cluster.Metas[0]).Zone, t.cluster.Gateways[0].Zone
	if gatewayZone == leaderZone {
		gatewayZone = t.cluster.Gateways[1].Zone
	}
	return t.cutLinks(listNames(t.listZone(leaderZone)...), listNames(t.listZone(gatewayZone)...))
}

// throttleProcess lets a process run for 30 of every 200 ms, as an exhausted CPU quota does.
func (t *testbed) throttleProcess(random *rand.Rand) (fault, error) {
	return t.startThrottling(t.drawProcess(random)), nil
}

func (t *testbed) startThrottling(process *cluster.Process) fault {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, 30*time.Millisecond) == nil {
			process.Pause()
			_ = wait.Sleep(ctx, 170*time.Millisecond)
			t.resumeAfterCopy(process)
		}
	})
	return fault{process.Name, func() error {
		cancel()
		group.Wait()
		return nil
	}}
}

func (t *testbed) resumeAfterCopy(process *cluster.Process) {
	t.copyMutex.Lock()
	defer t.copyMutex.Unlock()
	process.Resume()
}
