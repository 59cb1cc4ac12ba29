package widerows

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLongQueueEntersOneStepAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(MinBytes, func(int64) bool { return true })
		var runningCount atomic.Int32
		var steps sync.WaitGroup
		for range 20 {
			steps.Go(func() {
				reservation := budget.Reserve(MinBytes)
				assert.EqualValues(t, 1, runningCount.Add(1))
				time.Sleep(stallTimeout / 3)
				runningCount.Add(-1)
				reservation.Release()
			})
		}
		steps.Wait()
	})
}

func TestStalledStepDelaysOthersForTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startTime := NewBudget(MinBytes, func(int64) bool { return true }), time.Now()
		budget.Reserve(MinBytes)
		require.Zero(t, budget.Reserve(MinBytes))
		require.Equal(t, stallTimeout, time.Since(startTime))
	})
}

func TestBackgroundStepWaitsForHeadroomWithoutItsReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasHeadroom, hasEntered atomic.Bool
		budget := NewBudget(MinBytes, func(int64) bool { return hasHeadroom.Load() })
		go func() {
			budget.ReserveInBackground(MinBytes)
			hasEntered.Store(true)
		}()
		time.Sleep(stallTimeout / 4)
		foreground := budget.Reserve(MinBytes)
		require.NotZero(t, foreground)
		require.False(t, hasEntered.Load())
		hasHeadroom.Store(true)
		foreground.Release()
		time.Sleep(stallTimeout / 4)
		require.True(t, hasEntered.Load())
	})
}
