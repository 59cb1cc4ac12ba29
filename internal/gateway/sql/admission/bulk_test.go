package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkStatementLeavesItsClassAndYieldsOnlyToPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Config{CoreCount: 2})
		bulk, page := controller.NewTicket(), controller.NewTicket()
		measureWork := func(hasPages bool) time.Duration {
			startTime := time.Now()
			for range 500 {
				if hasPages {
					page.AcquireNow(Page)
					page.Release()
				}
				bulk.PauseBulkWork()
				time.Sleep(time.Millisecond)
			}
			return time.Since(startTime)
		}
		bulk.AcquireNow(Write)
		require.Equal(t, 500*time.Millisecond, measureWork(false))
		require.Zero(t, controller.slots[Write].activeCount.Load())
		require.Equal(t, 1, controller.getActiveCount())
		require.Greater(t, measureWork(true), 550*time.Millisecond)
		bulk.Release()
		require.Zero(t, controller.getActiveCount())
	})
}
