package wait

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoalescerLeavesNothingUnflushed(t *testing.T) {
	var coalescer Coalescer
	var queuedCount atomic.Int32
	for range 2000 {
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				queuedCount.Add(1)
				coalescer.Run(func() { queuedCount.Store(0) })
			})
		}
		callers.Wait()
		require.Zero(t, queuedCount.Load())
	}
}
