package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"ordex/internal/chaos/history"
)

// topologyChanges are the admin commands that a run issues. Meta's balancer merges the small
// ranges that they leave behind.
var topologyChanges = []string{"split", "scatter"}

// runAdmin runs `ordex admin` as an operator would, and returns its standard output.
func (t *testbed) runAdmin(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, t.cluster.Binary, slices.Concat([]string{"admin"}, arguments, []string{"--data-dir", t.cluster.DataDirectory})...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("admin %s: %w: %s %s", strings.Join(arguments, " "), err, output, errorOutput.Bytes())
	}
	return output, err
}

// changeTopology splits and scatters tables until ctx ends. The commands may fail during faults.
func (t *testbed) changeTopology(ctx context.Context) {
	changes := slices.DeleteFunc(slices.Clone(topologyChanges), func(name string) bool { return !t.options.hasFault(name) })
	random, tables := newRandom(t.options.Seed, "topology"), listTableNames()
	for len(changes) > 0 && sleepRandomly(ctx, random, 3*time.Second) {
		// chaos_items is the table that most queries read.
		table := []string{"chaos_items", tables[random.IntN(len(tables))]}[random.IntN(2)]
		arguments := []string{changes[random.IntN(len(changes))], "--table", table}
		if arguments[0] == "split" {
			arguments = append(arguments, "--count", strconv.Itoa(1+random.IntN(24)))
		}
		event := &history.Event{Client: "admin", Action: arguments[0], Detail: strings.Join(arguments[1:], " "), Start: t.history.GetTime(), Outcome: history.Succeeded}
		commandContext, cancel := context.WithTimeout(ctx, 10*time.Second)
		if _, err := t.runAdmin(commandContext, arguments...); err != nil {
			event.Outcome, event.Error = history.Unknown, err.Error()
		}
		cancel()
		t.history.Add(event)
	}
}

// clusterStatus is the part of `ordex admin status --json` that a run uses.
type clusterStatus struct {
	UnderReplicatedGroupCount int   `json:"under_replicated_group_count"`
	CompletedMoveCount        int64 `json:"completed_move_count"`
}

// demandRecovery waits until every process is ready, every group has all its replicas, and the
// gateways have released all query memory. Then it compares replicas, and indexes with rows.
func (t *testbed) demandRecovery(ctx context.Context) (clusterStatus, error) {
	var status clusterStatus
	if err := t.cluster.WaitUntilReady(ctx, t.cluster.GetProcesses()...); err != nil {
		return status, history.Violation{Promise: history.Progress, Description: err.Error()}
	}
	if err := waitUntil(ctx, history.Progress, func() error { return t.checkReplication(ctx, &status) }); err != nil {
		return status, err
	}
	if err := waitUntil(ctx, history.Memory, func() error { return t.checkMemoryReleased(ctx) }); err != nil {
		return status, err
	}
	if _, err := t.runAdmin(ctx, "check"); err != nil {
		return status, history.Violation{Promise: history.Durability, Description: err.Error()}
	}
	return status, nil
}

func (t *testbed) checkReplication(ctx context.Context, status *clusterStatus) error {
	output, err := t.runAdmin(ctx, "status", "--json")
	if err == nil {
		err = json.Unmarshal(output, status)
	}
	if err == nil && status.UnderReplicatedGroupCount > 0 {
		err = fmt.Errorf("%d groups are under-replicated: %s", status.UnderReplicatedGroupCount, output)
	}
	return err
}

func (t *testbed) checkMemoryReleased(ctx context.Context) error {
	const metricName = "ordex_gateway_reserved_bytes"
	for _, gateway := range t.cluster.Gateways {
		metrics, err := t.cluster.FetchMetrics(ctx, gateway)
		if err != nil {
			return err
		}
		if reservedBytes, ok := metrics[metricName]; !ok || reservedBytes != 0 {
			return fmt.Errorf("%s of %s is %.0f with no client connected (present: %t)", metricName, gateway.Name, reservedBytes, ok)
		}
	}
	return nil
}

// waitUntil retries check until it succeeds. When ctx ends, the last failure before that violates promise.
func waitUntil(ctx context.Context, promise history.Promise, check func() error) error {
	var lastErr error
	for err := check(); err != nil; err = check() {
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !sleep(ctx, 200*time.Millisecond) {
			return history.Violation{Promise: promise, Description: "after all faults had ended: " + lastErr.Error()}
		}
	}
	return nil
}

// saveDiagnostics writes the cluster's status, and each process's goroutines and metrics, beside the logs.
func (t *testbed) saveDiagnostics(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	save := func(name string, content []byte, err error) {
		if err != nil {
			content = []byte(err.Error())
		}
		_ = os.WriteFile(filepath.Join(t.cluster.DataDirectory, name), content, 0o600) // best effort
	}
	var group sync.WaitGroup
	for _, process := range t.cluster.GetProcesses() {
		group.Go(func() {
			for suffix, path := range map[string]string{".goroutines": "/debug/pprof/goroutine?debug=2", ".metrics": "/metrics"} {
				content, err := t.cluster.Fetch(ctx, process, path)
				save(process.Name+suffix, content, err)
			}
		})
	}
	status, err := t.runAdmin(ctx, "status", "--groups")
	save("status.txt", status, err)
	group.Wait()
}
