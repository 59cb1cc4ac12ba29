package workload

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// The full size: go test ./internal/tools/workload -run ExportOnOrdex -v -timeout 1h -export-orders 3000000 -stalled-exports 1000
var (
	exportOrderCount   = flag.Int64("export-orders", 60_000, "orders of the largest seller in TestExportOnOrdex")
	stalledExportCount = flag.Int("stalled-exports", 20, "concurrent stalled exports in TestExportOnOrdex")
)

const exportGatewayLimitBytes = 256 << 20

type exportFixture struct {
	*cluster.Cluster
	admin *admin.Client
	// gateway and dsns name the one gateway that the fixture uses.
	gateway *cluster.Process
	dsns    []string
}

func (f exportFixture) withGateway(index int) exportFixture {
	f.gateway, f.dsns = f.Gateways[index], f.DSNs[index:index+1]
	return f
}

func TestExportOnOrdex(t *testing.T) {
	t.Parallel()
	options := cluster.Options{StoreCount: 6, GatewayCount: 2, CoreCount: 8, Flags: map[cluster.Role][]string{
		cluster.RoleMeta:    {"--disable-balancer"},
		cluster.RoleGateway: {fmt.Sprintf("--memory-limit=%d", exportGatewayLimitBytes)},
	}}
	// A background sample of a table takes more than an export's budget, at any moment, so the
	// gateway whose heap is compared with that budget takes none.
	options.GetProcessFlags = func(process cluster.ProcessInfo) []string {
		return map[string][]string{"gateway-2": {"--disable-sampling"}}[process.Name]
	}
	f := exportFixture{Cluster: clustertest.Start(t, options)}.withGateway(0)
	var err error
	f.admin, err = admin.Open(f.ClientConfig)
	require.NoError(t, err)
	defer f.admin.Close()
	_, err = Load(t.Context(), LoadOptions{DSNs: f.dsns, ConnectionCount: 4, RangeCount: 200, Parameters: shop.Parameters{
		Seed: 1, OrderCount: *exportOrderCount + 2000, LargestSellerOrderCount: *exportOrderCount,
	}})
	require.NoError(t, err)

	t.Run("stalled client and paused store", f.withGateway(1).testHeapStaysFlat)
	t.Run("range changes and killed stores", f.testRangeChanges)
	t.Run("paused group", f.testPausedGroup)
	t.Run("many stalled clients", f.testStalledClients)
}

// export runs one export within 4 MB. It stops reading to call atStep at each tenth of the result.
func (f exportFixture) export(t *testing.T, atStep func(step int64)) error {
	var orderCount, nextStep int64
	result, err := Export(t.Context(), ExportOptions{DSNs: f.dsns, MemoryBudget: "4MB", OnProgress: func(addedCount int64) {
		orderCount += addedCount
		if nextStep < 10 && orderCount >= nextStep**exportOrderCount/10 {
			atStep(nextStep)
			nextStep++
		}
	}})
	t.Log(result)
	if err == nil {
		require.Equal(t, *exportOrderCount, result.OrderCount)
	}
	return err
}

// getLiveHeapBytes collects twice, which also empties the gateway's pools.
func (f exportFixture) getLiveHeapBytes(t *testing.T) float64 {
	for range 2 {
		_, err := f.Fetch(t.Context(), f.gateway, "/debug/pprof/heap?gc=1")
		require.NoError(t, err)
	}
	metrics, err := f.FetchMetrics(t.Context(), f.gateway)
	require.NoError(t, err)
	// The heap's goal is twice what the collection found live. The allocated bytes would include the garbage that
	// a running export has made since.
	require.EqualValues(t, 100, metrics["go_gc_gogc_percent"])
	return metrics["go_memstats_next_gc_bytes"] / 2
}

func (f exportFixture) testHeapStaysFlat(t *testing.T) {
	idleBytes := f.getLiveHeapBytes(t)
	var growthMebibytes []float64
	nearbyStore := f.Stores[slices.IndexFunc(f.Stores, func(store *cluster.Process) bool { return store.Zone == f.gateway.Zone })]
	defer nearbyStore.Resume()
	require.NoError(t, f.export(t, func(step int64) {
		switch step {
		case 0:
			time.Sleep(time.Second)
		case 1:
			nearbyStore.Pause()
		}
		growthMebibytes = append(growthMebibytes, (f.getLiveHeapBytes(t)-idleBytes)/(1<<20))
	}))
	t.Logf("live heap above the idle %.1f MiB at each tenth: %.1f MiB", idleBytes/(1<<20), growthMebibytes)
	// Go rounds up the capacity of buffers, and each connection to a store has buffers of its own.
	require.Less(t, slices.Max(growthMebibytes), 3*4.0)
}

func (f exportFixture) testRangeChanges(t *testing.T) {
	var changes sync.WaitGroup
	startChange := func(change func(ctx context.Context, table string) error) {
		changes.Wait()
		for _, table := range []string{"orders", "line_items"} {
			changes.Go(func() {
				if err := change(t.Context(), table); err != nil {
					t.Error(err)
				}
			})
		}
	}
	defer changes.Wait()
	require.NoError(t, f.export(t, func(step int64) {
		switch step {
		case 0:
			startChange(func(ctx context.Context, table string) error { return f.admin.Split(ctx, table, 150, nil) })
		case 1:
			startChange(func(ctx context.Context, table string) error { return f.admin.Scatter(ctx, table, nil) })
		case 2:
			f.Stores[0].Kill()
		case 4:
			require.NoError(t, f.Stores[0].Start())
			startChange(func(ctx context.Context, table string) error { return f.admin.Merge(ctx, table, 20, nil) })
		case 5:
			f.Stores[3].Kill()
		case 8:
			require.NoError(t, f.Stores[3].Start())
		}
	}))
}

func (f exportFixture) testPausedGroup(t *testing.T) {
	// Row i of probes is alone in range i.
	const probeCount = 12
	executeTestSQL(t, f.dsns[0], "CREATE TABLE probes (id bigint PRIMARY KEY) WITH (split_points = '1,2,3,4,5,6,7,8,9,10,11')")
	executeTestSQL(t, f.dsns[0], "INSERT INTO probes VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9), (10), (11)")
	require.NoError(t, f.admin.WaitUntilHealthy(t.Context()))
	probes, err := f.admin.GetLayout(t.Context(), "probes")
	require.NoError(t, err)
	require.Len(t, probes.Indexes[0], probeCount)
	orders, err := f.admin.GetLayout(t.Context(), "orders")
	require.NoError(t, err)
	paused := f.findReplicas(t, orders.Indexes[0][0].GroupID)
	var unaffectedIDs []int
	for id, probe := range probes.Indexes[0] {
		if slices.ContainsFunc(f.findReplicas(t, probe.GroupID), func(store *cluster.Process) bool { return !slices.Contains(paused, store) }) {
			unaffectedIDs = append(unaffectedIDs, id)
		}
	}
	require.NotEmpty(t, unaffectedIDs)

	exportErrors := make(chan error, 1)
	hasPaused := make(chan struct{})
	go func() {
		exportErrors <- f.export(t, func(step int64) {
			if step == 0 {
				for _, store := range paused {
					store.Pause()
				}
				close(hasPaused)
			}
		})
	}()
	select {
	case <-hasPaused:
	case err := <-exportErrors:
		t.Fatal(err)
	}
	for _, id := range unaffectedIDs {
		require.Len(t, executeTestSQL(t, f.dsns[0], fmt.Sprintf("SELECT id FROM probes WHERE id = %d", id)), 1)
	}
	time.Sleep(2 * time.Second)
	for _, store := range paused {
		store.Resume()
	}
	if err := <-exportErrors; err != nil {
		require.Equal(t, "58000", sqlclient.GetSQLState(err), err)
	}
}

func (f exportFixture) findReplicas(t *testing.T, groupID uint32) []*cluster.Process {
	status, err := f.admin.GetStatus(t.Context())
	require.NoError(t, err)
	group := status.Groups[slices.IndexFunc(status.Groups, func(group admin.GroupStatus) bool { return group.ID == groupID })]
	return slices.DeleteFunc(slices.Clone(f.Stores), func(process *cluster.Process) bool {
		return !slices.ContainsFunc(status.Stores, func(store admin.StoreStatus) bool {
			return store.Address == process.Address && slices.Contains(group.StoreIDs, store.ID)
		})
	})
}

func (f exportFixture) testStalledClients(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var exports sync.WaitGroup
	defer exports.Wait()
	defer cancel()
	s, err := OpenShop(ctx, f.dsns[0])
	require.NoError(t, err)
	// A stalled client does not see an error that follows its first row, so the gateway counts them.
	getErrorCount := func() float64 {
		metrics, err := f.FetchMetrics(ctx, f.gateway)
		require.NoError(t, err)
		return metrics["ordex_gateway_errors_total"]
	}
	earlierErrorCount := getErrorCount()
	var answeredCount atomic.Int64
	for index := range int64(*stalledExportCount) {
		exports.Go(func() {
			markAnswered := sync.OnceFunc(func() { answeredCount.Add(1) })
			_, err := runExport(ctx, s, f.dsns[0], ExportOptions{Client: StalledClient, OnProgress: func(int64) { markAnswered() }})
			if sqlclient.GetSQLState(err) != "53000" && ctx.Err() == nil {
				t.Error(err)
				cancel()
			}
		})
		for index-answeredCount.Load() >= 32 && sleep(ctx, time.Millisecond) {
		}
	}
	// The exports go on until the socket buffers are full, which shows as an idle gateway.
	var peakBytes int64
	var previous cluster.Usage
	for second := 0; second < 60 && sleep(ctx, time.Second); second++ {
		usage, err := f.gateway.GetUsage()
		require.NoError(t, err)
		peakBytes = max(peakBytes, usage.ResidentBytes)
		if usage.CPUTime-previous.CPUTime < 100*time.Millisecond && answeredCount.Load() == int64(*stalledExportCount) {
			break
		}
		previous = usage
	}
	pages, err := Run(ctx, RunOptions{DSNs: f.dsns, Mix: "history", ConnectionCount: 2, Duration: time.Second})
	require.NoError(t, err)
	t.Logf("%d exports, %.0f refused, peak gateway RSS %d MiB, live heap %.0f MiB",
		answeredCount.Load(), getErrorCount()-earlierErrorCount, peakBytes>>20, f.getLiveHeapBytes(t)/(1<<20))
	require.Less(t, peakBytes, int64(exportGatewayLimitBytes))
	require.NoError(t, pages.GetWrongAnswerError())
	require.Zero(t, pages.Reads.ErrorCount, "stalled exports must leave memory for pages")
}
