package exec

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

func TestReservationWaitsForARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(100)
		require.True(t, pool.TryReserve(PriorityShortStatement, 100))
		result := make(chan error, 1)
		go func() { result <- pool.Reserve(t.Context(), 60) }()
		synctest.Wait()
		require.Empty(t, result)
		pool.Release(100)
		require.NoError(t, <-result)
		require.EqualValues(t, 60, pool.GetReservedBytes())
	})
}

func TestReservationIsRefusedAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(100)
		require.True(t, pool.TryReserve(PriorityShortStatement, 50))
		require.True(t, sqlerror.HasCode(pool.Reserve(t.Context(), 51), pgerrcode.InsufficientResources))
		require.EqualValues(t, 50, pool.GetReservedBytes())
	})
}

func TestReadAheadLeavesHalfOfThePool(t *testing.T) {
	pool := NewMemoryPool(100)
	require.True(t, pool.TryReserveSpare(50))
	require.False(t, pool.TryReserveSpare(1))
	require.NoError(t, pool.reserveMore(t.Context(), PriorityShortStatement, 50, 0))
}

func TestWaitingReservationDoesNotBlockBriefOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(80)
		require.NoError(t, pool.Reserve(t.Context(), 60))
		result := make(chan error, 1)
		go func() { result <- pool.Reserve(t.Context(), 1) }()
		synctest.Wait()
		require.True(t, pool.TryReserve(PrioritySmall, 10))
		require.True(t, pool.TryReserve(PriorityShortStatement, 10))
		require.True(t, sqlerror.HasCode(<-result, pgerrcode.InsufficientResources))
	})
}

func TestReservationsKeepWaitingWhileTheQueueMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(80)
		var holders sync.WaitGroup
		for range 12 {
			holders.Go(func() {
				assert.NoError(t, pool.Reserve(t.Context(), 60))
				time.Sleep(memoryWaitTimeout * 7 / 10)
				pool.Release(60)
			})
		}
		holders.Wait()
	})
}
