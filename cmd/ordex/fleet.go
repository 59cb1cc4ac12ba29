package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/tools/fleet"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

// fleetFlags holds the flags that the steps of a host share.
type fleetFlags struct {
	host          fleet.Host
	inventoryPath string
	timeout       time.Duration
	isDetached    bool
}

func newFleetCommand() *cobra.Command {
	f := &fleetFlags{}
	command := newParentCommand("fleet", "Measure the shop on many machines, each of which runs every step for itself")
	flags := command.PersistentFlags()
	flags.StringVar(&f.inventoryPath, "inventory", "", "JSON file that describes the hosts, the data and the runs")
	flags.IntVar(&f.host.Index, "host-index", -1, "number of this host in the inventory, from 0")
	flags.StringVar(&f.host.DataDirectory, "data-dir", "", "directory on each host for data, logs and write logs")
	flags.StringVar(&f.host.OutputDirectory, "output-dir", "", "directory on each host for the records that 'fleet report' reads")
	flags.DurationVar(&f.timeout, "timeout", 24*time.Hour, "how long to wait for the step, which continues afterwards")
	flags.BoolVar(&f.isDetached, "detach", false, "return once the step has begun; 'fleet wait' reports its outcome")
	stop := f.newStep("stop", "Stop the host's servers and jobs", func(command *cobra.Command, _ []string) error {
		if isKilled, _ := command.Flags().GetBool("kill"); isKilled {
			return f.host.Stop(command.Context(), syscall.SIGKILL)
		}
		return f.host.Stop(command.Context(), syscall.SIGTERM)
	})
	stop.Flags().Bool("kill", false, "send SIGKILL, as in a crash")
	command.AddCommand(
		f.newStep("start", "Start the host's servers that are not running", func(command *cobra.Command, _ []string) error {
			if err := f.host.Start(); err != nil || f.isDetached {
				return err
			}
			return f.host.WaitUntilReady(command.Context())
		}),
		f.newJobStep("import", "Load the host's shard of the shop", func(string) (fleet.Job, error) { return f.host.NewImportJob(), nil }),
		f.newRunStep(), f.newSeriesStep(),
		f.newJobStep("verify [NAME]", "Check the write logs of all runs, audit the sale, and count the non-empty ranges",
			func(name string) (fleet.Job, error) { return f.host.NewVerifyJob(name), nil }),
		f.newStep("wait", "Wait for the host's detached import, run or verification", func(command *cobra.Command, _ []string) error {
			return f.host.WaitForJobs(command.Context(), command.OutOrStdout())
		}),
		f.newStep("cancel", "End the host's detached step, and leave its servers running", func(command *cobra.Command, _ []string) error {
			return f.host.CancelJobs(command.Context())
		}),
		stop, newFleetReportCommand(), f.newAllCommand(),
	)
	return command
}

func (f *fleetFlags) loadInventory() (err error) {
	if f.inventoryPath == "" || f.host.DataDirectory == "" || f.host.OutputDirectory == "" {
		return errors.New("--inventory, --data-dir and --output-dir are required")
	}
	f.host.Binary, err = os.Executable()
	if err == nil {
		f.host.Inventory, err = fleet.ReadInventory(f.inventoryPath)
	}
	return err
}

func (f *fleetFlags) newStep(usage, description string, run func(*cobra.Command, []string) error) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: description, Args: cobra.MaximumNArgs(strings.Count(usage, " "))}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := f.loadInventory(); err != nil {
			return err
		}
		if err := f.host.Open(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
		defer cancel()
		command.SetContext(ctx)
		return run(command, arguments)
	}
	return command
}

var jobNamePattern = regexp.MustCompile(`^[\w-]+$`)

// newJobStep returns a step that repeats its own command line in a detached process.
func (f *fleetFlags) newJobStep(usage, description string, newJob func(name string) (fleet.Job, error)) *cobra.Command {
	var isJobProcess bool
	command := f.newStep(usage, description, func(command *cobra.Command, arguments []string) error {
		name := append(arguments, "default")[0]
		if !jobNamePattern.MatchString(name) {
			return fmt.Errorf("NAME is %q, expected letters, digits, - and _", name)
		}
		job, err := newJob(name)
		if err != nil {
			return err
		}
		if isJobProcess {
			return f.host.RunJob(command.Root().Context(), job)
		}
		if err := f.host.StartJob(job, append(os.Args[1:], "--job-process")); err != nil || f.isDetached {
			return err
		}
		return f.host.WaitForJobs(command.Context(), command.OutOrStdout())
	})
	command.Flags().BoolVar(&isJobProcess, "job-process", false, "")
	_ = command.Flags().MarkHidden("job-process")
	return command
}

func (f *fleetFlags) newRunStep() *cobra.Command {
	var options fleet.RunOptions
	command := f.newJobStep("run [NAME]", "Drive the load, observe the servers and inject faults", func(name string) (fleet.Job, error) {
		options.Name = name
		return f.host.NewRunJob(options)
	})
	registerFleetRunFlags(command.Flags(), &options)
	_ = command.MarkFlagRequired("start-at")
	return command
}

func (f *fleetFlags) newSeriesStep() *cobra.Command {
	var start time.Time
	var gap time.Duration
	command := f.newJobStep("series NAME", "Perform the inventory's runs named NAME or NAME-SUFFIX, one after the other", func(name string) (fleet.Job, error) {
		runs, err := parseFleetRuns(f.host.Inventory.Runs, name)
		if err != nil {
			return fleet.Job{}, err
		}
		return f.host.NewSeriesJob(name, runs, start, gap)
	})
	command.Flags().Func("start-at", "start of the first run, as RFC 3339 or Unix seconds; give all hosts the same", func(text string) (err error) {
		start, err = parseStartTime(text)
		return err
	})
	_ = command.MarkFlagRequired("start-at")
	command.Flags().DurationVar(&gap, "gap", 5*time.Second, "time between two runs, in which the drivers connect")
	return command
}

// parseFleetRuns returns the options of the command lines whose first word is seriesName, with or without a suffix after a hyphen.
func parseFleetRuns(commandLines []string, seriesName string) (runs []fleet.RunOptions, err error) {
	for _, commandLine := range commandLines {
		var options fleet.RunOptions
		flags := pflag.NewFlagSet("run", pflag.ContinueOnError)
		registerFleetRunFlags(flags, &options)
		if err := flags.Parse(strings.Fields(commandLine)); err != nil {
			return nil, fmt.Errorf("run %q: %w", commandLine, err)
		}
		options.Name = flags.Arg(0)
		if flags.NArg() != 1 || !jobNamePattern.MatchString(options.Name) {
			return nil, fmt.Errorf("run %q: expected one name of letters, digits, - and _", commandLine)
		}
		if strings.HasPrefix(options.Name+"-", seriesName+"-") {
			runs = append(runs, options)
		}
	}
	if len(runs) == 0 {
		return nil, fmt.Errorf("the inventory has no run named %[1]s or %[1]s-SUFFIX", seriesName)
	}
	return runs, nil
}

func registerFleetRunFlags(flags *pflag.FlagSet, options *fleet.RunOptions) {
	load, schedule := &options.Workload, &options.Schedule
	*load = workload.RunOptions{Duration: time.Minute, Warmup: 10 * time.Second, PageLimit: 50 * time.Millisecond, JoinLimit: 100 * time.Millisecond}
	registerLoadFlags(flags, load)
	flags.BoolVar(&options.UsesReference, "reference", false, "run the inventory's reference program in place of the drivers")
	flags.DurationVar(&options.ProfileDuration, "profile", 0, "write CPU profiles of this last part of the run to --output-dir, one for each role of the host")
	flags.Float64Var(&load.Rate, "rate", 60_000, "reads per second of all drivers together")
	flags.Float64Var(&load.WriteRate, "write-rate", 0, "write transactions per second of all drivers together (default: from the mix)")
	flags.IntVar(&load.ConnectionCount, "connections", 0, "read connections of each driver (default: from the rate)")
	flags.StringSliceVar(&schedule.Kinds, "fault", nil, "faults to inject in turn, whose cycles replace --duration: "+strings.Join(fleet.ListFaultKinds(), ", "))
	flags.IntVar(&schedule.RepeatCount, "repeat", 1, "number of times that each fault is injected")
	flags.DurationVar(&schedule.Baseline, "baseline", 5*time.Second, "time without a fault before each one")
	flags.DurationVar(&schedule.Duration, "fault-duration", 5*time.Second, "length of a fault; the time limit of a repair, growth, a move or an export")
	flags.DurationVar(&schedule.Recovery, "recovery", 8*time.Second, "time after a fault that still counts against it")
}

func parseExternalFault(text string) (event fleet.FaultEvent, err error) {
	fields := strings.Split(text, ",")
	if len(fields) != 3 {
		return event, errors.New("expected NAME,START,END")
	}
	start, startError := parseStartTime(fields[1])
	end, endError := parseStartTime(fields[2])
	return fleet.FaultEvent{Kind: fields[0], Start: start, End: end, Baseline: 10 * time.Second}, errors.Join(startError, endError)
}

func newFleetReportCommand() *cobra.Command {
	var options fleet.ReportOptions
	command := &cobra.Command{Use: "report DIRECTORY...", Short: "Print the report of the collected output directories", Args: cobra.MinimumNArgs(1)}
	flags := command.Flags()
	flags.StringVar(&options.JobPrefix, "job", "", "report only the jobs whose names start with this, such as run-peak")
	flags.BoolVar(&options.Verbose, "verbose", false, "also print each driver, and the rate of every counter")
	flags.Func("external-fault", "NAME,START,END of a fault that was injected by other means, with its recovery; the 10 s before are its baseline; repeatable",
		func(text string) error {
			event, err := parseExternalFault(text)
			options.ExternalFaults = append(options.ExternalFaults, event)
			return err
		})
	command.RunE = func(command *cobra.Command, paths []string) error { return writeFleetReport(command, paths, options) }
	return command
}

func writeFleetReport(command *cobra.Command, paths []string, options fleet.ReportOptions) error {
	records, err := fleet.ReadRecords(paths)
	if err != nil {
		return err
	}
	return fleet.WriteReport(command.OutOrStdout(), records, options)
}

func (f *fleetFlags) newAllCommand() *cobra.Command {
	command := &cobra.Command{Use: "all", Short: "Run all steps on all hosts through ssh, and print the report; repeat it to resume", Args: cobra.NoArgs}
	shell := command.Flags().String("shell", "ssh -o BatchMode=yes", "command that takes a host's address and a command line")
	startDelay := command.Flags().Duration("start-delay", 20*time.Second, "time for a run's command to reach every host")
	reportDirectory := command.Flags().String("report-dir", "fleet-report", "directory on this machine that receives the records")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := f.loadInventory(); err != nil {
			return err
		}
		remote := fleet.Remote{Host: f.host, InventoryPath: f.inventoryPath, ShellCommand: strings.Fields(*shell), StartDelay: *startDelay, Progress: os.Stderr}
		if len(remote.ShellCommand) == 0 {
			return errors.New("--shell is empty")
		}
		recordPath, err := remote.RunAll(command.Context(), *reportDirectory)
		return errors.Join(err, writeFleetReport(command, []string{recordPath}, fleet.ReportOptions{}))
	}
	return command
}
