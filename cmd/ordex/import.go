package main

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/importer"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --dsn URL --table NAME [--header] FILE...",
		Short: "Bulk-load files into an empty table and its indexes",
		Long: `Bulk-load files into an empty table and its indexes. The rows appear all at once, or not at all.

A FILE is a path, an s3://BUCKET/KEY URL, or - for standard input. It may be compressed with gzip or zstd, and its rows may be in any order.
Repeat an interrupted command to resume it.`,
	}
	var options importer.Options
	var shard workload.Shard
	flags := command.Flags()
	registerDSNFlag(flags, &options.DSNs)
	flags.StringVar(&options.Table, "table", "", "name of the table, unquoted; the part before a dot is its schema")
	flags.StringSliceVar(&options.Columns, "columns", nil, "the columns of the files, in order; others get their defaults (default: those of the header, or all)")
	flags.BoolVar(&options.ForcesHeader, "force-header", false, "with --header and --columns, skip the first line even if it could be a row")
	flags.Var(&shard, "shard", "run the command on COUNT machines at once, each with its own INDEX and files")
	flags.IntVar(&options.ConnectionCount, "connections", 0, "number of parallel connections (default: one per core, at most 8 per --dsn)")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", 5*time.Minute, "how long a failing step is retried")
	cancels := flags.Bool("cancel", false, "cancel the table's unfinished import, and free its disk space")
	listCopyOptions := registerCopyFlags(flags)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dsn"), command.MarkFlagRequired("table")))
	command.RunE = func(command *cobra.Command, files []string) error {
		if *cancels == (len(files) > 0) {
			return errors.New("expected either files or --cancel")
		}
		if *cancels {
			return cancelImport(command, options)
		}
		if hasHeader, _ := flags.GetBool("header"); options.ForcesHeader && (!hasHeader || len(options.Columns) == 0) {
			return errors.New("--force-header requires --header and --columns")
		}
		options.CopyOptions = listCopyOptions()
		options.ShardIndex, options.ShardCount = shard.Index, shard.Count
		options.OnProgress = newPhaseProgressCallback()
		err := runImport(command, options, files)
		if err != nil {
			command.PrintErrln() // A progress bar may be unfinished.
		}
		return err
	}
	return command
}

// registerCopyFlags registers a flag for each option of COPY FROM.
func registerCopyFlags(flags *pflag.FlagSet) (listOptions func() []copyformat.Option) {
	copyFlags := pflag.NewFlagSet("COPY", pflag.ContinueOnError)
	copyFlags.String("format", "csv", "csv, text or binary, as in COPY")
	copyFlags.Bool("header", false, "the first line of each file has the column names, in any order")
	copyFlags.String("delimiter", "", `character between fields; \t is a tab (default: in CSV a comma, or the header's semicolon or tab; in text a tab)`)
	copyFlags.String("null", "", `text of a NULL (default: an unquoted empty field in CSV, \N in text)`)
	copyFlags.String("quote", "", `CSV quote character (default: ")`)
	copyFlags.String("escape", "", "character before a quote character in a quoted CSV value (default: the quote character)")
	copyFlags.String("encoding", "", "UTF8, LATIN1, LATIN2, LATIN9, WIN1250, WIN1251 or WIN1252 (default: UTF8)")
	copyFlags.String("date-order", "", "mdy or dmy: how to read 01/02/2024")
	copyFlags.StringSlice("force-null", nil, "CSV columns in which a quoted NULL text is NULL too")
	copyFlags.StringSlice("force-not-null", nil, "CSV columns in which the NULL text is a value")
	flags.AddFlagSet(copyFlags)
	return func() (options []copyformat.Option) {
		copyFlags.VisitAll(func(flag *pflag.Flag) {
			option := copyformat.Option{Name: strings.ReplaceAll(flag.Name, "-", "_"), Value: flag.Value.String(), HasValue: true}
			if list, isList := flag.Value.(pflag.SliceValue); isList {
				option.Columns = list.GetSlice()
			}
			if flag.Name == "delimiter" && option.Value == `\t` {
				option.Value = "\t"
			}
			if flag.Changed || flag.Name == "format" {
				options = append(options, option)
			}
		})
		return options
	}
}

func runImport(command *cobra.Command, options importer.Options, files []string) error {
	ctx, startTime := command.Context(), time.Now()
	if err := importer.CheckTable(ctx, &options); err != nil {
		return err
	}
	input, err := importer.ScanFiles(ctx, options, files)
	if err != nil {
		return err
	}
	for _, name := range input.EmptyFileNames {
		command.PrintErrf("Warning: %s has no rows.\n", name)
	}
	for _, warning := range input.Warnings {
		command.PrintErrf("Warning: %s.\n", warning)
	}
	if options.ShardCount > 1 {
		command.PrintErrf("The import proceeds when all %d shards are running.\n", options.ShardCount)
	}
	result, err := importer.Run(ctx, options, input)
	if err != nil && ctx.Err() != nil {
		return errors.New("the import was interrupted: repeat the command within an hour to resume it, or run it with --cancel in place of the files")
	}
	if err == nil {
		command.Printf("Imported %d rows into %s in %.1f s\n", result.RowCount, options.Table, time.Since(startTime).Seconds())
	}
	return err
}

func cancelImport(command *cobra.Command, options importer.Options) error {
	jobID, err := importer.Cancel(command.Context(), options)
	if err != nil {
		return err
	}
	if jobID == 0 {
		return fmt.Errorf("table %s has no unfinished import", options.Table)
	}
	command.Printf("Canceled job %d\n", jobID)
	return nil
}

// newPhaseProgressCallback returns a function that shows a bar for each phase of an import.
func newPhaseProgressCallback() func(phase string, finished, total int64) {
	var mutex sync.Mutex
	var currentPhase string
	var currentTotal int64
	var report func(finished, total int64)
	return func(phase string, finished, total int64) {
		mutex.Lock()
		defer mutex.Unlock()
		if phase != currentPhase || total != currentTotal {
			unit := "B"
			if phase == importer.PhaseBuilding {
				unit = "partitions"
			}
			currentPhase, currentTotal = phase, total
			report = newProgressCallback(phase, unit)
		}
		report(finished, total)
	}
}
