package main

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

func newWorkloadCommand() *cobra.Command {
	command := newParentCommand("workload", "Load, drive and verify the shop on any PostgreSQL-protocol server")
	command.AddCommand(newWorkloadInitCommand(), newWorkloadRunCommand(), newWorkloadExportCommand(),
		newWorkloadVerifyCommand(), newWorkloadAuditCommand(), newWorkloadMergeCommand())
	return command
}

func registerDSNFlag(flags *pflag.FlagSet, dsns *[]string) {
	flags.StringArrayVar(dsns, "dsn", nil, "connection URL; repeat it for several gateways. The password may come from PGPASSWORD or PGPASSFILE")
}

func newWorkloadInitCommand() *cobra.Command {
	var options workload.LoadOptions
	command := &cobra.Command{Use: "init --dsn URL", Short: "Create and load the shop, or resume loading it", Args: cobra.NoArgs}
	flags := command.Flags()
	registerDSNFlag(flags, &options.DSNs)
	flags.Int64Var(&options.OrderCount, "orders", 100_000, "number of orders; the shop has about 4 rows per order")
	flags.Int64Var(&options.CustomerCount, "customers", 0, "number of customers (default: one per 100 orders, or per 500 from 100 million orders)")
	flags.Int64Var(&options.LargestSellerOrderCount, "largest-seller-orders", 0, "orders of the seller that the export reads (default: a quarter, at most 3 million)")
	flags.Int64Var(&options.Seed, "seed", 1, "seed of the data")
	flags.Int64Var(&options.RangeCount, "ranges", 0, "on Ordex, the non-empty ranges to create over all tables and indexes (default: from the size)")
	flags.Int64Var(&options.BucketCount, "hash-buckets", 0, "on Ordex, the hash buckets of orders and line_items, which spread checkouts over that many groups")
	flags.Int64Var(&options.BatchSize, "batch-size", 10_000, "rows per COPY transaction")
	flags.IntVar(&options.ConnectionCount, "connections", 0, "number of parallel connections (default: 16 for COPY; for an import one per core, at most 8 per --dsn)")
	flags.BoolVar(&options.HasSale, "sale", false, "add the stock, balances and foreign keys of the sale mix, also to a loaded shop")
	flags.BoolVar(&options.UsesCopy, "copy", false, "load Ordex by COPY transactions, like other servers, instead of by a much faster import")
	flags.Var(&options.Shard, "shard", "the part of the rows that this process loads; shard 0 creates the schema. Start all shards at once")
	flags.BoolVar(&options.DeferIndexes, "defer-indexes", false, "create the secondary indexes after the rows; with shards, by one more run without --shard")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", 5*time.Minute, "how long a failing step is retried")
	asJSON := registerJSONFlag(flags)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.OnProgress = newProgressCallback("Loading", "rows")
		result, err := workload.Load(command.Context(), options)
		if err != nil {
			return err
		}
		command.Printf("Loaded %d rows in %.1f s (%.0f rows/s, %d retries)\n", result.RowCount, result.Seconds, result.RowsPerSecond, result.RetryCount)
		return printJSONLine(command, *asJSON, result)
	}
	return command
}

func newWorkloadRunCommand() *cobra.Command {
	options := workload.RunOptions{Duration: 10 * time.Second, PageLimit: 20 * time.Millisecond, JoinLimit: 50 * time.Millisecond}
	command := &cobra.Command{Use: "run --dsn URL", Short: "Drive a mix and verify every answer; fails on a wrong answer", Args: cobra.NoArgs}
	flags := command.Flags()
	registerDSNFlag(flags, &options.DSNs)
	flags.StringArrayVar(&options.PeerDSNs, "peer-dsn", nil, "URL of another gateway, through which acknowledged writes are reread at once; repeatable")
	registerLoadFlags(flags, &options)
	flags.Float64Var(&options.Rate, "rate", 0, "open loop: reads per second of this process, with writes on top (default: closed loop)")
	flags.Float64Var(&options.WriteRate, "write-rate", 0, "open loop: write transactions per second of this process (default: from --mix and --rate)")
	flags.IntVar(&options.ConnectionCount, "connections", 64, "number of connections; an open loop needs several times rate x latency")
	flags.IntVar(&options.WriteConnectionCount, "write-connections", 0, "open loop: additional connections for writes (default: a quarter of --connections)")
	flags.DurationVar(&options.Timeout, "timeout", 10*time.Second, "time after which a request and its connection are abandoned")
	flags.DurationVar(&options.MaxQueueDelay, "max-queue-delay", time.Second, "open loop: drop a request, as a miss, that waits this long for a connection")
	flags.BoolVar(&options.RetriesRefusals, "retry-refusals", false, "repeat a request at once after SQLSTATE 53000, until --timeout")
	flags.Var(&options.Shard, "shard", "identifies this process among drivers that run at the same time; each needs its own")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the requests (default: random)")
	flags.StringVar(&options.WriteLogPath, "write-log", "", "file that records the writes for 'workload verify'")
	showTimeline := flags.Bool("timeline", false, "print one line per second during the run")
	reportResult := registerResultFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *showTimeline {
			options.OnSecond = func(second workload.Second) { command.Println(second) }
		}
		result, err := workload.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return reportResult(result)
	}
	return command
}

// registerLoadFlags registers the flags that `fleet run` shares. The current field values are the defaults.
func registerLoadFlags(flags *pflag.FlagSet, options *workload.RunOptions) {
	flags.StringVar(&options.Mix, "mix", "peak", "one of "+strings.Join(workload.ListMixes(), ", "))
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the measurement")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "verified but unmeasured load before the measurement")
	flags.DurationVar(&options.PageLimit, "page-limit", options.PageLimit, "latency limit of single-table pages")
	flags.DurationVar(&options.JoinLimit, "join-limit", options.JoinLimit, "latency limit of joins")
	flags.DurationVar(&options.WriteLimit, "write-limit", 50*time.Millisecond, "latency limit of write transactions")
	flags.BoolVar(&options.Balance, "balance", false, "move requests off a slow gateway, to the --peer-dsn gateways or else the other --dsn")
	flags.BoolVar(&options.Literal, "literal", false, "send SQL text with inlined values instead of prepared statements")
	flags.Func("start-at", "start of the warmup, as RFC 3339 or Unix seconds; give all shards the same", func(text string) (err error) {
		options.StartTime, err = parseStartTime(text)
		return err
	})
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, text)
}

// registerResultFlags registers --output and --json, and returns the function that obeys them.
func registerResultFlags(command *cobra.Command) func(*workload.Result) error {
	outputPath := command.Flags().String("output", "", "file for the result with its histograms, which 'workload merge' reads")
	asJSON := registerJSONFlag(command.Flags())
	return func(result *workload.Result) error {
		var err error
		if *outputPath != "" {
			err = result.WriteFile(*outputPath)
		}
		result.WriteReport(command.OutOrStdout())
		result.DropHistograms()
		return errors.Join(err, printJSONLine(command, *asJSON, result), result.GetWrongAnswerError())
	}
}

func newWorkloadMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge RESULT_FILE...", Short: "Combine the --output files of the shards of a run", Args: cobra.MinimumNArgs(1)}
	showTimeline := command.Flags().Bool("timeline", false, "print one line per second")
	reportResult := registerResultFlags(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		var results []*workload.Result
		for _, path := range paths {
			result, err := workload.ReadResultFile(path)
			if err != nil {
				return err
			}
			results = append(results, result)
		}
		merged, err := workload.MergeResults(results)
		if err != nil {
			return err
		}
		if *showTimeline {
			for _, second := range merged.Timeline {
				command.Println(second)
			}
		}
		return reportResult(merged)
	}
	return command
}

func newWorkloadExportCommand() *cobra.Command {
	var options workload.ExportOptions
	command := &cobra.Command{Use: "export --dsn URL", Short: "Export the largest seller's orders and verify every row", Args: cobra.NoArgs}
	flags := command.Flags()
	registerDSNFlag(flags, &options.DSNs)
	flags.StringVar((*string)(&options.Client), "client", "fast", "fast, slow or stalled")
	flags.IntVar(&options.Count, "count", 1, "number of concurrent exports")
	flags.Int64Var(&options.RowsPerSecond, "rows-per-second", 10_000, "reading speed of the slow client")
	flags.DurationVar(&options.StallDuration, "stall", 30*time.Second, "how long the stalled client stops after the first row")
	flags.StringVar(&options.MemoryBudget, "budget", "", "ordex.query_memory_budget of the session, such as 4MB")
	asJSON := registerJSONFlag(flags)
	command.RunE = func(command *cobra.Command, _ []string) error {
		bar := newProgressBar("Exporting", "orders", -1)
		options.OnProgress = func(orderCount int64) { _ = bar.Add64(orderCount) }
		result, err := workload.Export(command.Context(), options)
		_ = bar.Finish()
		command.Println("Exports:", result)
		return errors.Join(err, printJSONLine(command, *asJSON, result))
	}
	return command
}

func newWorkloadAuditCommand() *cobra.Command {
	var dsns []string
	command := &cobra.Command{Use: "audit --dsn URL", Short: "Check at one snapshot that stock and balances agree with the orders of the sale mix", Args: cobra.NoArgs}
	registerDSNFlag(command.Flags(), &dsns)
	command.RunE = func(command *cobra.Command, _ []string) error {
		orderCount, err := workload.AuditSale(command.Context(), dsns)
		if err == nil {
			command.Printf("Stock and balances agree with %d orders\n", orderCount)
		}
		return err
	}
	return command
}

func newWorkloadVerifyCommand() *cobra.Command {
	var dsns []string
	command := &cobra.Command{
		Use:   "verify --dsn URL WRITE_LOG...",
		Short: "Check that the database holds every write that 'run --write-log' recorded",
		Long: "Check that the database holds every write that 'run --write-log' recorded.\n\n" +
			"List the logs oldest first. No run of the same shard whose log is absent may have written since.\n" +
			"The log of a driver that was killed is valid.",
		Args: cobra.MinimumNArgs(1),
	}
	registerDSNFlag(command.Flags(), &dsns)
	asJSON := registerJSONFlag(command.Flags())
	command.RunE = func(command *cobra.Command, paths []string) error {
		result, err := workload.VerifyWrites(command.Context(), dsns, paths)
		if err != nil {
			return err
		}
		command.Printf("%d orders are as their last acknowledged write left them; %d writes of unknown outcome are atomic\n", result.KnownCount, result.UnknownCount)
		return printJSONLine(command, *asJSON, result)
	}
	return command
}
