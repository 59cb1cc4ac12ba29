package main

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/node"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway"
	"ordex.invalid/ordex.git/internal/meta"
	"ordex.invalid/ordex.git/internal/store"
	"ordex.invalid/ordex.git/internal/store/device"
)

func newMetaCommand() *cobra.Command {
	var config meta.Config
	return newServerCommand("meta", "Run a meta member: the commit order, the catalog and placement",
		config.RegisterFlags, &config.Config, nil, func(ctx context.Context, markReady func()) error {
			config.Ready = markReady
			config.Replication.FileSystem = device.NewLogFileSystem()
			machine.RequestHugeHeap(metaHugeHeapBytes)
			return meta.Run(ctx, config)
		})
}

func newStoreCommand() *cobra.Command {
	var config store.Config
	return newServerCommand("store", "Run a store: replicas of rows and index entries",
		config.RegisterFlags, &config.Config, nil, func(ctx context.Context, markReady func()) error {
			config.Ready = markReady
			config.Replication.FileSystem = device.NewLogFileSystem()
			return store.Run(ctx, config)
		})
}

func newGatewayCommand() *cobra.Command {
	var availability node.Availability
	config := gateway.Config{SetAvailabilityCheck: availability.SetCheck}
	return newServerCommand("gateway", "Run a gateway: the PostgreSQL protocol, the planner and the executor",
		config.RegisterFlags, &config.Config, &availability, func(ctx context.Context, markReady func()) error {
			config.Ready = markReady
			return gateway.Run(ctx, config)
		})
}

var foreignComponents = map[string][]string{
	"meta":    {"gateway", "kv", "plan_cache", "store"},
	"store":   {"gateway", "kv", "plan_cache", "meta"},
	"gateway": {"meta", "replication", "store"},
}

// metaHugeHeapBytes holds the state that a snapshot call and a commit touch.
const metaHugeHeapBytes = 32 << 20

// minProcs leaves a store a second processor, so that reads do not wait for syncs, merges or scans.
var minProcs = map[string]int{"meta": 1, "store": 2, "gateway": 1}

func newServerCommand(name, description string, registerFlags func(*pflag.FlagSet), network *transport.Config, availability *node.Availability,
	serve func(ctx context.Context, markReady func()) error) *cobra.Command {
	config := node.Config{ForeignComponents: foreignComponents[name], Availability: availability, MinProcs: minProcs[name]}
	command := &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			return node.Run(ctx, config, network, func(markReady func()) error {
				if err := metaclient.CheckClusterVersion(ctx, *network); err != nil {
					return err
				}
				return serve(ctx, markReady)
			})
		},
	}
	registerFlags(command.Flags())
	config.RegisterFlags(command.Flags())
	return command
}
