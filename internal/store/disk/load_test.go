package disk

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

func buildIntegerKey(value int) []byte {
	return encoding.KeyColumn{Type: types.Int8}.Append(encoding.AppendIndexID(nil, 1), types.NewInt(int64(value)))
}

func (db *DB) countSublevels() int32 { return db.pebble.Metrics().Levels[0].Sublevels }

func TestCompactionsResumeAfterALoad(t *testing.T) {
	for name, resume := range map[string]func(*DB){
		"the load ends": func(db *DB) { db.scheduler.loadingUntil.Store(0) },
		"work is paced": func(db *DB) { db.Pacing.RecordSlowPeer() },
		"L0 is deep":    func(db *DB) { db.scheduler.sublevelCount.Store(db.scheduler.loadSublevels) },
	} {
		t.Run(name, func(t *testing.T) {
			db := openTestDB(t, vfs.NewMem())
			db.scheduler.loadingUntil.Store(math.MaxInt64)
			const flushCount = minLoadSublevels - 1
			for range flushCount {
				putRecord(t, db, testSpace, "name", "value")
				require.NoError(t, db.Flush())
			}
			require.EqualValues(t, flushCount, db.countSublevels())
			resume(db)
			require.Eventually(t, func() bool { return db.countSublevels() == 0 }, time.Minute, 10*time.Millisecond)
			require.NoError(t, db.Close())
		})
	}
}

func TestSpilledTransactionDefersNoCompactionWhilePagesSearchTheDelta(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := &DB{}
		s := &db.scheduler
		s.pacing, s.loadSublevels = pacing.NewController(1), maxLoadSublevels
		s.loadingUntil.Store(math.MaxInt64)
		s.sublevelCount.Store(urgentSublevels)
		for _, readRate := range []int{busyDeltaReadRate / 2, 2 * busyDeltaReadRate, 0} {
			for range 10 {
				time.Sleep(time.Second)
				db.RecordDeltaReads(readRate)
			}
			db.RecordSpilledIntents()
			s.pacing.RecordSlowPeer()
			s.deferredAt.Store(time.Now().UnixNano())
			isBusy := readRate > busyDeltaReadRate
			require.Equal(t, !isBusy, s.isLoading(), readRate)
			require.Equal(t, isBusy, s.isCompactionUrgent(), readRate)
			require.Equal(t, isBusy, s.getThrottleSublevels() == throttleSublevels, readRate)
		}
		for range 2 * largeWriteTimeout / time.Second {
			time.Sleep(time.Second)
			db.RecordDeltaReads(2 * busyDeltaReadRate)
		}
		require.False(t, s.isCompactionUrgent(), "without a large write")
	})
}

// The dense part of the keys needs a seek per key, so the cursor changes to bloom filters and back.
func TestAscendingLookupsFindDenseAndSparseKeys(t *testing.T) {
	db := openTestDB(t, vfs.NewMem())
	isStored := func(value int) bool { return value < 1000 && value%2 == 0 || value%500 == 0 }
	batch := db.NewBatch()
	for value := range 5000 {
		if isStored(value) {
			batch.PutVersion(testSpace, buildIntegerKey(value), 1, []byte{1}, nil)
		}
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, db.Flush())
	var cursor Cursor
	cursor.Open(db, CheckView)
	for value := range 5000 {
		require.Equal(t, isStored(value), cursor.GetNewestAscending(testSpace, buildIntegerKey(value)).Value != nil, value)
	}
	require.Less(t, cursor.seekDebt, keysPerSeek)
	cursor.Close()
	require.NoError(t, db.Close())
}
