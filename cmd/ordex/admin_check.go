package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/tools/admin"
)

func newCheckCommand(target *adminTarget) *cobra.Command {
	var tableName string
	command := target.newCommand("check", "Verify the stores' files, replicas against each other, and indexes against rows", func(command *cobra.Command, client *admin.Client, _ []string) error {
		report, err := client.Check(command.Context(), tableName, newStageProgress())
		for _, problem := range report.Problems {
			fmt.Fprintln(command.OutOrStdout(), problem)
		}
		if err == nil && len(report.Problems) > 0 {
			err = fmt.Errorf("the check found %d problems", len(report.Problems))
		} else if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "No problem in %d keys: the replicas agree, and the indexes match the rows.\n", report.KeyCount)
		}
		return err
	})
	command.Flags().StringVar(&tableName, "table", "", "check only this table")
	return command
}

func newEraseCommand(target *adminTarget) *cobra.Command {
	return target.newCommand("erase", "Remove deleted rows and replaced values from all files of the stores and of meta", func(command *cobra.Command, client *admin.Client, _ []string) error {
		if err := client.Erase(command.Context(), newStageProgress()); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "The stores and meta hold nothing that was deleted before this command began. Backups and dumps are unchanged.")
		return nil
	})
}
