package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// adminTarget holds the flags that name a cluster.
type adminTarget struct {
	dataDirectory string
	network       transport.Config
}

func newAdminCommand() *cobra.Command {
	target := &adminTarget{}
	command := newParentCommand("admin", "Inspect and operate a cluster, named by --data-dir or --meta")
	command.PersistentFlags().StringVar(&target.dataDirectory, "data-dir", "", "directory of a running 'ordex local' cluster")
	target.network.RegisterClientFlags(command.PersistentFlags())
	command.AddCommand(
		newStatusCommand(target),
		newResizeCommand(target, "split", "Split a table and each of its indexes into N ranges of about equal size", (*admin.Client).Split),
		newResizeCommand(target, "merge", "Merge the ranges of a table and of each of its indexes into at most N", (*admin.Client).Merge),
		newScatterCommand(target),
		newDecommissionCommand(target),
		newCheckCommand(target),
		newEraseCommand(target),
		newUpgradeCommand(target),
		newPromoteCommand(target),
		newRecoverCommand(target),
	)
	return command
}

// newCommand returns a command that calls run with a client of the target.
func (t *adminTarget) newCommand(usage, description string, run func(*cobra.Command, *admin.Client, []string) error) *cobra.Command {
	return &cobra.Command{Use: usage, Short: description, Args: cobra.NoArgs, RunE: func(command *cobra.Command, arguments []string) error {
		if (t.dataDirectory == "") == (len(t.network.MetaAddresses) == 0) {
			return errors.New("name the cluster with either --data-dir DIR or --meta ADDRESSES")
		}
		if t.dataDirectory != "" {
			manifest, err := cluster.ReadManifest(t.dataDirectory)
			if err != nil {
				return err
			}
			t.network.MetaAddresses, t.network.CertsDirectory = manifest.MetaAddresses, manifest.CertificateDirectory
		}
		if err := metaclient.CheckClusterVersion(command.Context(), t.network); err != nil {
			return err
		}
		client, err := admin.Open(t.network)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, arguments)
	}}
}

func newStatusCommand(target *adminTarget) *cobra.Command {
	var asJSON, showGroups bool
	command := target.newCommand("status", "Show the members, stores, groups and tables", func(command *cobra.Command, client *admin.Client, _ []string) error {
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		nodes, err := client.GetNodeReport(command.Context())
		if err != nil {
			return err
		}
		if asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(struct {
				*admin.Status
				*admin.NodeReport
			}{status, nodes})
		}
		return errors.Join(status.WriteText(command.OutOrStdout(), showGroups), nodes.WriteWarnings(command.OutOrStdout()))
	})
	command.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	command.Flags().BoolVar(&showGroups, "groups", false, "list healthy groups too")
	return command
}

// newTableCommand returns a command that changes the placement of --table, and then prints it.
func newTableCommand(target *adminTarget, usage, description string, change func(context.Context, *admin.Client, string) error) *cobra.Command {
	var tableName string
	command := target.newCommand(usage, description, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if err := change(command.Context(), client, tableName); err != nil {
			return err
		}
		layout, err := client.GetLayout(command.Context(), tableName)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Table %s has %d ranges in %d indexes.\n", tableName, layout.CountRanges(), len(layout.Indexes))
		}
		return err
	})
	command.Flags().StringVar(&tableName, "table", "", "name of the table")
	_ = command.MarkFlagRequired("table")
	return command
}

func newResizeCommand(target *adminTarget, name, description string, resize func(*admin.Client, context.Context, string, int, admin.Progress) error) *cobra.Command {
	var count int
	command := newTableCommand(target, name+" --table NAME --count N", description, func(ctx context.Context, client *admin.Client, tableName string) error {
		return resize(client, ctx, tableName, count, newStageProgress())
	})
	command.Flags().IntVar(&count, "count", 0, "number of ranges of each index")
	_ = command.MarkFlagRequired("count")
	return command
}

func newScatterCommand(target *adminTarget) *cobra.Command {
	return newTableCommand(target, "scatter --table NAME", "Move the ranges of a table and its indexes to random groups",
		func(ctx context.Context, client *admin.Client, tableName string) error {
			return client.Scatter(ctx, tableName, newStageProgress())
		})
}

func newDecommissionCommand(target *adminTarget) *cobra.Command {
	var names []string
	var noWait, isCancellation bool
	command := target.newCommand("decommission --store ID|ADDRESS", "Move all replicas off stores, and remove them from the cluster",
		func(command *cobra.Command, client *admin.Client, arguments []string) error {
			ctx := command.Context()
			if len(names)+len(arguments) == 0 {
				return errors.New("name at least one store with --store ID|ADDRESS")
			}
			storeIDs, err := client.FindStores(ctx, slices.Concat(names, arguments))
			outcome := "removed, and may be stopped"
			switch {
			case err != nil:
			case isCancellation:
				outcome, err = "active", client.CancelDecommission(ctx, storeIDs)
			case noWait:
				outcome, err = "decommissioning", client.StartDecommission(ctx, storeIDs)
			default:
				err = client.Decommission(ctx, storeIDs, newStageProgress())
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Stores %v are %s.\n", storeIDs, outcome)
			}
			return err
		})
	command.Args = cobra.ArbitraryArgs
	command.Flags().StringSliceVar(&names, "store", nil, "ID or address of a store; repeatable")
	command.Flags().BoolVar(&noWait, "no-wait", false, "return once the decommissioning has begun")
	command.Flags().BoolVar(&isCancellation, "cancel", false, "let stores that are not yet removed hold replicas again")
	return command
}

// newStageProgress shows one progress bar per stage.
func newStageProgress() admin.Progress {
	var currentStage string
	var show func(done, total int64)
	return func(stage string, done, total int) {
		if stage != currentStage {
			currentStage, show = stage, newProgressCallback(stage, "steps")
		}
		if total > 0 {
			show(int64(done), int64(total))
		}
	}
}

func newPromoteCommand(target *adminTarget) *cobra.Command {
	var isForced bool
	command := target.newCommand("promote", "Make a standby writable, after the rest of its archive",
		func(command *cobra.Command, client *admin.Client, _ []string) error {
			err := client.Promote(command.Context(), isForced)
			if err == nil {
				command.Println("The cluster accepts writes. Start its own continuous backup with 'ordex backup --continuous'.")
			}
			return err
		})
	command.Flags().BoolVar(&isForced, "force", false, "promote without reading the archive, which the former primary can then still write")
	return command
}

func newRecoverCommand(target *adminTarget) *cobra.Command {
	var isConfirmed, abandonsGroups bool
	command := target.newCommand("recover", "Report what a lost quorum of a group or of meta has cost, and with --confirm continue without it",
		func(command *cobra.Command, client *admin.Client, _ []string) error {
			output := command.OutOrStdout()
			plan, err := client.PlanRecovery(command.Context())
			if err != nil {
				return err
			}
			if abandonsGroups {
				plan.AbandonUnreachableGroups()
			}
			plan.WriteText(output)
			switch {
			case plan.IsEmpty() && len(plan.UnreachableGroupIDs) > 0:
				return errors.New("there is no replica to recover from")
			case plan.IsEmpty():
				fmt.Fprintln(output, "There is nothing to recover: running replicas hold every acknowledged commit.")
				return nil
			case plan.CheckPreconditions() != nil:
				return fmt.Errorf("nothing was changed; %w, and then run the command with --confirm", plan.CheckPreconditions())
			case !isConfirmed:
				return errors.New("nothing was changed; if the missing disks cannot return, run the command again with --confirm")
			}
			if err := client.Recover(command.Context(), plan, output, newStageProgress()); err != nil {
				return err
			}
			fmt.Fprintln(output, "The recovery has finished. Take a new backup.")
			return nil
		})
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "accept the reported loss, which the return of the missing disks does not undo")
	command.Flags().BoolVar(&abandonsGroups, "abandon-groups", false, "continue the groups of which no replica answers without their rows")
	return command
}
