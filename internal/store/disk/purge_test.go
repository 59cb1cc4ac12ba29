package disk

import (
	"bytes"
	"context"
	"math"
	"os"
	"path/filepath"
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
