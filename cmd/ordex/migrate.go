package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/tools/migrate"
)

func newMigrateCommand() *cobra.Command {
	command := newParentCommand("migrate", "Move a live PostgreSQL database into Ordex")
	command.AddCommand(newMigrateCheckCommand(), newMigrateStartCommand(), newMigrateVerifyCommand(),
		newMigrateCutoverCommand(), newMigrateFailbackCommand(), newMigrateCancelCommand())
	return command
}

func newMigrateSubcommand(name, description string) (*cobra.Command, *migrate.Options) {
	command := &cobra.Command{Use: name + " --source URL --dsn URL", Short: description, Args: cobra.NoArgs}
	options := &migrate.Options{OnProgress: func(message string) { command.PrintErrln(message) }}
	flags := command.Flags()
	flags.StringVar(&options.SourceDSN, "source", "", "connection URL of the PostgreSQL database")
	registerDSNFlag(flags, &options.TargetDSNs)
	flags.IntVar(&options.ConnectionCount, "connections", 0, "number of parallel reads of the source (default: one per core, at most 8 per --dsn)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("source"), command.MarkFlagRequired("dsn")))
	return command, options
}

func newMigrateCheckCommand() *cobra.Command {
	command, options := newMigrateSubcommand("check", "List what Ordex cannot take or follow, with remedies, and change nothing")
	printsJSON := registerJSONFlag(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		findings, err := migrate.Check(command.Context(), *options)
		if err != nil {
			return err
		}
		for _, finding := range findings {
			command.Println(finding)
		}
		if err = migrate.CheckFindings(findings, false); err == nil {
			command.Println("The source can be migrated.")
		}
		return errors.Join(err, printJSONLine(command, *printsJSON, findings))
	}
	return command
}

func newMigrateStartCommand() *cobra.Command {
	command, options := newMigrateSubcommand("start", "Create the schema, copy the rows and follow the source until the cutover; repeat it to resume")
	skipsUnsupported := command.Flags().Bool("skip-unsupported", false, "omit or approximate the objects that 'check' lists as unsupported")
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := migrate.Start(command.Context(), *options, *skipsUnsupported)
		if err == nil {
			command.Println("The cutover is complete.")
		} else if command.Context().Err() != nil {
			return errors.New("the migration was interrupted. The source retains WAL until you repeat the command, or run 'ordex migrate cancel'")
		}
		return err
	}
	return command
}

func newMigrateVerifyCommand() *cobra.Command {
	command, options := newMigrateSubcommand("verify", "Compare all rows of the source and Ordex")
	printsJSON := registerJSONFlag(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		results, err := migrate.Verify(command.Context(), *options)
		if err != nil && results == nil {
			return err
		}
		var rowCount, unequalCount int64
		for _, result := range results {
			rowCount += result.SourceRowCount
			if len(result.Differences) > 0 {
				unequalCount++
				command.Printf("Table %s differs. It has %d rows in the source, and %d in Ordex.\n", result.Name, result.SourceRowCount, result.TargetRowCount)
			}
			for _, difference := range result.Differences {
				command.Println("  " + difference)
			}
		}
		if unequalCount > 0 {
			err = errors.Join(fmt.Errorf("%d of %d tables differ", unequalCount, len(results)), err)
		} else {
			command.Printf("All %d tables are equal, with %d rows.\n", len(results), rowCount)
		}
		return errors.Join(err, printJSONLine(command, *printsJSON, results))
	}
	return command
}

func registerQuietPeriodFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("quiet-period", migrate.DefaultQuietPeriod, "time without a write after which the writes count as stopped")
}

func newMigrateCutoverCommand() *cobra.Command {
	command, options := newMigrateSubcommand("cutover", "Wait until the source's writes have stopped and arrived, make it refuse writes, set the sequences, and end the migration")
	quietPeriod := registerQuietPeriodFlag(command)
	hasFailback := command.Flags().Bool("failback", false, "subscribe the source to Ordex, so that 'ordex migrate failback' can return to it")
	failbackDSN := command.Flags().String("failback-dsn", "", "URL, with its password, at which the source reaches Ordex; implies --failback (default: the first --dsn)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *hasFailback {
			*failbackDSN = cmp.Or(*failbackDSN, options.TargetDSNs[0])
		}
		return migrate.Cutover(command.Context(), *options, *quietPeriod, *failbackDSN)
	}
	return command
}

func newMigrateFailbackCommand() *cobra.Command {
	command, options := newMigrateSubcommand("failback", "Return to the source: wait until Ordex's writes have stopped and arrived, set the sequences, and compare all rows")
	quietPeriod := registerQuietPeriodFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return migrate.Failback(command.Context(), *options, *quietPeriod)
	}
	return command
}

func newMigrateCancelCommand() *cobra.Command {
	command, options := newMigrateSubcommand("cancel", "Abandon a migration before its cutover or after its failback: drop its slot in the source, and its tables in Ordex")
	command.RunE = func(command *cobra.Command, _ []string) error { return migrate.Cancel(command.Context(), *options) }
	return command
}
