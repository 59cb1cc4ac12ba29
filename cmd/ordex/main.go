// Command ordex is the only binary of Ordex: the servers, a local cluster, and the tools that
// load, test and operate them. This package holds flags and wiring only.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stopHandlingSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// The first signal starts a drain, and a second one ends the process at once.
	context.AfterFunc(ctx, stopHandlingSignals)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ordex:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "ordex",
		Short:         "A distributed SQL executor for ordered index lookups and lookup joins",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetOut(os.Stdout)
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	root.AddCommand(
		newMetaCommand(),
		newStoreCommand(),
		newCertsCommand(),
		newChaosCommand(),
		newDemoCommand(),
		newImportCommand(),
		newMigrateCommand(),
		newBackupCommand(),
		newDumpCommand(),
		newRestoreCommand(),
		newBenchCommand(),
		newGatewayCommand(),
		newLocalCommand(),
		newAdminCommand(),
		newWorkloadCommand(),
		newFleetCommand(),
		newVersionCommand(),
	)
	return root
}

// newParentCommand returns a command that only has subcommands. Without RunE, cobra would answer an
// unknown subcommand with the help text and exit status 0.
func newParentCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}
