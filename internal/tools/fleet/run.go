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

// RunOptions describes one run. All hosts need the same.
type RunOptions struct {
	Name string
	// Workload has the rate of all drivers together. With faults, the schedule sets its Duration.
	Workload workload.RunOptions
	Schedule FaultSchedule
}

// NewRunJob drives the host's share of the load, observes its servers, and injects its faults.
func (h *Host) NewRunJob(options RunOptions) (Job, error) {
	if err := options.Schedule.check(); err != nil {
		return Job{}, err
	}
	if len(options.Schedule.Kinds) > 0 {
		options.Workload.Duration = options.Schedule.getDuration()
	}
	return Job{Name: "run-" + options.Name, run: func(ctx context.Context, record *Record) (err error) {
		if late := time.Since(options.Workload.StartTime); late > 0 {
			return fmt.Errorf("--start-at passed %s ago", late.Round(time.Millisecond))
		}
		start := options.Workload.StartTime.Add(options.Workload.Warmup)
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() { h.observeServers(ctx, start, options.Workload.Duration, record) })
		tasks.Go(func() { record.Faults = h.injectFaults(ctx, options.Schedule, start) })
		for _, driver := range h.listProcesses(roleDriver) {
			record.Driver, err = h.driveLoad(ctx, driver, options.Workload)
		}
		return err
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
	// The names sort in chronological order.
	options.WriteLogPath = filepath.Join(h.DataDirectory, fmt.Sprint(time.Now().UnixMilli(), writeLogExtension))
	result, err := workload.Run(ctx, options)
	if result == nil {
		return nil, err
	}
	fmt.Printf("%.0f reads/s, %d slow, %d errors", result.ReadRate, result.Reads.SlowCount, result.Reads.ErrorCount+result.Writes.ErrorCount)
	if newest := result.Operations["newest"]; newest != nil {
		fmt.Printf(", newest p50 %.1f ms, p99 %.1f ms", newest.Latency.P50, newest.Latency.P99)
	}
	fmt.Println()
	return result, errors.Join(err, result.GetWrongAnswerError())
}
