package store

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAProbeThatDoesNotReturnCountsAsBlocked(t *testing.T) {
	for probeDuration, isExpected := range map[time.Duration]bool{0: false, 6 * time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			requests := make(chan struct{})
			var wasBlocked, isBlocked atomic.Bool
			go func() {
				defer close(requests)
				requestProbes(ctx, requests, func(value bool) {
					isBlocked.Store(value)
					wasBlocked.CompareAndSwap(false, value)
				})
			}()
			for range 10 {
				<-requests
				time.Sleep(probeDuration)
			}
			<-requests
			synctest.Wait()
			cancel()
			require.Equal(t, isExpected, wasBlocked.Load(), probeDuration)
			require.False(t, isBlocked.Load(), probeDuration)
		})
	}
}

func TestProbeLeavesNoFile(t *testing.T) {
	probe := probeFile{directory: t.TempDir()}
	defer probe.close()
	for _, needsWrite := range []bool{false, false, true} {
		require.NoError(t, probe.accessBlock(needsWrite))
	}
	entries, err := os.ReadDir(probe.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
