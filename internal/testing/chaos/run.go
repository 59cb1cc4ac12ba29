package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// RunOptions configures one run.
type RunOptions struct {
	// Seed determines the settings, the faults and each client's requests, but not their interleaving.
	Seed uint64
	// Duration is the length of the load, 36 s by default.
	Duration time.Duration
	// RecoveryTimeout is the time that the cluster has to recover afterwards, 2 minutes by default.
	RecoveryTimeout time.Duration
	// MaxOutage, unless 0, limits the interruption that one fault may cause while every majority is healthy.
	MaxOutage time.Duration
	// Directory receives history.jsonl, and the data and logs of a local cluster.
	Directory string
	// DSNs, if set, name the gateways of an external cluster, into which the run injects no faults.
	DSNs []string

	// Faults restricts the faults to some of ListFaults.
	Faults []string
	// UsesProductionSync runs the servers' own way of writing. A kill then loses no unsynced bytes, and no disk can block.
	UsesProductionSync bool
	// StoreCount is drawn from the seed by default.
	StoreCount int
	// Binary and Flags are as in cluster.Options.
	Binary string
	Flags  map[cluster.Role][]string
}

// ListFaults returns the names of the faults and topology changes.
func ListFaults() []string {
	var names []string
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	for _, change := range topologyChanges {
		names = append(names, change.name)
	}
	for _, kind := range reformationKinds {
		names = append(names, kind.name)
	}
	return names
}

func (o *RunOptions) hasFault(name string) bool {
	if o.UsesProductionSync && stallDurations[name] > 0 {
		return false
	}
	return len(o.Faults) == 0 || slices.Contains(o.Faults, name)
}

func (o *RunOptions) normalize() error {
	for _, name := range o.Faults {
		if !slices.Contains(ListFaults(), name) {
			return fmt.Errorf("unknown fault %q; expected some of %s", name, strings.Join(ListFaults(), ", "))
		}
		if !o.hasFault(name) {
			return fmt.Errorf("fault %q cannot be combined with --production-sync, under which no disk blocks", name)
		}
	}
	o.Duration = cmp.Or(o.Duration, 36*time.Second)
	o.RecoveryTimeout = cmp.Or(o.RecoveryTimeout, 2*time.Minute)
	return os.MkdirAll(o.Directory, 0o700)
}

// Run performs one run. A broken promise is in the result; an error means that there is no verdict.
func Run(ctx context.Context, options RunOptions) (*Result, error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	r := &run{options: options, load: &load{dsns: options.DSNs, seed: options.Seed, history: history.New()}}
	r.result = Result{Seed: options.Seed, Directory: options.Directory, StartTime: r.load.history.StartTime}
	if err := r.start(ctx); err != nil {
		return nil, err
	}
	err := r.execute(ctx)
	if r.archive != nil {
		r.archive.close()
	}
	if r.testbed != nil {
		if _, isViolation := errors.AsType[history.Violation](err); isViolation {
			r.testbed.saveDiagnostics(ctx)
		}
		r.testbed.close()
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r.result.summarize(r.load.history.GetEvents())
	if violation, ok := errors.AsType[history.Violation](err); ok {
		r.result.Violations, err = append(r.result.Violations, violation), nil
	}
	return &r.result, errors.Join(err, r.load.history.WriteFile(filepath.Join(options.Directory, "history.jsonl")))
}

type run struct {
	options RunOptions
	load    *load
	testbed *testbed // nil for an external cluster
	// archive is nil for an external cluster, and for a load that is too short for a comparison.
	archive *archiveChecker
	result  Result
}

func (r *run) start(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	if len(r.options.DSNs) > 0 {
		return r.load.prepare(ctx)
	}
	r.testbed, err = startTestbed(ctx, r.options, r.load.history)
	if err != nil {
		return err
	}
	r.load.dsns = r.testbed.cluster.DSNs
	r.load.hasFilledDisks = &r.testbed.hasFilledDisks
	r.load.backupDirectory = filepath.Join(r.testbed.cluster.DataDirectory, "backups")
	err = r.load.prepare(ctx)
	if err == nil && r.options.hasFault("rollback") {
		err = r.testbed.copyFaultyDisk()
	}
	if err == nil && r.options.Duration >= time.Second {
		r.load.archiveDirectory = filepath.Join(r.testbed.cluster.DataDirectory, "archive")
		r.archive, err = r.testbed.startArchive(ctx, r.load.archiveDirectory)
	}
	if err != nil {
		err = errors.Join(err, r.testbed.cluster.GetCrashError())
		r.testbed.close()
	}
	return err
}

// execute runs the load under faults, and then demands recovery. It returns what ended it early.
func (r *run) execute(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	var monitors sync.WaitGroup
	defer monitors.Wait()
	defer abort(nil)

	start := time.Now()
	loadContext, cancelLoad := context.WithTimeout(ctx, r.options.Duration)
	defer cancelLoad()
	var group sync.WaitGroup
	if r.testbed != nil {
		monitors.Go(func() { r.testbed.monitor(ctx, abort) })
		group.Go(func() { r.testbed.disturb(loadContext, abort) })
	}
	if r.archive != nil {
		group.Go(func() { r.archive.compareRepeatedly(loadContext) })
	}
	group.Go(func() { r.load.run(ctx, loadContext) })
	<-loadContext.Done()
	r.result.LoadSeconds = time.Since(start).Seconds()
	group.Wait()

	recoveryContext, cancelRecovery := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancelRecovery()
	var err error
	if r.archive != nil {
		err = r.archive.finish(recoveryContext, r.load.archiveDirectory)
	}
	if err == nil {
		err = r.load.demandProgress(recoveryContext)
	}
	if err == nil && r.testbed != nil {
		r.result.PlanChangeCount = r.testbed.countPlanChanges(recoveryContext)
		r.result.MoveCount, err = r.testbed.demandRecovery(recoveryContext)
	}
	if r.testbed != nil {
		err = cmp.Or(r.testbed.checkDamageReports(), err)
	}
	r.result.RecoverySeconds = time.Since(start).Seconds() - r.result.LoadSeconds
	if err == nil && r.testbed != nil {
		err = r.checkOutage(ctx, newRandom(r.options.Seed, "outage"))
	}
	if err == nil && r.testbed != nil {
		err = r.checkReformation(ctx, newRandom(r.options.Seed, "reformation"))
	}
	return cmp.Or(context.Cause(ctx), err)
}
