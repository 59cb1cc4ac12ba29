package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

// demandRecovery waits until every process is ready, every group has all its replicas, and the
// gateways have released all query memory. Then it compares replicas, and indexes with rows, and
// waits until no orphan file is left. It returns the number of range moves.
func (t *testbed) demandRecovery(ctx context.Context) (moveCount uint64, err error) {
	status, err := t.waitForReplicas(ctx)
	if status != nil {
		moveCount = status.CompletedMoveCount
	}
	if err == nil {
		err = waitUntil(ctx, history.Progress, func() error { return t.checkJobsEnded(ctx) })
	}
	if err == nil {
		err = waitUntil(ctx, history.Memory, func() error { return t.checkMemoryReleased(ctx) })
	}
	if err == nil {
		err = t.checkConsistency(ctx)
	}
	for _, store := range t.cluster.Stores {
		if err == nil {
			err = waitUntil(ctx, history.Progress, func() error { return t.checkNoOrphanFiles(ctx, store) })
		}
	}
	return moveCount, err
}

// waitForReplicas waits until every process is ready and every group has all its replicas. It returns the last status.
func (t *testbed) waitForReplicas(ctx context.Context) (status *admin.Status, err error) {
	err = waitUntil(ctx, history.Progress, func() (err error) {
		if err := t.cluster.WaitUntilReady(ctx, t.cluster.GetProcesses()...); err != nil {
			return err
		}
		if status, err = t.admin.GetStatus(ctx); err != nil {
			return err
		}
		return checkFullyReplicated(status)
	})
	return status, err
}

func checkFullyReplicated(status *admin.Status) error {
	isAbsent := func(member admin.MemberStatus) bool { return member.State != "leader" && member.State != "follower" }
	if slices.ContainsFunc(status.MetaMembers, isAbsent) {
		return fmt.Errorf("not all meta members have rejoined: %+v", status.MetaMembers)
	}
	for _, group := range status.Groups {
		if group.UnderReplicated || group.LeaderStoreID == 0 {
			return fmt.Errorf("a group is under-replicated or has no leader: %+v", group)
		}
	}
	return nil
}

func (t *testbed) checkConsistency(ctx context.Context) error {
	var report admin.CheckReport
	err := waitUntil(ctx, history.Progress, func() (err error) {
		report, err = t.admin.Check(ctx, "", nil)
		isDamage := func(problem string) bool {
			return strings.Contains(problem, "damaged") || strings.Contains(problem, "unchecked")
		}
		if (t.isDiskCorrupt || t.hasFlippedBit) && len(report.Problems) > 0 && len(slices.DeleteFunc(slices.Clone(report.Problems), isDamage)) == 0 {
			return errors.New("the damage is not yet repaired")
		}
		return err
	})
	if len(report.Problems) > 0 {
		return history.Violation{Promise: history.Durability, Description: "admin check: " + strings.Join(report.Problems, "; ")}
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
		if wait.Sleep(ctx, 200*time.Millisecond) != nil {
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
	text := bytes.NewBufferString(fmt.Sprintf("Settings: %+v\n\n", t.settings))
	status, err := t.admin.GetStatus(ctx)
	if err == nil {
		err = status.WriteText(text, true)
	}
	save("status.txt", text.Bytes(), err)
	group.Wait()
}
