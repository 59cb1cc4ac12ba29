package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const nestedDirectory = "/new/data/log"

func bufferEntry(store *Store) {
	log := store.OpenLog(1)
	log.Append([]*raftpb.Entry{NewEntry(1, log.getLastIndex()+1, raftpb.EntryNormal, []byte("the data of one entry"))})
}

func appendEntry(store *Store) error {
	bufferEntry(store)
	return store.Sync()
}

// requireAppendIsDurable opens the store on files, appends an entry, and expects it on the result of losePower.
func requireAppendIsDurable(t *testing.T, files vfs.FS, losePower func() vfs.FS) {
	store, err := Open(files, nestedDirectory, testSegmentBytes)
	require.NoError(t, err)
	require.NoError(t, appendEntry(store))
	recovered, err := Open(losePower(), nestedDirectory, testSegmentBytes)
	require.NoError(t, err)
	require.Equal(t, store.OpenLog(1).getLastIndex(), recovered.OpenLog(1).getLastIndex())
}

func TestAppendIsDurableAfterAStopAtAnyOperation(t *testing.T) {
	for allowedCount := range 80 {
		files, operationCount := vfs.NewCrashableMem(), 0
		store, err := Open(errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
			operationCount++
			if operationCount > allowedCount {
				return errorfs.ErrInjected
			}
			return nil
		})), nestedDirectory, testSegmentBytes)
		if err == nil {
			for appendEntry(store) == nil {
			}
			require.NoError(t, store.Close())
		}
		requireAppendIsDurable(t, files, func() vfs.FS { return files.CrashClone(vfs.CrashCloneCfg{}) })
	}
}

// cachedFile holds the bytes of a failed fsync as Linux does: readable, but never written back.
type cachedFile struct {
	vfs.File
	cache *pageCache
}

type pageCache struct {
	vfs.FS
	failsSync bool
	// lostOffsets are the bytes of the only segment that a power loss would drop.
	lostOffsets map[int64]bool
}

func (c *pageCache) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	return cachedFile{file, c}, err
}

func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	for i := range int64(len(data)) {
		f.cache.lostOffsets[offset+i] = f.cache.failsSync
	}
	return f.File.WriteAt(data, offset)
}

func (f cachedFile) SyncData() error {
	if f.cache.failsSync {
		return errorfs.ErrInjected
	}
	return f.File.SyncData()
}

func TestAppendIsDurableAfterAFailedSync(t *testing.T) {
	files := vfs.NewCrashableMem()
	cache := &pageCache{FS: files, lostOffsets: map[int64]bool{}}
	store, err := Open(cache, nestedDirectory, testSegmentBytes)
	require.NoError(t, err)
	cache.failsSync = true
	require.ErrorIs(t, appendEntry(store), errorfs.ErrInjected)
	require.NoError(t, store.Close())
	cache.failsSync = false
	requireAppendIsDurable(t, cache, func() vfs.FS {
		clone := files.CrashClone(vfs.CrashCloneCfg{})
		for offset, isLost := range cache.lostOffsets {
			if isLost {
				getContent(t, clone, store.segments[0])[offset] = 0
			}
		}
		return clone
	})
}

func TestMetadataOutlivesItsSegment(t *testing.T) {
	files := vfs.NewCrashableMem()
	store, err := Open(files, nestedDirectory, testSegmentBytes)
	require.NoError(t, err)
	store.OpenLog(1).SetMetadata([]byte("metadata"))
	for store.GetSegmentCount() < 2 {
		require.NoError(t, appendEntry(store))
	}
	require.NoError(t, store.DeleteOldestSegment(nil))
	store, err = Open(files.CrashClone(vfs.CrashCloneCfg{}), nestedDirectory, testSegmentBytes)
	require.NoError(t, err)
	require.Equal(t, []byte("metadata"), store.OpenLog(1).GetMetadata())
}
