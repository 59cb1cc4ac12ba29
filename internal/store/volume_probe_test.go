package store

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/store/device"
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

func TestBlockedReadCountsAlthoughProbesReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBlocked atomic.Bool
		go requestProbes(t.Context(), make(chan struct{}, 1000), includeBlockedReads(isBlocked.Store))
		read := device.BeginRead()
		time.Sleep(6 * time.Second)
		assert.False(t, isBlocked.Load())
		time.Sleep(6 * time.Second)
		assert.True(t, isBlocked.Load())
		read.End()
		time.Sleep(2 * time.Second)
		assert.False(t, isBlocked.Load())
	})
}

func TestSlowProbesOfTwoVolumesAreTimedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncDuration = 6500 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		requests, wasBlocked := make(chan struct{}), false
		go func() {
			defer close(requests)
			requestProbes(ctx, requests, func(isBlocked bool) { wasBlocked = wasBlocked || isBlocked })
		}()
		syncCounts := map[string]int{}
		newProbe := func(directory string) func(bool) {
			return func(needsWrite bool) {
				require.True(t, needsWrite)
				syncCounts[directory]++
				time.Sleep(syncDuration)
			}
		}
		serveProbes(requests, func() bool { return true }, newProbe(databaseDirectory), newProbe(runDirectory))
		require.False(t, wasBlocked)
		require.Greater(t, min(syncCounts[databaseDirectory], syncCounts[runDirectory]), 2)
	})
}

func TestOnlyALastingBypassClosesTheCallsOfJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timer := bypassTimer{lastLiveTime: time.Now()}
		for range 5 {
			time.Sleep(10 * time.Second)
			require.False(t, timer.recordReply(true, false))
			require.False(t, timer.recordReply(false, true))
		}
		require.True(t, timer.recordReply(true, true))
		time.Sleep(16 * time.Second)
		require.True(t, timer.recordReply(true, false))
	})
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
