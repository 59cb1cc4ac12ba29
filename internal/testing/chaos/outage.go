package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// After its recovery, a run injects one more fault alone, and measures for how long it interrupts the service.
const (
	// minOutageCheckDuration outlasts the timeouts that the fault can trigger.
	minOutageCheckDuration = 4 * time.Second
	// zoneDownDuration is the time that meta has to remove a zone's members from its voters.
	zoneDownDuration = 5 * time.Second
	slowStoreDelay   = 400 * time.Millisecond
	probeRangeCount  = 32
	writeProbeSQL    = "UPDATE chaos_probes SET update_count = update_count + 1 WHERE gateway = $1"
	readProbeSQL     = "SELECT update_count FROM chaos_probes WHERE gateway = $1"
)

// outageKind is a fault that leaves a healthy majority everywhere.
type outageKind struct {
	name  string
	start func(*testbed, context.Context) (fault, error)
}

var outageKinds = []outageKind{
	{"cut_meta_leader", func(t *testbed, _ context.Context) (fault, error) { return t.cutMetaLeader(nil) }},
	{"cut_zones", func(t *testbed, _ context.Context) (fault, error) { return t.cutZones(nil) }},
	{"cut_store", (*testbed).cutLeadingStore},
	{"kill_zone", (*testbed).restartMetaWithoutZone},
	{"block_disk", (*testbed).blockLeadingStore},
	{"block_meta_disk", (*testbed).blockMetaLeader},
	{"delay", func(t *testbed, ctx context.Context) (fault, error) {
		return t.slowLeadingStore(ctx, func(store *cluster.Process) (fault, error) {
			return t.addRules(store.Name, network.Rule{From: listNames(store), To: listNames(t.cluster.GetProcesses()...), Delay: slowStoreDelay})
		})
	}},
	{"throttle", func(t *testbed, ctx context.Context) (fault, error) {
		return t.slowLeadingStore(ctx, func(store *cluster.Process) (fault, error) { return t.startThrottling(store), nil })
	}},
}

// findLeadingStore returns the store that leads the most groups, and its ID.
func (t *testbed) findLeadingStore(ctx context.Context) (*cluster.Process, uint32, error) {
	status, err := t.admin.GetStatus(ctx)
	if err != nil {
		return nil, 0, err
	}
	leader := slices.MaxFunc(status.Stores, func(a, b admin.StoreStatus) int { return a.LeaderCount - b.LeaderCount })
	index := slices.IndexFunc(t.cluster.Stores, func(store *cluster.Process) bool { return store.Address == leader.Address })
	return t.cluster.Stores[index], leader.ID, nil
}

func (t *testbed) cutLeadingStore(ctx context.Context) (fault, error) {
	store, _, err := t.findLeadingStore(ctx)
	if err != nil {
		return fault{}, err
	}
	return t.cutLinks(listNames(store), listNames(t.cluster.Gateways...))
}

// slowLeadingStore returns once the store leads no group, and the status names it.
func (t *testbed) slowLeadingStore(ctx context.Context, slowDown func(*cluster.Process) (fault, error)) (fault, error) {
	store, storeID, err := t.findLeadingStore(ctx)
	if err != nil {
		return fault{}, err
	}
	started, err := slowDown(store)
	return started, errors.Join(err, t.waitForStatus(ctx, store.Name+" is slow and leads no group", func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Stores, func(store admin.StoreStatus) bool {
			return store.ID == storeID && store.IsSlow && store.LeaderCount == 0
		})
	}))
}

func (t *testbed) waitForStatus(ctx context.Context, expected string, isExpected func(*admin.Status) bool) error {
	return waitUntil(ctx, history.Progress, func() error {
		status, err := t.admin.GetStatus(ctx)
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("the status does not show that %s", expected)
		}
		return err
	})
}

// restartMetaWithoutZone stops the two members and the stores of a zone, and later restarts meta's leader.
func (t *testbed) restartMetaWithoutZone(ctx context.Context) (fault, error) {
	isGateway := func(process *cluster.Process) bool { return process.Role == cluster.RoleGateway }
	zoneOutage, _ := killProcesses(slices.DeleteFunc(t.listZone(t.cluster.Metas[0].Zone), isGateway)...)
	err := wait.Sleep(ctx, zoneDownDuration)
	t.trackMetaLeader(ctx)
	restart, _ := killProcesses(t.metaLeader.Load())
	return zoneOutage, errors.Join(err, restart.end())
}

// serviceProbe reads or updates a row in every group, again and again, through one gateway.
type serviceProbe struct {
	client *client
	sql    string
	// lastStart is the history's time at which the last successful statement began.
	lastStart atomic.Int64
	maxGap    time.Duration
}

func (p *serviceProbe) run(ctx context.Context) {
	defer p.client.disconnect()
	for lastEnd := p.client.history.GetTime(); wait.Sleep(ctx, 10*time.Millisecond) == nil; {
		start, err := p.client.history.GetTime(), p.client.connect(ctx)
		if err == nil {
			_, err = p.client.execute(ctx, p.sql, int64(p.client.gateway))
		}
		if end := p.client.history.GetTime(); err == nil {
			p.maxGap, lastEnd = max(p.maxGap, end-lastEnd), end
			p.lastStart.Store(int64(start))
		}
	}
}

func (l *load) createProbeTable(ctx context.Context) error {
	c := l.newClient("probe-setup", 0)
	defer c.disconnect()
	if err := c.connect(ctx); err != nil {
		return err
	}
	return c.connection.Exec(ctx, fmt.Sprintf(`
		CREATE TABLE chaos_probes (id bigint, gateway bigint, update_count bigint, PRIMARY KEY (id, gateway))
			WITH (split_count = %[1]d, split_min = 1, split_max = %[1]d);
		INSERT INTO chaos_probes SELECT id, gateway, 0 FROM generate_series(1, %[1]d) id, generate_series(0, %[2]d) gateway`,
		probeRangeCount, len(l.dsns)-1)).Close()
}

// checkOutage demands that every gateway serves again while a fault lasts.
func (r *run) checkOutage(ctx context.Context, random *rand.Rand) error {
	kinds := slices.DeleteFunc(slices.Clone(outageKinds), func(kind outageKind) bool { return !r.options.hasFault(kind.name) })
	if len(kinds) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	if err := r.load.createProbeTable(ctx); err != nil {
		return err
	}
	var group sync.WaitGroup
	var probes []*serviceProbe
	for gateway := range r.load.dsns {
		for _, sql := range []string{writeProbeSQL, readProbeSQL} {
			probe := &serviceProbe{client: r.load.newClient(fmt.Sprint("probe-", len(probes)), gateway), sql: sql}
			probes = append(probes, probe)
			group.Go(func() { probe.run(ctx) })
		}
	}
	kind := kinds[random.IntN(len(kinds))]
	err := r.testbed.holdFault(ctx, kind, probes)
	cancel()
	group.Wait()
	r.result.OutageFault = kind.name
	for _, probe := range probes {
		seconds := &r.result.OutageSeconds
		if probe.sql == readProbeSQL {
			seconds = &r.result.ReadOutageSeconds
		}
		*seconds = max(*seconds, probe.maxGap.Seconds())
	}
	if err != nil || r.options.MaxOutage == 0 {
		return err
	}
	return r.result.checkOutageLimit(r.options.MaxOutage)
}

// checkOutageLimit lets only writes wait for the detection of a blocked disk.
func (r *Result) checkOutageLimit(limit time.Duration) error {
	newViolation := func(statements string, limit time.Duration) error {
		return history.Violation{Promise: history.Progress, Description: fmt.Sprintf("%s alone interrupted %s for more than %s", r.OutageFault, statements, limit)}
	}
	if writeLimit := limit + stallDurations[r.OutageFault]; r.OutageSeconds > writeLimit.Seconds() {
		return newViolation("writes", writeLimit)
	}
	if r.ReadOutageSeconds > limit.Seconds() {
		return newViolation("reads", limit)
	}
	return nil
}

func (t *testbed) holdFault(ctx context.Context, kind outageKind, probes []*serviceProbe) error {
	waitForService := func() error {
		start := t.history.GetTime()
		return waitUntil(ctx, history.Progress, func() error {
			for _, probe := range probes {
				if time.Duration(probe.lastStart.Load()) < start {
					return fmt.Errorf("gateway %d does not serve under %s alone", probe.client.gateway, kind.name)
				}
			}
			return nil
		})
	}
	if err := waitForService(); err != nil {
		return err
	}
	t.trackMetaLeader(ctx)
	started, err := kind.start(t, ctx)
	if err != nil {
		return err
	}
	_ = wait.Sleep(ctx, minOutageCheckDuration)
	err = waitForService()
	if err == nil && strings.HasPrefix(kind.name, "cut_") {
		err = t.waitForStatus(ctx, "a link is broken", func(status *admin.Status) bool { return len(status.BrokenLinks) > 0 })
	}
	return errors.Join(err, started.end())
}
