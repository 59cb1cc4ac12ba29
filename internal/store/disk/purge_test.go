package disk

import (
	"bytes"
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPurgeRemovesTheKeysOfTombstonesDuringALoad(t *testing.T) {
	deletedName := []byte("zq7Xk2@w9.example")
	db, err := Open(Config{Directory: t.TempDir(), CacheBytes: 1 << 20})
	require.NoError(t, err)
	batch := db.NewBatch()
	for index := range 1000 {
		batch.PutRecord(testSpace, getRecordName(index), bytes.Repeat(getRecordName(index), 10))
	}
	batch.DeleteRecord(testSpace, deletedName)
	require.NoError(t, batch.Commit())
	db.scheduler.loadingUntil.Store(math.MaxInt64)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, db.Purge(ctx))
	require.Equal(t, []uint32{testSpace.GroupID}, db.ListGroups())
	require.NoError(t, db.Close())
	paths, err := filepath.Glob(filepath.Join(db.directory, "*[0-9]*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(content, deletedName), path)
	}
}

func TestDamagedTablesOfAnInterruptedPurgeAreDropped(t *testing.T) {
	for _, groupID := range []uint32{0, math.MaxInt32} {
		f := newDamageFixture(t)
		db := f.open()
		batch := db.NewBatch()
		batch.DeleteRecord(Space{GroupID: groupID}, nil)
		require.NoError(t, batch.Commit())
		require.NoError(t, db.Flush())
		tables := db.listTables()
		index := slices.IndexFunc(tables, func(live table) bool { return live.firstGroupID == groupID })
		f.tablePath = filepath.Join(db.directory, tables[index].fileName)
		require.NoError(t, db.Close())
		f.flipBit(func([]byte) int { return 10 })

		db = f.open()
		require.Equal(t, []uint32{testSpace.GroupID, intactSpace.GroupID}, db.ListGroups())
		require.NoError(t, db.Scrub(func(int) error { return nil }))
		require.Error(t, db.ListDamage()[groupID])
		require.NoError(t, db.RepairPurgeTables())
		require.Empty(t, db.ListDamage())
		require.NoError(t, db.Purge(t.Context()))
		count, err := countRecords(db, testSpace)
		require.NoError(t, err)
		require.Equal(t, damageRecordCount, count)
		require.NoError(t, db.Close())
	}
}
