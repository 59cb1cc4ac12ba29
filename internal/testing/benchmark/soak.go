package benchmark

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

// A soak run repeats a cycle of steps, so that whatever a step leaks adds up. Each cycle ends with intervals in which no step starts.
const (
	soakCycleCount, cycleIntervalCount, quietIntervalCount = 4, 15, 4
	soakIntervalCount                                      = soakCycleCount * cycleIntervalCount
)

// soakRun is a cluster under `sale`, with a continuous backup and a subscriber.
type soakRun struct {
	*Suite
	shop             administeredShop
	subscriber       *Server
	archiveDirectory string
	steps            stepLog
	// cpuSeconds has each process's CPU time at the end of the last interval.
	cpuSeconds map[string]float64
	intervals  []Sample
}

// measureSoak runs `sale` for SoakDuration, and compares the end of the run with its middle. It fails at a wrong
// answer, and unless the audit passes and the subscriber and a restore of the archive have the cluster's rows.
func (s *Suite) measureSoak(ctx context.Context) (err error) {
	if s.SoakDuration < time.Minute {
		return fmt.Errorf("the soak duration is %s, and must be at least 1m", s.SoakDuration)
	}
	run := &soakRun{Suite: s, cpuSeconds: map[string]float64{}}
	run.archiveDirectory, err = os.MkdirTemp("", "ordex-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(run.archiveDirectory)
	run.subscriber, err = s.StartPostgres(ctx, 256<<20, "max_wal_size=1GB")
	if err != nil {
		return err
	}
	defer run.subscriber.Stop()
	err = s.runWithShop(ctx, workload.LoadOptions{HasSale: true, BucketCount: scatteredBucketCount}, nil, func(shop administeredShop) error {
		run.shop = shop
		return run.measure(ctx)
	})
	if err != nil {
		return err
	}
	return run.checkArchive(ctx)
}

func (r *soakRun) measure(ctx context.Context) error {
	rate := r.Rate
	if rate == 0 {
		r.shop.peakMix = "sale"
		peakRate, err := r.getPeakRate(ctx, "`sale`", r.shop.Server)
		if err != nil {
			return err
		}
		rate = peakRate / 2
	}
	if err := subscribeToShop(ctx, r.shop.Server, r.subscriber, "ALTER TABLE line_items ADD COLUMN tax_cents bigint"); err != nil {
		return err
	}
	// With the retention of one cycle, the archive reaches its final number of base backups in the first half.
	archive := backup.Options{DSN: r.shop.DSNs[0], Location: r.archiveDirectory}
	if _, err := backup.StartContinuous(ctx, archive, r.SoakDuration/soakCycleCount); err != nil {
		return err
	}
	if err := r.runSale(ctx, rate); err != nil {
		return err
	}
	r.reportDrift(fmt.Sprintf("`sale` at %.0f reads/s", rate))
	_, err := backup.StopContinuous(ctx, archive)
	if err = errors.Join(err, waitForSubscriber(ctx, r.shop.Server)); err != nil {
		return err
	}
	return r.compareSaleTables(ctx, "the cluster", r.shop.Server, r.subscriber)
}

func (r *soakRun) getInterval() time.Duration { return r.SoakDuration / soakIntervalCount }

// runSale uses the same connections throughout, and ends with the audit.
func (r *soakRun) runSale(ctx context.Context, rate float64) error {
	group, ctx := errgroup.WithContext(ctx)
	options := workload.RunOptions{
		DSNs: r.shop.DSNs, Mix: "sale", Rate: rate, ConnectionCount: 3 * r.ConnectionCount,
		Warmup: r.Warmup, Duration: r.SoakDuration, Interval: r.getInterval(),
	}
	reportError := func(err error) { group.Go(func() error { return err }) }
	options.OnMeasurementStart = func() {
		r.measureProcesses(ctx, map[string]float64{}, 1)
		group.Go(func() error { return r.runSteps(ctx) })
	}
	options.OnInterval = func(result *workload.Result) { reportError(r.recordInterval(ctx, result)) }
	group.Go(func() error {
		result, err := workload.Run(ctx, options)
		if err != nil {
			return err
		}
		result.WriteReport(r.Progress)
		return result.GetWrongAnswerError()
	})
	return group.Wait()
}

// soakStep starts startIndex intervals into each cycle, or when the step before it has ended.
type soakStep struct {
	name       string
	startIndex int
	run        func(cycleIndex int) error
}

const payoutReport = `SELECT o.seller_id, count(*), sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id
WHERE o.status <> 'returned' GROUP BY 1 ORDER BY 3 DESC, 1`

func (r *soakRun) listSteps(ctx context.Context, initial *admin.Status) []soakStep {
	return []soakStep{
		{"report", 1, func(int) error { return runScript(ctx, r.shop.Server, payoutReport) }},
		{"backfill", 2, func(cycleIndex int) error {
			return runScript(ctx, r.shop.Server, fmt.Sprintf("UPDATE line_items SET tax_cents = price_cents * %d / 100 WHERE order_id <= %d", 20+cycleIndex, r.OrderCount/4))
		}},
		{"growth", 5, func(int) error { return r.shop.addStores(ctx, r.StoreCount) }},
		{"shrinking", 8, func(int) error {
			if err := r.shop.removeAddedStores(ctx, r.StoreCount); err != nil {
				return err
			}
			_, err := r.shop.waitForStatus(ctx, func(status *admin.Status) bool { return status.GroupCount <= initial.GroupCount })
			return err
		}},
	}
}

func (r *soakRun) runSteps(ctx context.Context) error {
	runStartTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, r.SoakDuration+settleTimeout)
	defer cancel()
	initial, err := r.shop.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	for cycleIndex := range soakCycleCount {
		for _, step := range r.listSteps(ctx, initial) {
			dueTime := runStartTime.Add(time.Duration(cycleIndex*cycleIntervalCount+step.startIndex) * r.getInterval())
			if err := wait.Sleep(ctx, time.Until(dueTime)); err != nil || time.Since(runStartTime) > r.SoakDuration {
				return err
			}
			startTime := time.Now()
			if err := r.steps.runStep(step.name, func() error { return step.run(cycleIndex) }); err != nil {
				return fmt.Errorf("%s %d: %w", step.name, cycleIndex+1, err)
			}
			fmt.Fprintf(r.Progress, "%s %d: %.1f s\n", step.name, cycleIndex+1, time.Since(startTime).Seconds())
		}
	}
	return nil
}

// checkArchive restores the archive in a new cluster, and compares that with the subscriber.
func (r *soakRun) checkArchive(ctx context.Context) error {
	restored, err := r.StartOrdex(ctx, r.StoreCount, nil)
	if err != nil {
		return err
	}
	defer restored.Stop()
	if _, err := backup.Restore(ctx, backup.Options{DSN: restored.DSNs[0], Location: r.archiveDirectory}, backup.Selection{}); err != nil {
		return err
	}
	return r.compareSaleTables(ctx, "the restored archive", restored, r.subscriber)
}
