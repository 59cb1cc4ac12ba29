package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/testing/benchmark"
)

func newBenchCommand() *cobra.Command {
	var options benchmark.Options
	command := &cobra.Command{
		Use:   "bench [SCENARIO...]",
		Short: "Measure a temporary local cluster beside PostgreSQL and print a table",
		Long: "Measure a temporary local cluster beside PostgreSQL and print a table. It needs Linux, and PostgreSQL's\n" +
			"binaries on PATH or in ORDEX_POSTGRES_BIN.\n\nScenarios (default: all): " + strings.Join(benchmark.ListScenarios(), ", "),
	}
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "", "ordex binary to measure (default: this one)")
	flags.StringVar(&options.ReferenceBinary, "reference-binary", "", "another ordex binary, for the reference scenario")
	flags.Int64Var(&options.OrderCount, "orders", 2_000_000, "orders in the shop")
	flags.Int64Var(&options.ExportOrderCount, "export-orders", 3_000_000, "orders of the exported seller, a quarter of that scenario's shop")
	flags.StringVar(&options.DiskDataDirectory, "disk-data-dir", "", "directory in which the disk scenario keeps its data, so that later runs skip the load (default: a temporary one)")
	flags.Int64Var(&options.DiskOrderCount, "disk-orders", 20_000_000, "orders in the disk scenario, which needs 1 GB of temporary space per million")
	flags.BoolVar(&options.IsMachineDedicated, "dedicated", false,
		"let the disk scenario occupy all free memory, to measure PostgreSQL with a limited page cache as well as with direct I/O")
	flags.StringArrayVar(&options.PostgresSettings, "postgres-setting", nil, "NAME=VALUE for PostgreSQL; repeatable")
	flags.IntVar(&options.StoreCount, "stores", 12, "number of stores")
	flags.IntVar(&options.GatewayCount, "gateways", 1, "number of gateways")
	flags.IntVar(&options.ServerCoreCount, "server-cores", min(12, runtime.NumCPU()/2), "confine the servers to this many cores; 0 does not confine them")
	flags.IntVar(&options.ConnectionCount, "connections", 64, "closed-loop clients that saturate PostgreSQL; Ordex is saturated with 8 times as many")
	flags.DurationVar(&options.Warmup, "warmup", time.Second, "unmeasured time before each run")
	flags.DurationVar(&options.MaxCacheWarmup, "max-cache-warmup", 30*time.Second, "after a load, run each page query until its cost is steady, but at most this long")
	flags.DurationVar(&options.Duration, "duration", 4*time.Second, "measured time of each run")
	flags.DurationVar(&options.OverloadDuration, "overload-duration", time.Minute, "duration of each overload in the overload and hot-row scenarios, and of each pause in disk-bulk")
	flags.DurationVar(&options.SoakDuration, "soak-duration", time.Hour, "duration of the soak scenario, which measures 60 intervals")
	flags.DurationVar(&options.ZoneRoundTrip, "zone-round-trip", 0, "delay of each round trip between Ordex's zones")
	flags.Float64Var(&options.Rate, "rate", 0, "reads a second in the fixed-rate, resize, zone-loss, soak and disk-bulk scenarios (default: 5,000, 1,000, and half, half and a third of the highest rate)")
	flags.IntVar(&options.ScatterRangeCount, "scatter-ranges", 40_000, "ranges in the scatter scenario")
	flags.IntVar(&options.RepeatCount, "repeats", 3, "runs of each side of a comparison")
	flags.BoolVar(&options.TLS, "tls", false, "use TLS for Ordex's clients and between its nodes")
	flags.StringVar(&options.QueryFilter, "queries", "", "run only the queries of the disk, scale-model, overload, zone-loss, writes, reports, schemas and shop-queries scenarios whose titles match this regular expression")
	curvePath := flags.String("curve", "", "write the latency of each open-loop rate to this CSV file")
	intervalsPath := flags.String("intervals", "", "write the figures of each interval and process of the soak scenario to this CSV file")
	getRoleFlags := registerRoleFlags(flags)
	command.RunE = func(command *cobra.Command, scenarios []string) error {
		options.Scenarios, options.Flags, options.Progress = scenarios, getRoleFlags(), command.ErrOrStderr()
		report, err := benchmark.Run(command.Context(), options)
		report.WriteTable(command.OutOrStdout())
		return errors.Join(err, writeOptionalFile(*curvePath, report.WriteCurve), writeOptionalFile(*intervalsPath, report.WriteIntervals))
	}
	return command
}

// writeOptionalFile saves the output of writeContent, unless path is empty.
func writeOptionalFile(path string, writeContent func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var content bytes.Buffer
	return errors.Join(writeContent(&content), os.WriteFile(path, content.Bytes(), 0o644))
}
