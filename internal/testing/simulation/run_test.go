package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// promise names what a check verifies. docs/guarantees.md defines P1 to P5.
type promise string

const (
	snapshot     promise = "P1 (snapshot)"
	completeness promise = "P2 (completeness)"
	order        promise = "P3 (order)"
	memory       promise = "P4 (memory)"
	durability   promise = "P5 (durability)"
	constraints  promise = "constraints"
	exclusion    promise = "mutual exclusion"
	progress     promise = "progress"
	stability    promise = "stability"
)

// recoveryTimeout bounds each wait of a cluster without faults.
const recoveryTimeout = 2 * time.Minute

// workload is a schema, and actions that use it and check their results.
type workload struct {
	// setup creates and fills tables, with one transaction per element.
	setup  []string
	tables []string
	// Each action has a session that repeats it. After the faults they run once more, in this order, so the last should check everything.
	actions []func(*client)
	// expectedSQLStates are the errors that the actions provoke, besides faultSQLStates.
	expectedSQLStates []string
}

// fault disturbs the cluster for about duration, and returns when it has ended.
type fault func(r *run, random *rand.Rand, duration time.Duration)

// The files of workloads and faults fill these registries.
var (
	workloads = map[string]func(*rand.Rand) workload{}
	faults    = map[string]fault{}
)

// run is the simulation of one seed.
type run struct {
	*cluster
	settings runSettings
	tables   []string
	// faultyNode has the only disk that may be emptied or rolled back.
	faultyNode *node
}

func runSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &run{settings: drawSettings(random)}
	if requiresAvailability {
		r.settings.limitToSingleFaults()
	}
	tracef("%s of seed %d: %+v", settingsMark, seed, r.settings)
	if seed%2 == 0 {
		// Each step of a resolution then takes one prepare, as in transactions that are too large for the simulation.
		intents.DefaultLimits.CommandKeys = 4
	}
	r.cluster = startCluster(t, r.settings.clusterSettings, random)
	r.faultyNode = draw(random, r.servers...)
	chosen := map[string]workload{}
	for _, name := range r.settings.workloadNames {
		chosen[name] = workloads[name](forkRandom(random))
		r.setUp(chosen[name], forkRandom(random))
	}
	r.network.SetDelays(r.settings.networkDelays)
	if seed%3 != 0 {
		defer r.startChangeConsumer(t, rand.New(rand.NewPCG(seed, 1)))()
	}

	load, stopLoad := context.WithTimeout(t.Context(), r.settings.loadDuration)
	defer stopLoad()
	var tasks sync.WaitGroup
	for _, name := range r.settings.workloadNames {
		for index, action := range chosen[name].actions {
			c := r.newClient(forkRandom(random), chosen[name].expectedSQLStates)
			tasks.Go(func() { r.repeatAction(load, fmt.Sprint(name, index+1), c, action) })
		}
	}
	for index := range r.settings.injectorCount {
		injectorRandom := forkRandom(random)
		tasks.Go(func() { r.injectFaults(load, fmt.Sprint("injector", index+1), injectorRandom) })
	}
	r.waitForTasks(&tasks, r.settings.loadDuration+recoveryTimeout)

	time.Sleep(time.Until(r.network.GetLastArrivalTime()))
	tracef("%s: all have ended", faultMark)
	r.waitUntil(progress, r.checkHealth)
	for _, name := range r.settings.workloadNames {
		c := r.newClient(forkRandom(random), chosen[name].expectedSQLStates)
		tasks.Go(func() { r.demandProgress(name, c, chosen[name]) })
	}
	r.waitForTasks(&tasks, 2*recoveryTimeout)
	r.waitUntil(progress, r.checkIdle)
	r.waitUntil(memory, r.checkMemoryReleased)
	r.waitUntil(progress, r.checkReplicasAndIndexes)
}

func (r *run) setUp(w workload, random *rand.Rand) {
	c := r.newClient(random, nil)
	defer c.disconnect()
	for _, sql := range w.setup {
		if err := c.perform(func(c *client) { c.query(sql) }); err != nil {
			r.fail(progress, fmt.Sprint("the setup failed: ", err))
		}
	}
	r.tables = append(r.tables, w.tables...)
	for _, table := range w.tables {
		rangeCount := draw(random, 1, 2, 4)
		r.waitUntil(progress, func(ctx context.Context) error {
			return errors.Join(r.admin.Split(ctx, table, rangeCount, nil), r.admin.Scatter(ctx, table, nil))
		})
	}
}

func (r *run) repeatAction(ctx context.Context, name string, c *client, action func(*client)) {
	// The number of actions, which determines the cost of a seed, does not depend on its duration.
	const maxActionCount = 300
	setTraceName(context.Background(), name)
	defer c.disconnect()
	c.hasTimeouts = !requiresAvailability
	for wait.Sleep(ctx, drawDuration(c.random, 2*r.settings.loadDuration/maxActionCount)) == nil {
		if c.random.IntN(20) == 0 || c.session == nil {
			c.useGateway(draw(c.random, r.gateways...))
		}
		_ = c.perform(action)
	}
}

func (r *run) injectFaults(ctx context.Context, name string, random *rand.Rand) {
	setTraceName(context.Background(), name)
	maxInterval := min(r.settings.maxFaultDuration, 2*time.Second) * time.Duration(r.settings.injectorCount)
	for wait.Sleep(ctx, drawDuration(random, maxInterval)) == nil {
		faultName := draw(random, r.settings.faultNames...)
		duration := time.Duration(math.Pow(random.Float64(), 2) * float64(r.settings.maxFaultDuration)).Round(time.Millisecond)
		tracef("%s %s begins, for %v", faultMark, faultName, duration)
		faults[faultName](r, forkRandom(random), duration)
		tracef("%s %s has ended", faultMark, faultName)
	}
}

// drawTarget is draw for a choice that a fault records in the trace.
func drawTarget[T any](random *rand.Rand, choices ...T) T {
	target := draw(random, choices...)
	tracef("%s at %v", faultMark, target)
	return target
}

func (r *run) waitForTasks(tasks *sync.WaitGroup, timeout time.Duration) {
	timer := time.AfterFunc(timeout, func() { r.fail(progress, fmt.Sprintf("a statement or a fault has not returned within %v", timeout)) })
	defer timer.Stop()
	tasks.Wait()
}
