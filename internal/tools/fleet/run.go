package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

// peerGatewayCount other gateways serve a driver's freshness checks, and with Balance its overflow.
const peerGatewayCount = 3

const seriesJobPrefix = "series-"

// RunOptions describes one run. All hosts need the same.
type RunOptions struct {
	Name string
	// Workload has the rate of all drivers together. With faults, the schedule sets its Duration.
	Workload workload.RunOptions
	Schedule FaultSchedule
	// UsesReference runs the inventory's reference program in place of the drivers.
	UsesReference bool
	// ProfileDuration, unless 0, is the length of the CPU profiles that end with the run.
	ProfileDuration time.Duration
}

func (o RunOptions) getDuration() time.Duration {
	if len(o.Schedule.Kinds) > 0 {
		return o.Schedule.getDuration()
	}
	return o.Workload.Duration
}

// NewRunJob drives the host's share of the load, observes its servers, and injects its faults.
func (h *Host) NewRunJob(options RunOptions) (Job, error) {
	if err := options.Schedule.check(); err != nil {
		return Job{}, err
	}
	if options.UsesReference && len(h.Inventory.Reference.LoadCommand) == 0 {
		return Job{}, errors.New("--reference needs a reference in the inventory")
	}
	options.Workload.Duration = options.getDuration()
	return Job{Name: "run-" + options.Name, run: func(ctx context.Context, record *Record) (err error) {
		if late := time.Since(options.Workload.StartTime); late > options.Workload.Warmup/2 {
			return fmt.Errorf("--start-at passed %s ago", late.Round(time.Millisecond))
		}
		start := options.Workload.StartTime.Add(options.Workload.Warmup)
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() { h.observeServers(ctx, start, options.Workload.Duration, record) })
		tasks.Go(func() { record.Faults = h.injectFaults(ctx, options.Schedule, start) })
		if length := min(options.ProfileDuration, options.Workload.Duration); length > 0 {
			tasks.Go(func() { h.profileServers(ctx, options.Name, start.Add(options.Workload.Duration-length), length) })
		}
		for _, driver := range h.listProcesses(roleDriver) {
			if options.UsesReference {
				record.Reference, err = h.driveReference(ctx, driver, options.Workload)
			} else {
				record.Driver, err = h.driveLoad(ctx, driver, options.Workload)
			}
		}
		return err
	}}, nil
}

// NewSeriesJob performs runs on a timetable that begins at start, with gap between two of them for the drivers to connect.
// A failed run does not stop the later ones, since the other hosts would not learn of it.
func (h *Host) NewSeriesJob(name string, runs []RunOptions, start time.Time, gap time.Duration) (Job, error) {
	var jobs []Job
	for _, options := range runs {
		options.Workload.StartTime = start
		start = start.Add(options.Workload.Warmup + options.getDuration() + gap)
		job, err := h.NewRunJob(options)
		if err != nil {
			return Job{}, fmt.Errorf("run %s: %w", options.Name, err)
		}
		jobs = append(jobs, job)
	}
	return Job{Name: seriesJobPrefix + name, run: func(ctx context.Context, _ *Record) (failures error) {
		for _, job := range jobs {
			if ctx.Err() != nil || h.readOutcome(job.Name) == nil {
				continue
			}
			if err := h.RunJob(ctx, job); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", job.Name, err))
			}
		}
		return failures
	}}, nil
}

// assignGateways returns the gateways of a driver, which are those on its host or else its share of all, and its peers.
func (v *Inventory) assignGateways(driver process) (own, peers []process) {
	gateways := v.listProcesses(cluster.RoleGateway)
	isOwn := func(gateway process) bool { return gateway.hostIndex == driver.hostIndex }
	if !slices.ContainsFunc(gateways, isOwn) {
		modulus := min(len(gateways), len(v.listProcesses(roleDriver)))
		isOwn = func(gateway process) bool { return gateway.roleIndex%modulus == driver.roleIndex%modulus }
	}
	first := slices.IndexFunc(gateways, isOwn)
	for _, gateway := range slices.Concat(gateways[first:], gateways[:first]) {
		if isOwn(gateway) {
			own = append(own, gateway)
		} else if len(peers) < peerGatewayCount {
			peers = append(peers, gateway)
		}
	}
	return own, peers
}

func (h *Host) driveLoad(ctx context.Context, driver process, options workload.RunOptions) (*workload.Result, error) {
	own, peers := h.Inventory.assignGateways(driver)
	dsns, err := h.Inventory.formatDSNs(slices.Concat(own, peers))
	if err != nil {
		return nil, err
	}
	options.DSNs, options.PeerDSNs = dsns[:len(own)], dsns[len(own):]
	options.Shard = workload.Shard{Index: driver.roleIndex, Count: len(h.Inventory.listProcesses(roleDriver))}
	options.Rate /= float64(options.Shard.Count)
	options.WriteRate /= float64(options.Shard.Count)
	options.WriteConnectionCount = int(options.WriteRate / 2)
	// The connections suffice until the mean latency is twice the limit of joins.
	options.ConnectionCount = cmp.Or(options.ConnectionCount, max(16, int(2*options.Rate*options.JoinLimit.Seconds())))
	// An audit at full size would overlap the next run, so it is left to the verification.
	options.SkipsAudit = true
	// The names sort in chronological order.
	options.WriteLogPath = filepath.Join(h.DataDirectory, fmt.Sprint(time.Now().UnixMilli(), writeLogExtension))
	result, err := workload.Run(ctx, options)
	if result == nil {
		return nil, err
	}
	fmt.Printf("%.0f reads/s, %d slow, %d errors", result.ReadRate, result.Reads.SlowCount, result.Reads.ErrorCount+result.Writes.ErrorCount)
	for _, name := range []string{"newest", "checkout"} {
		if operation := result.Operations[name]; operation != nil {
			fmt.Printf(", %s p50 %.1f ms, p99 %.1f ms", name, operation.Latency.P50, operation.Latency.P99)
		}
	}
	fmt.Println()
	return result, errors.Join(err, result.GetWrongAnswerError())
}
