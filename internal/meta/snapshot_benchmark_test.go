package meta

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var commitRate = flag.Int("commit-rate", 100_000, "commits a second in BenchmarkCommitsBesideASnapshot")

// commitSynthetic commits a transaction that names eight key hashes, and the required positions of up to three groups.
func (g gateway) commitSynthetic(b *testing.B) error {
	id, view := g.NewTransactionID(), g.GetLatestView()
	defer g.EndTransaction(id)
	commit := &metapb.Commit{
		Transaction: &metapb.TransactionRef{Id: id, Snapshot: view.Timestamp}, WrittenPrefixHashes: slices.Repeat([]uint64{id}, 8), SentAt: g.PinCommitRecord(id),
	}
	groups := view.Topology.ListGroups()
	for _, group := range groups[:min(len(groups), 3)] {
		commit.Positions = append(commit.Positions, group.GetRequiredPosition())
	}
	result, err := g.Commit(b.Context(), commit)
	if err == nil && result.Outcome != metapb.Outcome_OUTCOME_COMMITTED {
		return &metapb.RefusedError{Message: result.String()}
	}
	return err
}

// BenchmarkCommitsBesideASnapshot runs real processes, and reports the peak resident memory of meta's members.
func BenchmarkCommitsBesideASnapshot(b *testing.B) {
	const gatewayCount, callersPerGateway = 4, 1024
	memoryFlags := []string{"--memory-limit=1GiB"}
	processes := clustertest.Start(b, cluster.Options{MetaCount: 5, Flags: map[cluster.Role][]string{cluster.RoleStore: memoryFlags, cluster.RoleGateway: memoryFlags}})
	reader, writer := sqltest.Connect(b, processes.DSNs[0]), sqltest.Connect(b, processes.DSNs[0])
	writer.MustRun("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (split_count = 32, split_min = 0, split_max = 100)")
	writer.MustRun("INSERT INTO t SELECT generate_series(1, 100), 1")
	reader.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	writer.MustRun("UPDATE t SET n = 2")
	c := &testCluster{t: b, configs: []Config{{Config: processes.ClientConfig}}}
	var gateways []gateway
	for range gatewayCount {
		gateways = append(gateways, c.newGateway())
	}
	var callers errgroup.Group
	var startedCount atomic.Int64
	b.ResetTimer()
	startTime := time.Now()
	for _, g := range slices.Repeat(gateways, callersPerGateway) {
		callers.Go(func() (err error) {
			for count := startedCount.Add(1); count <= int64(b.N) && err == nil; count = startedCount.Add(1) {
				time.Sleep(time.Duration(count)*time.Second/time.Duration(*commitRate) - time.Since(startTime))
				err = g.commitSynthetic(b)
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
	reader.Expect("SELECT sum(n) FROM t", "100")
	var peakKiB int
	for _, member := range processes.Metas {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", member.GetPID()))
		require.NoError(b, err)
		sizeKiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(b, err)
		peakKiB = max(peakKiB, sizeKiB)
	}
	b.ReportMetric(float64(peakKiB)/1024, "MiB/member")
}
