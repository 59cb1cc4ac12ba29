package store

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/reads"
)

func TestWritesShrinkTheCachesWithoutACollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	// This ends a collection that has already begun.
	runtime.GC()
	const cacheBytes = 4 * capacityStepBytes
	// The process exceeds limitBytes from the start.
	s := &server{memory: memoryPlan{limitBytes: 1, segmentCacheBytes: cacheBytes}, capacity: cacheCapacity{sizeBytes: cacheBytes}}
	var err error
	s.caches, err = reads.OpenCaches(cacheBytes, 0)
	require.NoError(t, err)
	defer s.caches.Close()
	s.db, err = disk.Open(disk.Config{Directory: "data", CacheBytes: cacheBytes, FS: vfs.NewMem()})
	require.NoError(t, err)
	defer s.db.Close()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { s.adaptCacheCapacity(ctx) })

	batch := s.db.NewBatch()
	batch.PutRecord(disk.Space{GroupID: 1}, []byte("name"), make([]byte, 2<<20))
	require.NoError(t, batch.Commit())
	require.Eventually(t, s.isCacheMinimal.Load, time.Minute, time.Millisecond)
}
