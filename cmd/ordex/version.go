package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "ordex %s, cluster version %d\n", version.GetBuild(), version.Supported.Newest)
		},
	}
}

func newUpgradeCommand(target *adminTarget) *cobra.Command {
	return target.newCommand("upgrade", "Activate the newest cluster version, after every node has the new binary",
		func(command *cobra.Command, client *admin.Client, _ []string) error {
			active, err := client.UpgradeCluster(command.Context())
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "The cluster version is %d.\n", active)
			}
			return err
		})
}
