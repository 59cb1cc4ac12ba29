package disk

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

func buildIntegerKey(value int) []byte {
	return encoding.KeyColumn{Type: types.Int8}.Append(encoding.AppendIndexID(nil, 1), types.NewInt(int64(value)))
}

func TestCompactionsResumeAfterALoad(t *testing.T) {
	for name, resume := range map[string]func(*DB){
		"the load ends": func(db *DB) { db.scheduler.loadingUntil.Store(0) },
		"queries read":  func(db *DB) { db.pacer.lastReadTime.Store(math.MaxInt64) },
		"L0 is deep":    func(db *DB) { db.scheduler.sublevelCount.Store(loadSublevels) },
	} {
		t.Run(name, func(t *testing.T) {
			db := openTestDB(t, vfs.NewMem())
			db.scheduler.loadingUntil.Store(math.MaxInt64)
			const flushCount = loadSublevels - 1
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
