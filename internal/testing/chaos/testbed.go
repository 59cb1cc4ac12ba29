package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

// testbed is a local cluster under the control of a fault run.
type testbed struct {
	options  RunOptions
	settings settings
	history  *history.History
	cluster  *cluster.Cluster
	admin    *admin.Client
	network  network.Network
	// faultyDisk is the one process whose disk the run may lose or roll back.
	faultyDisk *cluster.Process
	metaLeader atomic.Pointer[cluster.Process]

	// mutex serializes the starts and ends of faults.
	mutex      sync.Mutex
	diskCopies []string
	// copyMutex is held while the faulty disk's process must stay paused.
	copyMutex      sync.Mutex
	hasStartedCopy bool
	hasFilledDisks atomic.Bool
	foreignCluster *cluster.Cluster
	// isDiskCorrupt stays set, since a rollback can bring the damage back.
	isDiskCorrupt bool
	// hasFlippedBit permits damage that a check finds and the store then repairs, but no exit.
	hasFlippedBit bool
	// decommissionedStores may have been removed from the cluster, which makes them exit.
	decommissionedStores []*cluster.Process
}

func startTestbed(ctx context.Context, options RunOptions, record *history.History) (*testbed, error) {
	t := &testbed{options: options, settings: drawSettings(newRandom(options.Seed, "settings")), history: record}
	clusterOptions := cluster.Options{
		Binary: options.Binary, DataDirectory: options.Directory, StoreCount: cmp.Or(options.StoreCount, t.settings.storeCount),
		GatewayCount: 2, CoreCount: 2, TLS: t.settings.hasTLS, Flags: t.settings.flags,
	}
	var proxyErr error
	clusterOptions.GetProcessFlags = func(process cluster.ProcessInfo) []string {
		proxyAddress, err := t.network.AddProcess(process.Name, process.Address)
		proxyErr = errors.Join(proxyErr, err)
		flags := []string{"--proxy", proxyAddress}
		if process.Role != cluster.RoleGateway && !options.UsesProductionSync {
			flags = append(flags, "--drop-unsynced-writes", "--sync-block-dir", getSyncBlockDirectory(options.Directory))
		}
		return append(flags, options.Flags[process.Role]...)
	}
	var err error
	t.cluster, err = cluster.Start(ctx, clusterOptions)
	if err != nil {
		t.network.Close()
		return nil, errors.Join(proxyErr, err)
	}
	t.admin, err = admin.Open(t.cluster.ClientConfig)
	if err != nil {
		t.cluster.Kill()
		t.network.Close()
		return nil, err
	}
	candidates := slices.Concat(t.cluster.Metas, t.cluster.Stores)
	t.faultyDisk = candidates[newRandom(options.Seed, "disk").IntN(len(candidates))]
	return t, nil
}

func (t *testbed) close() {
	t.admin.Close()
	t.cluster.Kill()
	t.network.Close()
}

// disturb injects faults until ctx ends, and returns once all of them have ended. It calls abort
// if a process crashes or a fault cannot be injected.
func (t *testbed) disturb(ctx context.Context, abort context.CancelCauseFunc) {
	var kinds []faultKind
	for _, kind := range faultKinds {
		if t.options.hasFault(kind.name) {
			kinds = append(kinds, slices.Repeat([]faultKind{kind}, kind.weight)...)
		}
	}
	var group sync.WaitGroup
	for index := 0; index < t.settings.injectorCount && len(kinds) > 0; index++ {
		name := fmt.Sprintf("faults-%d", index)
		random := newRandom(t.options.Seed, name)
		group.Go(func() {
			for sleepRandomly(ctx, random, t.settings.maxFaultInterval) {
				if err := t.injectFault(ctx, name, kinds[random.IntN(len(kinds))], random); err != nil {
					abort(err)
				}
			}
		})
	}
	group.Go(func() { t.changeTopology(ctx) })
	group.Wait()
}

func (t *testbed) injectFault(ctx context.Context, injectorName string, kind faultKind, random *rand.Rand) error {
	event := &history.Event{Client: injectorName, Action: kind.name, Outcome: history.Succeeded}
	defer t.history.Add(event)
	var f fault
	err := t.runExclusively(func() (err error) {
		event.Start = t.history.GetTime()
		f, err = kind.start(t, random)
		return err
	})
	event.Detail = f.detail
	if err != nil || f.end == nil {
		return err
	}
	_ = wait.Sleep(ctx, stallDurations[kind.name]) // The fault must end also after ctx.
	sleepRandomly(ctx, random, t.settings.maxFaultDuration)
	return t.runExclusively(f.end)
}

// runExclusively looks for crashes first, because a restart would hide them.
func (t *testbed) runExclusively(step func() error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, process := range t.cluster.GetProcesses() {
		if err := t.handleExit(process); err != nil {
			return err
		}
	}
	return step()
}

// handleExit restarts a process on an empty directory, as an operator would, if it reported a disk
// that the run corrupted or a removal that the run asked for, and on its own if a copy displaced it.
// Any other exit is a violation.
func (t *testbed) handleExit(process *cluster.Process) error {
	err := process.GetCrashError()
	switch {
	case err == nil:
		return nil
	case t.hasStartedCopy && process == t.faultyDisk && strings.HasSuffix(err.Error(), "with a copy of this data directory"):
		return process.Start()
	case slices.Contains(t.decommissionedStores, process) && process.WasRemoved(),
		t.isDiskCorrupt && process == t.faultyDisk && process.GetExitCode() == 1:
		return errors.Join(os.RemoveAll(process.DataDirectory), process.Start())
	default:
		return history.Violation{Promise: history.Stability, Description: err.Error()}
	}
}

// monitor watches for crashes and the gateways' real memory, and tracks meta's leader, until ctx ends.
func (t *testbed) monitor(ctx context.Context, abort context.CancelCauseFunc) {
	for wait.Sleep(ctx, 250*time.Millisecond) == nil {
		if err := t.runExclusively(t.checkGatewayMemory); err != nil {
			abort(err)
		}
		t.trackMetaLeader(ctx)
	}
}

// getMemoryOverheadFactor allows for the race detector's shadow memory, which is resident but outside the
// Go heap and so outside --memory-limit. Go documents a factor of 5 to 10.
var getMemoryOverheadFactor = sync.OnceValue(func() int64 {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 5
	}
	return 1
})

func (t *testbed) checkGatewayMemory() error {
	for _, gateway := range t.cluster.Gateways {
		if usage, err := gateway.GetUsage(); err == nil && usage.ResidentBytes/getMemoryOverheadFactor() > gatewayMemoryLimitBytes {
			return history.Violation{Promise: history.Memory, Description: fmt.Sprintf(
				"%s has %d resident bytes, above its --memory-limit of %d", gateway.Name, usage.ResidentBytes, gatewayMemoryLimitBytes)}
		}
	}
	return nil
}

func (t *testbed) trackMetaLeader(ctx context.Context) {
	isLeader := func(process *cluster.Process) bool {
		ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		metrics, _ := t.cluster.FetchMetrics(ctx, process)
		return metrics["ordex_meta_leader"] == 1
	}
	if leader := t.metaLeader.Load(); leader == nil || !isLeader(leader) {
		if index := slices.IndexFunc(t.cluster.Metas, isLeader); index >= 0 {
			t.metaLeader.Store(t.cluster.Metas[index])
		}
	}
}
