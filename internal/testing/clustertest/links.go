package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

// StartWithProxies is Start, and also returns a function that breaks the link between two processes for good.
func StartWithProxies(t testing.TB, options cluster.Options) (c *cluster.Cluster, breakLink func(first, second *cluster.Process)) {
	var links network.Network
	t.Cleanup(links.Close)
	options.GetProcessFlags = func(process cluster.ProcessInfo) []string {
		proxyAddress, err := links.AddProcess(process.Name, process.Address)
		require.NoError(t, err)
		return []string{"--proxy", proxyAddress}
	}
	return Start(t, options), func(first, second *cluster.Process) {
		links.AddRule(network.Rule{From: []string{first.Name}, To: []string{second.Name}, IsBlocked: true})
		links.AddRule(network.Rule{From: []string{second.Name}, To: []string{first.Name}, IsBlocked: true})
	}
}
