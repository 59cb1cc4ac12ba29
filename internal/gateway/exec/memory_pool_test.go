package exec

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

func TestReservationWaitsForARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(100)
		require.True(t, pool.TryReserve(100))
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
		require.True(t, pool.TryReserve(50))
		require.True(t, sqlerror.HasCode(pool.Reserve(t.Context(), 51), pgerrcode.InsufficientResources))
		require.EqualValues(t, 50, pool.GetReservedBytes())
	})
}

func TestReadAheadLeavesHalfOfThePool(t *testing.T) {
	pool := NewMemoryPool(100)
	require.True(t, pool.TryReserveSpare(50))
	require.False(t, pool.TryReserveSpare(1))
	require.NoError(t, pool.Reserve(t.Context(), 50))
}
