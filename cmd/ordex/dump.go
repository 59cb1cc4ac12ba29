package main

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

const (
	dumpDSNUsage = "connection URL of a gateway. The password may come from PGPASSWORD or PGPASSFILE"
	// unknownTotal makes a progress bar show only the amount so far.
	unknownTotal = -1
)

func newDumpCommand() *cobra.Command {
	command := &cobra.Command{Use: "dump --dsn URL [--file PATH]", Short: "Export all tables at one snapshot as an SQL script", Args: cobra.NoArgs}
	dsn := command.Flags().String("dsn", "", dumpDSNUsage)
	path := command.Flags().String("file", "", "file to write; it appears only when the dump is complete (default: standard output)")
	cobra.CheckErr(command.MarkFlagRequired("dsn"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		write := func(destination io.Writer) error {
			rowCount, err := dump.Write(command.Context(), *dsn, io.MultiWriter(destination, newProgressBar("Dumping", "B", unknownTotal)))
			if err == nil {
				command.PrintErrf("\nDumped %d rows\n", rowCount)
			}
			return err
		}
		if *path == "" {
			return write(os.Stdout)
		}
		return dump.WriteFile(*path, write)
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore --dsn URL [--from LOCATION | --file PATH]", Short: "Create and fill the tables of a backup or a dump", Args: cobra.NoArgs}
	dsn := command.Flags().String("dsn", "", dumpDSNUsage)
	path := command.Flags().String("file", "", "file that 'ordex dump' wrote (default: standard input)")
	connectionCount := command.Flags().Int("connections", 8, "number of parallel connections for a dump")
	options := backup.Options{OnProgress: newProgressCallback("Restoring", "steps")}
	command.Flags().StringVar(&options.Location, "from", "", "directory or s3:// URL that 'ordex backup' wrote to")
	var selection backup.Selection
	command.Flags().StringVar(&selection.BackupName, "backup", "", "with --from, the name of a backup in the location's manifests directory (default: the latest)")
	command.Flags().StringVar(&selection.TableName, "table", "", "with --from, the only table to restore")
	command.Flags().StringVar(&selection.NewTableName, "as", "", "with --table, a new name for the restored table")
	command.Flags().StringVar(&selection.Time, "at", "", "with --from, the time of a continuous backup to restore, as a timestamptz (default: the latest)")
	command.MarkFlagsMutuallyExclusive("from", "file")
	follows := command.Flags().Bool("follow", false, "with --from, make a new cluster a read-only standby that follows the continuous backup, until 'ordex admin promote'")
	command.MarkFlagsMutuallyExclusive("backup", "at")
	cobra.CheckErr(command.MarkFlagRequired("dsn"))
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if command.Flags().Changed("at") && selection.Time == "" {
			return errors.New("--at is empty, expected a timestamptz")
		}
		options.DSN = *dsn
		if *follows {
			return followBackup(command, options, selection)
		}
		if options.Location != "" {
			return restoreBackup(command, options, selection)
		}
		if command.Flags().Changed("from") || selection != (backup.Selection{}) {
			return errors.New("--backup, --at, --table and --as need a location in --from")
		}
		file, sizeBytes := os.Stdin, int64(unknownTotal)
		if *path != "" {
			file, err = os.Open(*path)
			if err != nil {
				return err
			}
			defer file.Close()
		}
		if info, err := file.Stat(); err == nil && info.Size() > 0 {
			sizeBytes = info.Size()
		}
		rowCount, err := dump.Restore(command.Context(), *dsn, io.TeeReader(file, newProgressBar("Restoring", "B", sizeBytes)), *connectionCount)
		if err == nil {
			command.PrintErrf("\nRestored %d rows\n", rowCount)
		}
		return err
	}
	return command
}
