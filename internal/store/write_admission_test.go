package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/diskspace"
)

func TestWritesSkipTheWaitForSpaceAfterOneHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{space: diskspace.NewMonitor(t.TempDir(), 64<<20)}
		measureWait := func(sizeBytes int) time.Duration {
			start := time.Now()
			for s.waitsForSpace(sizeBytes, time.Since(start)) {
				time.Sleep(overloadRetryDelay)
			}
			return time.Since(start)
		}
		for range 2 {
			require.Zero(t, measureWait(100))
			require.Equal(t, spaceTimeout+overloadRetryDelay, measureWait(bulkWriteBytes))
			time.Sleep(time.Second)
			require.Zero(t, measureWait(bulkWriteBytes))
			time.Sleep(bulkWriteTimeout)
		}
	})
}
