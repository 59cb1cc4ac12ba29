package transaction

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const roundDuration = 1200 * time.Microsecond

// runWrites starts 100 writes, interval apart. It returns their longest delay, and the number of instants at which they left.
func runWrites(t *testing.T, pacer *writePacer, interval time.Duration) (maxDelay time.Duration, roundCount int) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var enqueuedCount atomic.Int32
		var sessions sync.WaitGroup
		rounds := map[int32]bool{}
		for range 100 {
			sessions.Go(func() {
				startTime := time.Now()
				pacer.beginWrite(phasePrepare, func() { enqueuedCount.Add(1) })
				mutex.Lock()
				maxDelay, rounds[enqueuedCount.Load()] = max(maxDelay, time.Since(startTime)), true
				mutex.Unlock()
				time.Sleep(roundDuration)
				pacer.endWrite()
			})
			time.Sleep(interval)
		}
		sessions.Wait()
		require.EqualValues(t, 100, enqueuedCount.Load())
		roundCount = len(rounds)
	})
	return maxDelay, roundCount
}

func TestWritesAreHeldOnlyIfTheyOverlapBesideManyReads(t *testing.T) {
	for name, c := range map[string]struct {
		isReadMostly                      bool
		fixedInterval, interval, maxDelay time.Duration
		maxRoundCount                     int
	}{
		"only writes":    {interval: roundDuration / 7, maxRoundCount: 100},
		"lone writer":    {isReadMostly: true, interval: roundDuration + 1, maxRoundCount: 100},
		"beside reads":   {isReadMostly: true, interval: roundDuration / 7, maxDelay: writeInterval, maxRoundCount: 6},
		"disabled":       {isReadMostly: true, fixedInterval: -1, interval: roundDuration / 7, maxRoundCount: 100},
		"fixed interval": {fixedInterval: time.Second, interval: roundDuration + 1, maxDelay: time.Second, maxRoundCount: 1},
	} {
		maxDelay, roundCount := runWrites(t, &writePacer{fixedInterval: c.fixedInterval, isReadMostly: func() bool { return c.isReadMostly }}, c.interval)
		require.LessOrEqual(t, maxDelay, c.maxDelay, name)
		require.LessOrEqual(t, roundCount, c.maxRoundCount, name)
	}
}
