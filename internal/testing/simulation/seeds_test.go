package simulation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/wait"
)

var (
	seedCount      = flag.Uint64("seeds", 3, "number of seeds that TestSeeds runs")
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	singleSeed     = flag.Uint64("seed", 0, "seed that TestSingleSeed runs in this process, with its trace on standard output")
	workloadFilter = flag.String("workloads", "", "comma-separated workloads that a seed draws from (default: all)")
	faultFilter    = flag.String("faults", "", "comma-separated faults that a seed draws from (default: all)")
)

// coverageSeedCount seeds together must raise each of coverageCounters.
const coverageSeedCount = 20

var coverageCounters = []string{
	"kv_commits", "kv_conflicts", "kv_cache_hits", "kv_tentative_restarts", "kv_read_hedges", "kv_read_retries", "kv_read_cancellations",
	"store_status_calls", "store_swept_transactions", "store_merges", "store_device_reads", "replication_snapshots_sent",
}

func getCounter(t *testing.T, name string) (value float64) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		for _, metric := range family.Metric {
			value += metric.GetCounter().GetValue()
		}
	}
	return value
}

func TestSingleSeed(t *testing.T) {
	if *singleSeed == 0 {
		t.Skip("needs -seed")
	}
	startTrace(true)
	invariant.Share()
	// Servers pace their work differently on one core.
	machine.SetProcessorLimit(1 + int(*singleSeed%4))
	var tickCount atomic.Int64
	go watchClock(t.Context(), &tickCount)
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for range wait.Tick(t.Context(), 100*time.Millisecond) {
				tickCount.Add(1)
			}
		}()
		runSeed(t, *singleSeed)
	})
	for _, name := range coverageCounters {
		if count := getCounter(t, "ordex_"+name+"_total"); count > 0 {
			fmt.Println("reached", name, count)
		}
	}
}

// watchClock runs in real time, and panics if tickCount stops rising.
func watchClock(ctx context.Context, tickCount *atomic.Int64) {
	for wait.Sleep(ctx, 30*time.Second) == nil {
		if tickCount.Swap(0) == 0 {
			debug.SetTraceback("all")
			panic("the simulated clock has stopped: a goroutine that is not marked as durable spins, or waits for a sync.Mutex that should be a wait.Mutex")
		}
	}
}

// runSeedProcess gives a seed its own process, since a failed assertion panics, and a bubble must not meet another's pooled channels.
func runSeedProcess(t *testing.T, binary string, seed uint64, workloadNames, faultNames string, environment ...string) (trace string, err error) {
	command := exec.CommandContext(t.Context(), binary, "-test.run=^TestSingleSeed$", "-test.timeout=10m",
		fmt.Sprint("-seed=", seed), "-workloads="+workloadNames, "-faults="+faultNames)
	// Few goroutines are runnable at one simulated instant, so further threads would mostly spin.
	command.Env = append(slices.Concat(os.Environ(), environment), "GOMAXPROCS=1", "GOGC=400", "GOMEMLIMIT=512MiB", "TMPDIR="+t.TempDir())
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "start %s: %v", binary, err)
	t.Logf("seed %d took %v of CPU", seed, (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Round(time.Millisecond))
	return string(output), err
}

var failurePattern = regexp.MustCompile("(?m)( " + violationMark + " |^panic: |^fatal error: |DATA RACE).*")

// summarizeFailure returns the settings, the faults, the last lines of the failing session, and the violation or panic.
func summarizeFailure(trace string) string {
	const maxLineCount, maxLineBytes = 24, 600
	lines := strings.Split(trace, "\n")
	index := slices.IndexFunc(lines, failurePattern.MatchString)
	if index < 0 {
		return strings.Join(lines[max(len(lines)-maxLineCount, 0):], "\n")
	}
	listLast := func(word string) []string {
		matches := slices.DeleteFunc(slices.Clone(lines[:index]), func(line string) bool { return !strings.Contains(line, " "+word) })
		return matches[max(len(matches)-maxLineCount, 0):]
	}
	failure := lines[index:min(index+maxLineCount, len(lines))]
	if strings.Contains(lines[index], violationMark) {
		failure = append(listLast(strings.Fields(lines[index])[1]+"  "), lines[index])
	}
	summary := listLast(settingsMark)
	for _, line := range slices.Concat(listLast(faultMark), []string{"..."}, failure) {
		summary = append(summary, line[:min(len(line), maxLineBytes)])
	}
	return strings.Join(summary, "\n")
}

func saveTrace(t *testing.T, seed uint64, trace string) (path string) {
	file, err := os.CreateTemp("", fmt.Sprintf("ordex-simulation-%d-*.log", seed)) //nolint:usetesting // It must outlive the test.
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString(trace)
	require.NoError(t, err)
	return file.Name()
}

func TestSeeds(t *testing.T) {
	binary, err := os.Executable()
	require.NoError(t, err)
	var reachedCounters sync.Map
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			trace, err := runSeedProcess(t, binary, seed, *workloadFilter, *faultFilter)
			if err != nil {
				t.Fatalf("%v; the trace is in %s\n%s", err, saveTrace(t, seed, trace), summarizeFailure(trace))
			}
			for _, name := range coverageCounters {
				if strings.Contains(trace, "\nreached "+name+" ") {
					reachedCounters.Store(name, true)
				}
			}
		})
	}
	t.Cleanup(func() {
		for _, name := range coverageCounters {
			_, isReached := reachedCounters.Load(name)
			assert.True(t, isReached || *seedCount < coverageSeedCount || *workloadFilter+*faultFilter != "", "no seed has reached any %s", name)
		}
	})
}
