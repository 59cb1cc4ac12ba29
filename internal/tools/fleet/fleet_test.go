package fleet

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

func writeTestFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestWholeMeasurementOnLoopback(t *testing.T) {
	// A loopback network of its own keeps the fixed ports apart from those of concurrent tests.
	address := fmt.Sprintf("127.%d.%d.1{index}", 1+rand.IntN(250), rand.IntN(250))
	inventoryPath := writeTestFile(t, fmt.Sprintf(`{
		"hosts": [
			{"address": %[1]q, "roles": {"meta": 1}},
			{"address": %[1]q, "count": 3, "roles": {"store": 1}},
			{"address": %[1]q, "count": 2, "roles": {"gateway": 1, "driver": 1}}
		],
		"password_file": %[2]q,
		"flags": {"import": ["--orders=5000", "--ranges=40"]},
		"runs": ["faults --rate 200 --warmup 0s --balance --fault kill-store,export --baseline 2s --fault-duration 1s --recovery 1s"]
	}`, address, writeTestFile(t, "secret\n")))
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	host := Host{DataDirectory: filepath.Join(directory, "it's data"), OutputDirectory: filepath.Join(directory, "output")}
	listHosts := func() (hosts []*Host) {
		for _, path := range listFiles(host.DataDirectory, "") {
			hosts = append(hosts, &Host{DataDirectory: path})
		}
		return hosts
	}
	t.Cleanup(func() {
		for _, started := range listHosts() {
			require.NoError(t, started.Stop(context.WithoutCancel(t.Context()), syscall.SIGKILL))
		}
	})
	// The servers are detached, so the test must end in time to stop them.
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	runStep := func(arguments ...string) string {
		output, err := exec.CommandContext(ctx, binary, append([]string{
			"fleet", "--inventory", inventoryPath, "--data-dir", host.DataDirectory, "--output-dir", host.OutputDirectory,
		}, arguments...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}

	report := runStep("all", "--shell", "sh "+writeTestFile(t, `exec sh -c "$2"`), "--start-delay", "4s", "--report-dir", directory)
	t.Log(report)
	for _, pattern := range []string{
		`## import\n\n5 hosts`, `by 2 drivers`, `\n0 wrong answers, [1-9]\d* writes reread`, `\| store \| [23] \|`, `\| kill-store \| \d of 3 `,
		`\| export \|.* rows/s`, `[1-9]\d* acknowledged orders`, `\d\d non-empty ranges`, `2 verified write logs`,
	} {
		require.Regexp(t, pattern, report)
	}
	for _, stopped := range listHosts() {
		for _, name := range stopped.listDetachedNames() {
			require.False(t, stopped.getDetached(name).isRunning(), name)
		}
	}
	require.Empty(t, runStep("import", "--host-index", "1"), "a finished job is not repeated")
}

func TestInvalidInventoriesAreRefused(t *testing.T) {
	const allRoles = `{"address": "h", "roles": {"meta": 1, "store": 3, "gateway": 1, "driver": 1}}`
	for content, message := range map[string]string{
		`{"host": []}`:                                                "unknown field",
		`{"hosts": [{"roles": {"stores": 1}}]}`:                       `role "stores"`,
		`{"hosts": [{"roles": {"meta": 1}}]}`:                         "no host has the role store",
		`{"hosts": [{"roles": {"meta": 1}, "spare": true}]}`:          "expected only store",
		`{"hosts": [` + allRoles + `], "reference": {"load": ["x"]}}`: "both server and load",
		`{"hosts": [` + allRoles + `]}`:                               "password_file",
		`{"hosts": [` + allRoles + `], "flags": {"init": []}}`:        `key "init"`,
	} {
		_, err := ReadInventory(writeTestFile(t, content))
		require.ErrorContains(t, err, message)
	}
}

func TestSeriesRunsTheReferenceOnItsTimetable(t *testing.T) {
	inventory, err := ReadInventory(writeTestFile(t, `{
		"hosts": [{"address": "h{index}", "roles": {"driver": 1}}, {"address": "h{index}", "count": 4, "roles": {"meta": 1, "store": 1, "gateway": 1}}],
		"password_file": "unused",
		"reference": {"server": ["unused"], "load": ["sh", "-c", "test {servers} = h1:7108,h4:7108 && echo rate={rate} page_p50=2 page_p99=7 start={start} text=x"]}
	}`))
	require.NoError(t, err)
	host := Host{Inventory: inventory, OutputDirectory: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		first := RunOptions{
			Name: "first", UsesReference: true, Workload: workload.RunOptions{Rate: 100, Warmup: time.Second, Duration: time.Minute},
			Schedule: FaultSchedule{RepeatCount: 1, Baseline: time.Second, Duration: time.Second, Recovery: time.Second},
		}
		second, start := first, time.Now()
		second.Name = "second"
		job, err := host.NewSeriesJob("all", []RunOptions{first, second}, start, 5*time.Second)
		require.NoError(t, err)
		require.NoError(t, host.RunJob(t.Context(), job))
		records, err := ReadRecords([]string{host.getRecordPath("run-second")})
		require.NoError(t, err)
		require.EqualValues(t, start.Unix()+66, records[0].Reference["start"])
		var report strings.Builder
		require.NoError(t, WriteReport(&report, records, ReportOptions{}))
		require.Contains(t, report.String(), "| run-second | 100 per driver | | | 2.0 | 7.0 |")
	})
}

func TestFailureStaysInTheReportAfterARepetition(t *testing.T) {
	host := Host{OutputDirectory: t.TempDir()}
	for _, outcome := range []error{workload.ErrWrongAnswer, nil} {
		require.ErrorIs(t, host.RunJob(t.Context(), Job{Name: "job", run: func(context.Context, *Record) error { return outcome }}), outcome)
		records, err := ReadRecords([]string{host.OutputDirectory})
		require.NoError(t, err)
		var report strings.Builder
		require.Equal(t, outcome == nil, WriteReport(&report, records, ReportOptions{}) == nil)
		require.Contains(t, report.String(), workload.ErrWrongAnswer.Error())
	}
}

func TestFaultCostIsRelativeToItsBaseline(t *testing.T) {
	result := &workload.Result{StartTime: time.Unix(100, 0)}
	for _, slowCount := range []int64{900, 10, 10, 20, 500, 10, 900} {
		result.Timeline = append(result.Timeline, workload.Second{Reads: workload.Counts{Count: 1000, SlowCount: slowCount}})
	}
	cost, isMeasured := measureFault(result, FaultEvent{Start: time.Unix(104, 0), End: time.Unix(106, 0), Baseline: 3 * time.Second})
	require.True(t, isMeasured)
	require.InDelta(t, 0.5, cost.lateSeconds, 1e-9)
	_, isMeasured = measureFault(result, FaultEvent{Start: time.Unix(200, 0), End: time.Unix(206, 0), Baseline: 3 * time.Second})
	require.False(t, isMeasured)

	mean, margin := estimateMean([]float64{1, 2, 3})
	require.InDelta(t, 2, mean, 1e-9)
	require.InDelta(t, 2.484, margin, 1e-3)
}

func TestQuantileMergesLabelsAndSkipsBulkTraffic(t *testing.T) {
	samples := cluster.Samples{
		`x_bucket{path="a",le="1"}`: 50, `x_bucket{path="a",le="2"}`: 50, `x_bucket{path="a",le="+Inf"}`: 50,
		`x_bucket{path="b",le="2"}`: 50, `x_bucket{path="b",le="+Inf"}`: 50, `x_bucket{path="bulk",le="+Inf"}`: 1000,
	}
	require.InDelta(t, 1.5, getQuantile(samples, "x", 0.75), 1e-9)
	require.True(t, math.IsNaN(getQuantile(samples, "y", 0.5)))
}
