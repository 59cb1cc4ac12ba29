package main

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/tools/backup"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup --dsn URL --to LOCATION [--continuous]", Short: "Back up all tables at one snapshot, or archive every commit", Args: cobra.NoArgs}
	options := addBackupFlags(command)
	options.OnProgress = newProgressCallback("Backing up", "steps")
	isContinuous := command.Flags().Bool("continuous", false, "take a base backup, after which the cluster archives every commit until 'ordex backup stop'")
	retention := command.Flags().Duration("retain", 7*24*time.Hour, "with --continuous, how long each time stays restorable")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isContinuous {
			result, err := backup.StartContinuous(command.Context(), *options, *retention)
			if err == nil {
				command.Printf("Backed up %d tables (%s) at %s. The cluster archives every later commit, and keeps it for %s\n",
					result.TableCount, humanize.IBytes(result.ByteCount), result.Name, *retention)
			}
			return err
		}
		if command.Flags().Changed("retain") {
			return errors.New("--retain needs --continuous")
		}
		startTime := time.Now()
		result, err := backup.Write(command.Context(), *options)
		if err == nil {
			command.Printf("Backed up %d tables as %s: wrote %s in %.1f s\n",
				result.TableCount, result.Name, humanize.IBytes(result.ByteCount), time.Since(startTime).Seconds())
		}
		return err
	}
	command.AddCommand(newBackupListCommand(), newBackupStopCommand())
	return command
}

func addBackupFlags(command *cobra.Command) *backup.Options {
	options := &backup.Options{}
	command.Flags().StringVar(&options.DSN, "dsn", "", dumpDSNUsage)
	command.Flags().StringVar(&options.Location, "to", "", "s3://BUCKET/PATH, or a directory that this machine, the gateways and all stores have at the same path")
	cobra.CheckErr(command.MarkFlagRequired("dsn"))
	command.PreRunE = func(*cobra.Command, []string) error {
		if options.Location == "" {
			return errors.New("--to is required")
		}
		return nil
	}
	return options
}

func newBackupStopCommand() *cobra.Command {
	command := &cobra.Command{Use: "stop --dsn URL --to LOCATION", Short: "End a continuous backup, and keep its files", Args: cobra.NoArgs}
	options := addBackupFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		warnings, err := backup.StopContinuous(command.Context(), *options)
		printWarnings(command, warnings)
		if err == nil {
			command.Println("Stopped archiving to", options.Location)
		}
		if err == nil && len(warnings) > 0 {
			return errors.New("some times cannot be restored from the archive; take a new backup, unless 'ordex backup list' shows the time of this command")
		}
		return err
	}
	return command
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --from LOCATION", Short: "Show the times and the backups that can be restored", Args: cobra.NoArgs}
	location := command.Flags().String("from", "", "directory or s3:// URL that 'ordex backup' wrote to")
	usesJSON := command.Flags().Bool("json", false, "print one JSON object")
	cobra.CheckErr(command.MarkFlagRequired("from"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		listing, err := backup.List(command.Context(), *location)
		if err != nil {
			return err
		}
		printWarnings(command, listing.Warnings)
		if *usesJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(listing)
		}
		for _, period := range listing.Ranges {
			command.Printf("Any time from %s to %s\n", period.From, period.To)
		}
		for _, name := range listing.BackupNames {
			command.Println("Backup", name)
		}
		if len(listing.Ranges)+len(listing.BackupNames) == 0 {
			command.Println("Nothing can be restored")
		}
		return nil
	}
	return command
}

func printWarnings(command *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		command.PrintErrln("Warning:", warning)
	}
}

func restoreBackup(command *cobra.Command, options backup.Options, selection backup.Selection) error {
	startTime := time.Now()
	result, err := backup.Restore(command.Context(), options, selection)
	printWarnings(command, result.Warnings)
	if err == nil {
		command.Printf("Restored %d tables from %s: %s in %.1f s\n", result.TableCount, result.Name, humanize.IBytes(result.ByteCount), time.Since(startTime).Seconds())
	}
	return err
}

func followBackup(command *cobra.Command, options backup.Options, selection backup.Selection) error {
	if options.Location == "" || selection != (backup.Selection{}) {
		return errors.New("--follow needs a location in --from, and takes no --backup, --at, --table or --as")
	}
	err := backup.Follow(command.Context(), options)
	if err == nil {
		command.Println("The cluster is a read-only standby of", options.Location)
	}
	return err
}
