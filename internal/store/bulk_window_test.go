package store

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func buildDeletion(keyCount int) []byte {
	var writes []byte
	for index := range keyCount {
		writes = storepb.AppendWrite(writes, storepb.Delete, binary.BigEndian.AppendUint64(nil, uint64(index)), nil)
	}
	return mvcc.EncodeCommand(mvcc.CommandPrepare, &storepb.PrepareRequest{Writes: writes})
}

// fillWindow admits copies of command until one must wait, or there are 100, and then releases them after applyTime.
func fillWindow(window *bulkWindow, command []byte, isMemoryScarce bool, applyTime time.Duration) (admittedCount int) {
	for ; admittedCount < 100; admittedCount++ {
		ctx, cancel := context.WithTimeout(context.Background(), time.Microsecond)
		release, err := window.admitCommand(ctx, command, func() bool { return isMemoryScarce })
		cancel()
		if err != nil {
			break
		}
		defer release()
	}
	time.Sleep(applyTime)
	return admittedCount
}

func TestBulkWindowBoundsTheWorkBeforeASmallWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, large := newBulkWindow(), buildDeletion(storepb.TargetPrepareKeyCount)
		require.Less(t, len(large), bulkWriteBytes)
		require.True(t, hasManyWrites(findWrites(large[1:])))
		require.Equal(t, 1, fillWindow(newBulkWindow(), buildDeletion(100_000), false, 0))
		require.Equal(t, 2, fillWindow(window, large, false, time.Second))
		require.Equal(t, 100, fillWindow(window, buildDeletion(10), true, 0))
		require.Equal(t, 1, fillWindow(window, large, false, 0), "after a slow command")
		require.Equal(t, 1, fillWindow(window, large, false, 0), "a fast command adds only its own cost")
		require.Equal(t, 2, fillWindow(window, large, false, 0), "after fast commands")
		startTime := time.Now()
		require.Equal(t, 1, fillWindow(window, large, true, 0), "with scarce memory")
		require.Greater(t, time.Since(startTime), storepb.TargetPrepareKeyCount*scarceMemoryPausePerCost)
	})
}

func TestBulkWindowWidensOnlyWhileCommandsAreFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, large := newBulkWindow(), buildDeletion(storepb.TargetPrepareKeyCount)
		const roundTrip = 30 * time.Millisecond
		for range 10 {
			fillWindow(window, large, false, roundTrip)
		}
		require.Greater(t, fillWindow(window, large, false, 2*time.Second), 5)
		require.Equal(t, 1, fillWindow(window, large, false, roundTrip))
	})
}

func TestIdleBulkWindowForgetsItsWidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, large := newBulkWindow(), buildDeletion(storepb.TargetPrepareKeyCount)
		for range 10 {
			fillWindow(window, large, false, 0)
		}
		count := fillWindow(window, large, false, 0)
		require.Greater(t, count, 5)
		require.LessOrEqual(t, count, maxWindowCost/storepb.TargetPrepareKeyCount)
		time.Sleep(2 * idleWindowTimeout)
		require.Equal(t, 2, fillWindow(window, large, false, 0))
	})
}

func TestResolutionsDoNotWaitBehindPrepares(t *testing.T) {
	s, prepare := &server{}, buildDeletion(100_000)
	release, err := s.getBulkWindow(1, prepare).admitCommand(t.Context(), prepare, func() bool { return false })
	require.NoError(t, err)
	defer release()
	require.Same(t, s.getBulkWindow(1, prepare), s.getBulkWindow(1, buildDeletion(1)))
	resolution := mvcc.EncodeCommand(mvcc.CommandResolveInKeyOrder, &storepb.ResolveRequest{})
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 1, fillWindow(s.getBulkWindow(1, resolution), resolution, false, 0))
	})
}

func TestBulkWindowStaysNarrowWhileCommandsWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, large := newBulkWindow(), buildDeletion(storepb.TargetPrepareKeyCount)
		initialCount := fillWindow(window, large, false, 2*time.Millisecond)
		for range 10 {
			fillWindow(window, large, false, 10*time.Millisecond)
		}
		require.Equal(t, initialCount, fillWindow(window, large, false, 10*time.Millisecond))
	})
}

func TestBulkCommandIsNotLoggedOutsideItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The server has no database, which a command uses only after its admission.
		s, replica, command := &server{}, &replication.Replica{}, buildDeletion(storepb.TargetPrepareKeyCount)
		require.True(t, s.getBulkWindow(replica.GroupID(), command).turn.TryAcquire(1))
		startTime := time.Now()
		require.NotPanics(t, func() {
			_, _, err := s.proposeBulk(t.Context(), replica, command, deletesOrLocks)
			require.ErrorIs(t, err, replication.ErrOverloaded)
		})
		require.Equal(t, bulkWriteTimeout, time.Since(startTime))
	})
}
