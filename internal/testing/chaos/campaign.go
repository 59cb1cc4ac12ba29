package chaos

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
)

// CampaignOptions configures a series of runs with consecutive seeds.
type CampaignOptions struct {
	// RunOptions holds the first seed, and the parent of the runs' directories.
	RunOptions
	RunCount, ParallelCount int
	// KeepAll keeps the directories of clean runs too.
	KeepAll bool
	// Output receives the verdict of each run.
	Output io.Writer
}

// CampaignResult sums the runs of a campaign.
type CampaignResult struct {
	RunCount    int     `json:"run_count"`
	LoadSeconds float64 `json:"load_seconds"`
	// FailedSeeds are the runs that broke a promise or ended without a verdict.
	FailedSeeds []uint64 `json:"failed_seeds"`
	Totals
}

// RunCampaign performs the runs. If ctx ends, the result covers those that had finished.
func RunCampaign(ctx context.Context, options CampaignOptions) (CampaignResult, error) {
	total := CampaignResult{FailedSeeds: []uint64{}}
	if options.RunCount < 1 || options.ParallelCount < 1 || len(options.DSNs) > 0 && options.ParallelCount > 1 {
		return total, fmt.Errorf("the run count is %d and the parallel count %d; both must be positive, and runs on an external cluster cannot be parallel",
			options.RunCount, options.ParallelCount)
	}
	if err := options.normalize(); err != nil {
		return total, err
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(options.ParallelCount)
	for index := 0; index < options.RunCount && ctx.Err() == nil; index++ {
		runOptions := options.RunOptions
		runOptions.Seed += uint64(index)
		group.Go(func() (err error) {
			runOptions.Directory, err = os.MkdirTemp(options.Directory, fmt.Sprintf("seed-%d-", runOptions.Seed))
			if err != nil {
				return err
			}
			result, runErr := Run(ctx, runOptions)
			if ctx.Err() != nil {
				return os.RemoveAll(runOptions.Directory)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.RunCount++
			if runErr != nil {
				fmt.Fprintf(options.Output, "seed %d: NO VERDICT, see %s: %v\n", runOptions.Seed, runOptions.Directory, runErr)
			} else {
				fmt.Fprintln(options.Output, result)
				total.LoadSeconds += result.LoadSeconds
				total.add(result.Totals)
			}
			if runErr != nil || len(result.Violations) > 0 {
				total.FailedSeeds = append(total.FailedSeeds, runOptions.Seed)
			} else if !options.KeepAll {
				return os.RemoveAll(runOptions.Directory)
			}
			return nil
		})
	}
	return total, group.Wait()
}
