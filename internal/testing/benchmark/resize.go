package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

const (
	defaultResizeRate  = 1000
	statusPollInterval = 200 * time.Millisecond
	// groupRemovalTimeout is how long the resize scenario waits for the initial number of groups.
	groupRemovalTimeout = 40 * time.Second
)

var (
	elapsedSeconds = Metric{"seconds", func(s Sample) float64 { return s.Seconds }}
	failureCount   = Metric{"failed requests", func(s Sample) float64 {
		return sumSeconds(s.Timeline, func(second workload.Second) int64 { return second.Reads.ErrorCount + second.Writes.ErrorCount })
	}}
	replicasPerStore = Metric{"replicas per store", func(s Sample) float64 { return s.ReplicasPerStore }}
)

// administeredShop is a cluster that holds the shop, with a client for its administration.
type administeredShop struct {
	*Server
	admin *admin.Client
}

// runWithShop calls run with a new cluster, once that has balanced the shop.
func (s *Suite) runWithShop(ctx context.Context, load workload.LoadOptions, flags map[cluster.Role][]string, run func(administeredShop) error) error {
	s.stopShopServers()
	server, err := s.StartOrdex(ctx, s.StoreCount, flags)
	if err != nil {
		return err
	}
	defer server.Stop()
	client, err := admin.Open(server.cluster.ClientConfig)
	if err != nil {
		return err
	}
	defer client.Close()
	load.DSNs, load.Parameters = server.DSNs, s.getShopParameters()
	if _, err := workload.Load(ctx, load); err != nil {
		return err
	}
	shop := administeredShop{server, client}
	status, err := shop.waitForStatus(ctx, func(status *admin.Status) bool { return status.IsBalanced })
	if err != nil {
		return err
	}
	fmt.Fprintf(s.Progress, "loaded %d orders into %d ranges of %d groups\n", s.OrderCount, status.RangeCount, status.GroupCount)
	return errors.Join(run(shop), server.cluster.GetCrashError())
}

func (a administeredShop) waitForStatus(ctx context.Context, isReached func(*admin.Status) bool) (*admin.Status, error) {
	for range wait.Tick(ctx, statusPollInterval) {
		if status, err := a.admin.GetStatus(ctx); err != nil || isReached(status) {
			return status, err
		}
	}
	return nil, ctx.Err()
}

// addStores returns once the cluster has balanced its data over count more stores.
func (a administeredShop) addStores(ctx context.Context, count int) error {
	initial, err := a.admin.GetStatus(ctx)
	if err == nil {
		_, err = a.cluster.AddStores(ctx, count)
	}
	if err == nil {
		_, err = a.waitForStatus(ctx, func(status *admin.Status) bool { return status.IsBalanced && status.GroupCount > initial.GroupCount })
	}
	return err
}

// removeAddedStores decommissions all stores but the initialCount with which the cluster started.
func (a administeredShop) removeAddedStores(ctx context.Context, initialCount int) error {
	status, err := a.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	var addedIDs []uint32
	for _, store := range status.Stores {
		if int(store.ID) > initialCount && store.State != "removed" {
			addedIDs = append(addedIDs, store.ID)
		}
	}
	return a.admin.Decommission(ctx, addedIDs, nil)
}

// runMixDuring measures a mix for as long as operation runs.
func (s *Suite) runMixDuring(ctx context.Context, server *Server, options workload.RunOptions, operation func() error) (Sample, error) {
	mixContext, stopMix := context.WithCancel(ctx)
	defer stopMix()
	var seconds float64
	operationResult := make(chan error, 1)
	options.DSNs, options.Warmup, options.Duration = server.DSNs, s.Warmup, time.Hour
	options.OnMeasurementStart = func() {
		go func() {
			defer stopMix()
			startTime := time.Now()
			err := operation()
			seconds = time.Since(startTime).Seconds()
			operationResult <- err
		}()
	}
	result, err := workload.Run(mixContext, options)
	if err != nil {
		return Sample{}, err
	}
	select {
	case err = <-operationResult:
	case <-ctx.Done():
		return Sample{}, ctx.Err()
	}
	sample := newMixSample(result)
	sample.Seconds = seconds
	return sample, errors.Join(err, result.GetWrongAnswerError())
}

// measureResize doubles the stores of a cluster under `peak`, and decommissions the added ones.
func (s *Suite) measureResize(ctx context.Context) error {
	steps := []Series{{Name: "before"}, {Name: "growth"}, {Name: "shrinking"}, {Name: "removal of groups"}}
	for range s.RepeatCount {
		err := s.runWithShop(ctx, workload.LoadOptions{RangeCount: 1000, BucketCount: 16}, nil, func(shop administeredShop) error {
			return s.resizeCluster(ctx, shop, steps)
		})
		if err != nil {
			return err
		}
	}
	for _, step := range steps[1:] {
		for _, metric := range []Metric{elapsedSeconds, TailLatency, checkoutLatency, failureCount, replicasPerStore} {
			s.Report.Add("Resize", metric, step, steps[0])
		}
	}
	return nil
}

// resizeCluster adds one sample to each of the steps of measureResize.
func (s *Suite) resizeCluster(ctx context.Context, shop administeredShop, steps []Series) error {
	initial, err := shop.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	grow := func() error { return shop.addStores(ctx, s.StoreCount) }
	shrink := func() error { return shop.removeAddedStores(ctx, s.StoreCount) }
	waitForRemoval := func() error {
		deadline := time.Now().Add(groupRemovalTimeout)
		_, err := shop.waitForStatus(ctx, func(status *admin.Status) bool {
			return status.GroupCount <= initial.GroupCount || time.Now().After(deadline)
		})
		return err
	}
	options := workload.RunOptions{Rate: cmp.Or(s.Rate, defaultResizeRate), ConnectionCount: 3 * s.ConnectionCount}
	for index, operation := range []func() error{func() error { return wait.Sleep(ctx, s.Duration) }, grow, shrink, waitForRemoval} {
		sample, err := s.runMixDuring(ctx, shop.Server, options, operation)
		if err != nil {
			return fmt.Errorf("%s: %w", steps[index].Name, err)
		}
		status, err := shop.admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, store := range status.Stores {
			sample.ReplicasPerStore = max(sample.ReplicasPerStore, float64(store.ReplicaCount))
		}
		fmt.Fprintf(s.Progress, "%s: %.1f s, p99 %.1f ms, checkouts %.0f ms, within limits %t, %.0f failed, %.0f replicas per store, %d moves\n", steps[index].Name,
			sample.Seconds, sample.P99, sample.CheckoutP99, sample.IsWithinLimits, failureCount.Get(sample), sample.ReplicasPerStore, status.CompletedMoveCount)
		steps[index].Samples = append(steps[index].Samples, sample)
	}
	return nil
}
