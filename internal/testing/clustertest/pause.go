package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// PauseStores waits for the signals, since a store may still answer right after Pause.
func PauseStores(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	for _, store := range c.Stores {
		store.Pause()
	}
	for _, store := range c.Stores {
		require.NoError(t, store.WaitUntilPaused(t.Context()))
	}
}
