package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/machine"
)

func TestCopiesSlowDownOnlyUnderSustainedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := &DB{}
		db.startPacer()
		measureCopy := func(isRepair bool) time.Duration {
			start := time.Now()
			for range machine.GetCoreCount() * servingCopyBytesPerSecond / maxCopyBytes / 2 {
				require.NoError(t, db.PaceCopy(t.Context(), maxCopyBytes, isRepair))
			}
			return time.Since(start).Round(100 * time.Millisecond)
		}
		for range 3 {
			require.Zero(t, measureCopy(false))
			time.Sleep(time.Second)
			db.RecordReads(2 * servingReadRate)
		}
		require.Equal(t, time.Second/2, measureCopy(true))
		require.Equal(t, optionalCopyWeight*time.Second/2, measureCopy(false))
		time.Sleep(pacedWindow)
		require.Zero(t, measureCopy(false))
	})
}

func TestTaskWithOwnCorePausesOnlyForDelayedQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pacer
		p.servingUntil.Store(time.Now().Add(time.Hour).UnixNano())
		p.delayedUntil.Store(time.Now().Add(delayedWindow).UnixNano())
		task := TaskPacer{pacer: &p, hasOwnCore: true}
		for _, expectedPause := range []time.Duration{servingPause, 0} {
			startTime := time.Now()
			task.PauseIfDue()
			require.Equal(t, expectedPause, time.Since(startTime))
			time.Sleep(delayedWindow)
		}
	})
}

func TestJobOnOneCoreSharesItsSliceOnlyWhileQueriesRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := &DB{}
		db.startPacer()
		db.pacer.shared.hasOwnCore = false
		time.Sleep(longSlice)
		db.PauseJob()
		require.Zero(t, time.Since(db.pacer.jobs.resumedAt))
		require.Equal(t, longSlice, time.Since(db.pacer.shared.resumedAt))

		db.RecordReads(pacedReadCount)
		db.PauseJob()
		require.Equal(t, pacePause, time.Since(db.pacer.jobs.resumedAt))
		require.Zero(t, time.Since(db.pacer.shared.resumedAt))
	})
}
