package main

import (
	"errors"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/tools/backup"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup --dsn URL --to LOCATION", Short: "Back up all tables at one snapshot, incrementally after the first time", Args: cobra.NoArgs}
	options := backup.Options{OnProgress: newProgressCallback("Backing up", "steps")}
	command.Flags().StringVar(&options.DSN, "dsn", "", dumpDSNUsage)
	command.Flags().StringVar(&options.Location, "to", "", "s3://BUCKET/PATH, or a directory that this machine, the gateway and all stores have at the same path")
	cobra.CheckErr(command.MarkFlagRequired("dsn"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Location == "" {
			return errors.New("--to is required")
		}
		startTime := time.Now()
		result, err := backup.Write(command.Context(), options)
		if err == nil {
			command.Printf("Backed up %d tables as %s: wrote %s in %.1f s\n",
				result.TableCount, result.Name, humanize.IBytes(result.ByteCount), time.Since(startTime).Seconds())
		}
		return err
	}
	return command
}

func restoreBackup(command *cobra.Command, options backup.Options, selection backup.Selection) error {
	startTime := time.Now()
	result, err := backup.Restore(command.Context(), options, selection)
	for _, warning := range result.Warnings {
		command.PrintErrln("Warning:", warning)
	}
	if err == nil {
		command.Printf("Restored %d tables from %s: %s in %.1f s\n", result.TableCount, result.Name, humanize.IBytes(result.ByteCount), time.Since(startTime).Seconds())
	}
	return err
}
