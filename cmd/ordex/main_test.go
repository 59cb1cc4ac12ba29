package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// runOrdex runs the binary outside the checkout, and returns its standard output and standard error.
func runOrdex(t *testing.T, arguments ...string) (output, errorOutput string, err error) {
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	var outputBuffer, errorBuffer bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = t.TempDir(), &outputBuffer, &errorBuffer
	err = command.Run()
	return outputBuffer.String(), errorBuffer.String(), err
}

func requireOrdex(t *testing.T, arguments ...string) string {
	output, errorOutput, err := runOrdex(t, arguments...)
	require.NoError(t, err, "%s\n%s", output, errorOutput)
	return output
}

func startBackgroundCommand(t *testing.T, arguments ...string) *cluster.Child {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	child, err := cluster.StartChild(command, syscall.SIGKILL)
	require.NoError(t, err)
	t.Cleanup(func() { child.Stop(syscall.SIGTERM, time.Minute) })
	return child
}

func startLocal(t *testing.T, directory string, flags ...string) (*cluster.Child, cluster.Manifest) {
	_ = os.Remove(filepath.Join(directory, "cluster.json")) // left by a killed supervisor
	child := startBackgroundCommand(t, append([]string{clustertest.BuildBinary(t), "local", "--data-dir", directory, "--port", "0", "--cores", "4"}, flags...)...)
	var manifest cluster.Manifest
	require.Eventually(t, func() bool {
		var err error
		manifest, err = cluster.ReadManifest(directory)
		return err == nil || !child.IsRunning()
	}, waitTimeout, pollInterval)
	require.True(t, child.IsRunning())
	return child, manifest
}

func waitUntilExited(t *testing.T, processes ...cluster.ProcessInfo) {
	for _, process := range processes {
		require.Eventually(t, func() bool { return hasExited(process.PID) }, waitTimeout, pollInterval, process.Name)
	}
}

// hasExited reports whether a process is gone or a zombie. The main thread becomes a zombie before
// the other threads have exited, and the last of them closes the sockets and the lock files.
func hasExited(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return true
	}
	stat, err := process.Stat()
	return err != nil || stat.State == "Z" && stat.NumThreads == 1
}

func TestDemo(t *testing.T) {
	output := requireOrdex(t, "demo")
	require.Contains(t, output, "(50 rows in")
	require.Regexp(t, `keys=50 .* stores=[2-9]`, output)
	require.Contains(t, output, "wrong answers: 0")
}

func TestZoneRoundTripDelaysCommits(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	_, manifest := startLocal(t, t.TempDir(), "--zone-round-trip", roundTrip.String())
	connection, err := pgx.Connect(t.Context(), manifest.Gateways[0])
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), "CREATE TABLE orders (id int PRIMARY KEY)")
	require.NoError(t, err)
	for id := range 3 {
		start := time.Now()
		_, err = connection.Exec(t.Context(), "INSERT INTO orders VALUES ($1)", id)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), 2*roundTrip, "the prepare and the commit record each need a second zone")
	}
}

func TestLocalClusterContract(t *testing.T) {
	directory := t.TempDir()
	supervisor, manifest := startLocal(t, directory, "--tls")
	require.Len(t, manifest.Processes, 5+3+1)
	dsn := manifest.Gateways[0]
	config, err := pgx.ParseConfig(dsn)
	require.NoError(t, err)
	for _, process := range manifest.Processes {
		require.NotContains(t, strings.Join(process.Command, " "), config.Password)
	}
	_, errorOutput, err := runOrdex(t, "local", "--data-dir", directory, "--port", "0")
	require.Error(t, err)
	require.Contains(t, errorOutput, "another local cluster is running")
	requireOrdex(t, "workload", "init", "--dsn", dsn, "--orders", "2000")

	// A process's command restarts it, also on an emptied directory.
	store := manifest.Processes[5]
	require.NoError(t, syscall.Kill(store.PID, syscall.SIGKILL))
	waitUntilExited(t, store)
	require.NoError(t, os.RemoveAll(store.DataDirectory))
	restarted := startBackgroundCommand(t, store.Command...)
	require.Eventually(t, func() bool {
		output, _, _ := runOrdex(t, "admin", "status", "--json", "--data-dir", directory)
		return strings.Contains(output, `"replaced"`) && strings.Contains(output, `"under_replicated_group_count":0`) ||
			strings.Contains(output, `"removed"`)
	}, waitTimeout, pollInterval)
	restarted.Stop(syscall.SIGTERM, time.Minute)

	// No process outlives a killed supervisor, and the next one reopens the data.
	supervisor.Stop(syscall.SIGKILL, time.Minute)
	waitUntilExited(t, manifest.Processes...)
	supervisor, manifest = startLocal(t, directory, "--tls")
	output := requireOrdex(t, "workload", "run", "--dsn", manifest.Gateways[0], "--duration", "1s", "--connections", "2", "--json")
	lines := strings.Split(strings.TrimSpace(output), "\n")
	var result struct {
		ReadRate float64 `json:"reads_per_second"`
	}
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &result))
	require.Positive(t, result.ReadRate)

	supervisor.Stop(syscall.SIGINT, time.Minute)
	waitUntilExited(t, manifest.Processes...)
	require.NoFileExists(t, filepath.Join(directory, "cluster.json"))
}

func TestCommandRestartsAProcessImmediatelyAfterSIGKILL(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{})
	for _, process := range []*cluster.Process{c.Metas[0], c.Stores[0], c.Gateways[0]} {
		// A paused process keeps its addresses and locks, as one that is slow to exit does.
		process.Pause()
		replacement := &cluster.Process{ProcessInfo: process.ProcessInfo}
		require.NoError(t, replacement.Start())
		t.Cleanup(replacement.Kill)
		require.Eventually(t, func() bool {
			return strings.Contains(cluster.ReadLogExcerpt(process.LogPath), "waiting for another process")
		}, waitTimeout, pollInterval)
		process.Kill()
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		require.NoError(t, c.WaitUntilReady(ctx, replacement))
		cancel()
	}
}

func TestLocalReopensAfterDecommission(t *testing.T) {
	directory := t.TempDir()
	supervisor, manifest := startLocal(t, directory, "--stores", "4")
	requireOrdex(t, "workload", "init", "--dsn", manifest.Gateways[0], "--orders", "2000")
	removed := manifest.Processes[5]
	requireOrdex(t, "admin", "decommission", "--data-dir", directory, "--store", removed.Address)
	waitUntilExited(t, removed)
	supervisor.Stop(syscall.SIGINT, time.Minute)

	_, manifest = startLocal(t, directory)
	require.Contains(t, requireOrdex(t, "workload", "export", "--dsn", manifest.Gateways[0]), "1 completed")
}

func TestInvalidArguments(t *testing.T) {
	for message, arguments := range map[string][]string{
		`"data-dir" not set`:      {"local"},
		"need at least 3 stores":  {"local", "--data-dir", t.TempDir(), "--stores", "2"},
		"at least one DSN":        {"workload", "run"},
		"unknown mix":             {"workload", "run", "--dsn", "unused", "--mix", "none"},
		"expected INDEX/COUNT":    {"workload", "init", "--shard", "2/2"},
		"the order count is 5":    {"workload", "init", "--dsn", "unused", "--orders", "5"},
		"unknown command":         {"workload", "none"},
		"unknown fault":           {"chaos", "--faults", "none"},
		"see 'ordex store --help": {"store", "--no-such-flag"},
	} {
		_, errorOutput, err := runOrdex(t, arguments...)
		require.Error(t, err, message)
		require.Contains(t, errorOutput, message)
	}
}
