package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/testing/chaos"
)

func newChaosCommand() *cobra.Command {
	var options chaos.CampaignOptions
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Run load under seeded faults, and check what clients saw against the guarantees",
		Long: "Run load under seeded faults, and check what clients saw against the guarantees.\n\n" +
			"Each run starts its own local cluster. With --dsn, the load and the checks run against an existing\n" +
			"cluster instead, whose tables named chaos_* are replaced, and you inject the faults.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the first run; the others follow it (default: random)")
	flags.IntVar(&options.RunCount, "runs", 1, "number of runs")
	flags.IntVar(&options.ParallelCount, "parallel", 1, "number of runs at the same time; each needs about 2 cores")
	flags.DurationVar(&options.Duration, "duration", 36*time.Second, "length of each run's load")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "time after the load within which everything must work again")
	flags.DurationVar(&options.MaxOutage, "max-outage", 3*time.Second, "longest interruption that one fault may cause while every majority is healthy; 0 is no limit")
	flags.StringSliceVar(&options.Faults, "faults", nil, "some of "+strings.Join(chaos.ListFaults(), ",")+" (default: all)")
	flags.BoolVar(&options.UsesProductionSync, "production-sync", false, "let the servers write as in production; a kill then loses no unsynced bytes, and no disk blocks")
	flags.IntVar(&options.StoreCount, "stores", 0, "number of stores (default: 3 to 9, from the seed)")
	flags.StringVar(&options.Directory, "output-dir", "", "directory for the histories, logs and data of failed runs (default: a temporary one)")
	flags.BoolVar(&options.KeepAll, "keep", false, "keep the files of clean runs too")
	registerDSNFlag(flags, &options.DSNs)
	getRoleFlags := registerRoleFlags(flags)
	asJSON := registerJSONFlag(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if !flags.Changed("seed") {
			options.Seed = rand.Uint64N(1_000_000_000)
		}
		if options.Directory == "" {
			options.Directory, err = os.MkdirTemp("", "ordex-chaos-")
			if err != nil {
				return err
			}
			defer os.Remove(options.Directory) // only if it is empty
		}
		options.Flags, options.Output = getRoleFlags(), command.OutOrStdout()
		command.Printf("Starting %d runs from seed %d in %s\n", options.RunCount, options.Seed, options.Directory)
		result, err := chaos.RunCampaign(command.Context(), options)
		if err != nil {
			return err
		}
		result.WriteReport(command.OutOrStdout())
		command.Printf("%d runs with %.0f s of load, of which %d failed\n", result.RunCount, result.LoadSeconds, len(result.FailedSeeds))
		if len(result.FailedSeeds) > 0 {
			err = fmt.Errorf("the runs with seeds %v failed", result.FailedSeeds)
		}
		return errors.Join(err, command.Context().Err(), printJSONLine(command, *asJSON, result))
	}
	return command
}
