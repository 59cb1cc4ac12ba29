package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

const (
	movedRangeCount = 1000
	// A slowed gateway is stopped and continued for slowdownSlice in turn.
	slowdownSlice = 20 * time.Millisecond
)

// FaultSchedule repeats a list of faults. Each has a cycle of three windows: without a fault, with it, and for recovery.
type FaultSchedule struct {
	Kinds                        []string
	RepeatCount                  int
	Baseline, Duration, Recovery time.Duration
}

// FaultEvent is one occurrence of a fault. The reads from Start to End count against it, and those of the
// Baseline before Start are their reference.
type FaultEvent struct {
	Kind     string        `json:"kind"`
	Start    time.Time     `json:"start"`
	End      time.Time     `json:"end"`
	Baseline time.Duration `json:"baseline_ns"`
	Detail   string        `json:"detail,omitempty"`
	Error    string        `json:"error,omitempty"`
}

// errOtherHost means that another host injects a fault.
var errOtherHost = errors.New("the fault concerns another host")

// injection is one fault on one host. It must have ended soon after ctx.
type injection struct {
	*Host
	// random makes the same draws on all hosts.
	random *rand.Rand
}

var faultKinds = map[string]func(injection, context.Context) (detail string, err error){
	"kill-store":       injection.killStore,
	"pause-store":      injection.pauseStore,
	"destroy-store":    injection.destroyStore,
	"add-stores":       injection.addStores,
	"slow-gateway":     injection.slowGateway,
	"kill-meta-leader": injection.killMetaLeader,
	"move-ranges":      injection.moveRanges,
	"export":           func(i injection, ctx context.Context) (string, error) { return i.export(ctx, workload.FastClient) },
	"stalled-export":   func(i injection, ctx context.Context) (string, error) { return i.export(ctx, workload.StalledClient) },
}

// ListFaultKinds returns the valid elements of FaultSchedule.Kinds.
func ListFaultKinds() []string { return slices.Sorted(maps.Keys(faultKinds)) }

func (s FaultSchedule) check() error {
	for _, kind := range s.Kinds {
		if faultKinds[kind] == nil {
			return fmt.Errorf("unknown fault %q; expected one of %s", kind, strings.Join(ListFaultKinds(), ", "))
		}
	}
	if s.RepeatCount < 1 || min(s.Baseline, s.Duration, s.Recovery) < time.Second {
		return errors.New("--repeat must be positive, and --baseline, --fault-duration and --recovery at least 1s")
	}
	return nil
}

func (s FaultSchedule) getCycle() time.Duration { return s.Baseline + s.Duration + s.Recovery }

func (s FaultSchedule) getDuration() time.Duration {
	return time.Duration(len(s.Kinds)*s.RepeatCount) * s.getCycle()
}

// injectFaults follows schedule from start, and returns the faults that this host has injected.
func (h *Host) injectFaults(ctx context.Context, schedule FaultSchedule, start time.Time) (events []FaultEvent) {
	for index, kind := range slices.Repeat(schedule.Kinds, schedule.RepeatCount) {
		event := FaultEvent{Kind: kind, Baseline: schedule.Baseline, Start: start.Add(time.Duration(index)*schedule.getCycle() + schedule.Baseline)}
		if wait.Sleep(ctx, time.Until(event.Start)) != nil {
			break
		}
		faultContext, cancel := context.WithDeadline(ctx, event.Start.Add(schedule.Duration))
		detail, err := faultKinds[kind](injection{h, rand.New(rand.NewPCG(uint64(start.Unix()), uint64(index)))}, faultContext)
		cancel()
		event.Detail, event.End = detail, event.Start.Add(min(time.Since(event.Start), schedule.Duration)+schedule.Recovery)
		if err != nil {
			event.Error = err.Error()
		}
		if !errors.Is(err, errOtherHost) {
			events = append(events, event)
		}
	}
	return events
}

// drawTarget draws a process of a role, and returns it if it runs on this host.
func (i injection) drawTarget(role cluster.Role) (process, detachedProcess, error) {
	candidates := i.Inventory.listProcesses(role)
	target := candidates[i.random.IntN(len(candidates))]
	detached := i.getDetached(target.getName())
	if target.hostIndex != i.Index {
		return target, detached, errOtherHost
	}
	if !detached.isRunning() {
		return target, detached, fmt.Errorf("%s is not running", target.getName())
	}
	return target, detached, nil
}

func (i injection) killAndRestart(ctx context.Context, target process) error {
	err := i.getDetached(target.getName()).stop(ctx, syscall.SIGKILL)
	<-ctx.Done()
	if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err() // The host is being stopped.
	}
	return errors.Join(err, i.startProcesses([]process{target}))
}

func (i injection) killStore(ctx context.Context) (string, error) {
	target, _, err := i.drawTarget(cluster.RoleStore)
	if err != nil {
		return "", err
	}
	return "", i.killAndRestart(ctx, target)
}

func (i injection) killMetaLeader(ctx context.Context) (string, error) {
	// Every member is asked well before the leader dies, so that its successor is not killed too.
	const killDelay = 500 * time.Millisecond
	for _, member := range i.listProcesses(cluster.RoleMeta) {
		body, _ := i.fetch(ctx, member, "/metrics")
		if samples, _ := cluster.ParseSamples(body); samples["ordex_meta_leader"] == 1 {
			_ = wait.Sleep(ctx, killDelay)
			return "", i.killAndRestart(ctx, member)
		}
	}
	return "", errOtherHost
}

func pauseProcess(ctx context.Context, target detachedProcess, duration time.Duration) {
	target.sendSignal(syscall.SIGSTOP)
	_ = wait.Sleep(ctx, duration)
	target.sendSignal(syscall.SIGCONT)
}

func (i injection) pauseStore(ctx context.Context) (string, error) {
	_, target, err := i.drawTarget(cluster.RoleStore)
	if err == nil {
		pauseProcess(ctx, target, math.MaxInt64)
	}
	return "", err
}

func (i injection) slowGateway(ctx context.Context) (string, error) {
	_, target, err := i.drawTarget(cluster.RoleGateway)
	for err == nil && wait.Sleep(ctx, slowdownSlice) == nil {
		pauseProcess(ctx, target, slowdownSlice)
	}
	return "", err
}

// destroyStore deletes a store, waits until the others have rebuilt its replicas, and leaves it stopped.
func (i injection) destroyStore(ctx context.Context) (string, error) {
	target, detached, err := i.drawTarget(cluster.RoleStore)
	if err != nil {
		return "", err
	}
	start := time.Now()
	if err := errors.Join(detached.stop(ctx, syscall.SIGKILL), os.RemoveAll(filepath.Join(i.DataDirectory, target.getName()))); err != nil {
		return "", err
	}
	err = i.withAdminClient(func(client *admin.Client) error {
		hasReplicas := func(store admin.StoreStatus) bool {
			return store.Address == target.getAddress() && store.ReplicaCount > 0
		}
		for range wait.Tick(ctx, time.Second) {
			status, err := client.GetStatus(ctx)
			if err == nil && status.UnderReplicatedGroupCount == 0 && !slices.ContainsFunc(status.Stores, hasReplicas) {
				return nil
			}
		}
		return errors.New("the replicas were not rebuilt within --fault-duration")
	})
	return fmt.Sprintf("%.0f s of repair", time.Since(start).Seconds()), err
}

// addStores starts the spare stores. The first driver waits until they hold their share of the data.
func (i injection) addStores(ctx context.Context) (detail string, err error) {
	start := time.Now()
	if err := i.startProcesses(slices.DeleteFunc(i.listProcesses(cluster.RoleStore), func(p process) bool { return !p.isSpare })); err != nil {
		return "", err
	}
	if !i.isFirstDriver() {
		return "", errOtherHost
	}
	err = i.withAdminClient(func(client *admin.Client) error {
		for range wait.Tick(ctx, time.Second) {
			status, err := client.GetStatus(ctx)
			if err != nil {
				continue
			}
			var sizes []uint64
			for _, store := range status.Stores {
				sizes = append(sizes, store.DataBytes/1e6)
			}
			detail = fmt.Sprintf("%d stores with %d to %d MB after %.0f s", status.LiveStoreCount, slices.Min(sizes), slices.Max(sizes), time.Since(start).Seconds())
			fmt.Println(detail)
			if status.IsBalanced && status.LiveStoreCount == len(i.Inventory.listProcesses(cluster.RoleStore)) &&
				!slices.ContainsFunc(status.Stores, func(store admin.StoreStatus) bool { return store.ReplicaCount == 0 }) {
				return nil
			}
		}
		return errors.New("the cluster was not balanced within --fault-duration")
	})
	return detail, err
}

func (i injection) moveRanges(ctx context.Context) (detail string, err error) {
	if !i.isFirstDriver() {
		return "", errOtherHost
	}
	start := time.Now()
	err = i.withAdminClient(func(client *admin.Client) error {
		layout, err := client.GetLayout(ctx, "orders")
		if err != nil {
			return err
		}
		ranges := layout.Indexes[0]
		i.random.Shuffle(len(ranges), func(a, b int) { ranges[a], ranges[b] = ranges[b], ranges[a] })
		ranges = ranges[:min(len(ranges), movedRangeCount)]
		for index := range ranges {
			for source := ranges[index].GroupID; ranges[index].GroupID == source && len(layout.GroupIDs) > 1; {
				ranges[index].GroupID = layout.GroupIDs[i.random.IntN(len(layout.GroupIDs))]
			}
		}
		err = client.MoveRanges(ctx, ranges, nil)
		detail = fmt.Sprintf("%d ranges in %.0f s", len(ranges), time.Since(start).Seconds())
		return err
	})
	return detail, err
}

func (i injection) export(ctx context.Context, client workload.ExportClient) (string, error) {
	if !i.isFirstDriver() {
		return "", errOtherHost
	}
	gateways, _ := i.Inventory.assignGateways(i.listProcesses(roleDriver)[0])
	dsns, err := i.Inventory.formatDSNs(gateways)
	if err != nil {
		return "", err
	}
	result, err := workload.Export(ctx, workload.ExportOptions{DSNs: dsns, Client: client})
	if ctx.Err() != nil && !errors.Is(err, workload.ErrWrongAnswer) {
		err = nil
	}
	return fmt.Sprintf("%d rows at %.0f rows/s", result.RowCount, result.RowsPerSecond), err
}
