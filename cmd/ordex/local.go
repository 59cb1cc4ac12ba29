package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func newLocalCommand() *cobra.Command {
	var options cluster.Options
	command := &cobra.Command{
		Use:   "local --data-dir DIR",
		Short: "Run a cluster of separate processes on loopback until SIGINT or SIGTERM",
		Long: "Run a cluster of separate processes on loopback until SIGINT or SIGTERM.\n\n" +
			"The data in DIR is reopened. DIR/cluster.json appears when the cluster is ready, with the connection\n" +
			"URLs and the command of each process. A process that dies is not restarted; its command restarts it.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-dir", "", "directory for the data and logs of all processes")
	flags.IntVar(&options.StoreCount, "stores", 0, "number of stores, spread over three zones (default 3, or as many as DIR has)")
	flags.IntVar(&options.GatewayCount, "gateways", 0, "number of gateways (default 1, or as many as DIR has)")
	flags.IntVar(&options.Port, "port", 5432, "SQL port of the first gateway, followed by the others; 0 picks free ports")
	flags.BoolVar(&options.TLS, "tls", false, "generate certificates and use TLS for clients and between nodes")
	flags.IntVar(&options.CoreCount, "cores", 0, "number of cores that the thread limits of the processes are sized for (default: all)")
	flags.DurationVar(&options.ZoneRoundTrip, "zone-round-trip", 0, "delay added to each round trip between nodes of different zones, at most 200ms")
	getRoleFlags := registerRoleFlags(flags)
	_ = command.MarkFlagRequired("data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Flags = getRoleFlags()
		options.OnProcessesReady = func(c *cluster.Cluster) {
			if err := waitUntilHealthy(command.Context(), c); err != nil {
				command.PrintErrln("Warning: not every group has all its replicas yet:", err)
			}
		}
		c, err := cluster.Start(command.Context(), options)
		if err != nil {
			return err
		}
		defer c.Stop()
		command.Printf("Ready: %d meta members, %d stores, %d gateways. The password and connection URLs are in %s.\n",
			len(c.Metas), len(c.Stores), len(c.Gateways), filepath.Join(c.DataDirectory, "cluster.json"))
		command.Printf("  psql \"$(grep -m1 -o 'postgres://[^\"]*' %s)\"\n", filepath.Join(c.DataDirectory, "cluster.json"))
		reportCrashes(command.Context(), c, command.ErrOrStderr())
		return nil
	}
	return command
}

func waitUntilHealthy(ctx context.Context, c *cluster.Cluster) error {
	client, err := admin.Open(c.ClientConfig)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return client.WaitUntilHealthy(ctx)
}

// registerRoleFlags registers --meta-flag, --store-flag and --gateway-flag, and returns a getter of their values.
func registerRoleFlags(flags *pflag.FlagSet) func() map[cluster.Role][]string {
	register := func(role cluster.Role) *[]string {
		return flags.StringArray(string(role)+"-flag", nil, fmt.Sprintf("argument for every %s process, as in --%s-flag=--log-level=debug; repeatable", role, role))
	}
	metaFlags, storeFlags, gatewayFlags := register(cluster.RoleMeta), register(cluster.RoleStore), register(cluster.RoleGateway)
	return func() map[cluster.Role][]string {
		return map[cluster.Role][]string{cluster.RoleMeta: *metaFlags, cluster.RoleStore: *storeFlags, cluster.RoleGateway: *gatewayFlags}
	}
}

// reportCrashes prints a line for each process that exits, and returns when ctx ends.
func reportCrashes(ctx context.Context, c *cluster.Cluster, output io.Writer) {
	var group sync.WaitGroup
	for _, process := range c.GetProcesses() {
		group.Go(func() {
			select {
			case <-process.Exited():
				fmt.Fprintf(output, "%s (PID %d) exited; its log is %s\n", process.Name, process.GetPID(), process.LogPath)
			case <-ctx.Done():
			}
		})
	}
	group.Wait()
	<-ctx.Done()
}
