package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// openWithBlockedSyncs returns a store whose syncs each wait for their error on results.
func openWithBlockedSyncs(t *testing.T, files vfs.FS) (store *Store, results chan error) {
	store, err := Open(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && results != nil {
			return <-results
		}
		return nil
	})), nestedDirectory, 1<<20)
	require.NoError(t, err)
	return store, make(chan error, 2)
}

func TestChangesDuringASyncBelongToTheNext(t *testing.T) {
	files, notifications := vfs.NewCrashableMem(), make(chan struct{}, 1)
	store, results := openWithBlockedSyncs(t, files)
	countDurableEntries := func() uint64 {
		recovered, err := Open(files.CrashClone(vfs.CrashCloneCfg{}), nestedDirectory, 1<<20)
		require.NoError(t, err)
		return recovered.OpenLog(1).getLastIndex()
	}
	bufferEntry(store)
	firstBytes := store.GetChangedBytes()
	require.NoError(t, store.StartSync(func() { notifications <- struct{}{} }))
	bufferEntry(store)
	isDone, err := store.PollSync(false)
	require.NoError(t, err)
	require.False(t, isDone)
	require.Less(t, store.GetSyncedBytes(), firstBytes)

	results <- nil
	<-notifications
	isDone, err = store.PollSync(false)
	require.NoError(t, err)
	require.True(t, isDone)
	require.Equal(t, firstBytes, store.GetSyncedBytes())
	require.EqualValues(t, 1, countDurableEntries())

	require.NoError(t, store.StartSync(func() {}))
	bufferEntry(store)
	results <- nil
	results <- nil
	require.NoError(t, store.Sync())
	require.EqualValues(t, 3, countDurableEntries())
	store.OpenLog(1).Evict(3)
	entries, err := store.OpenLog(1).Entries(1, 4, 1<<20)
	require.NoError(t, err, "each entry is at the location that it got when it was buffered")
	require.Len(t, entries, 3)
}

func TestFailedSyncFailsAllLaterOnes(t *testing.T) {
	store, results := openWithBlockedSyncs(t, vfs.NewMem())
	syncedBytes := store.GetSyncedBytes()
	bufferEntry(store)
	require.NoError(t, store.StartSync(func() {}))
	results <- errorfs.ErrInjected
	results <- nil
	require.ErrorIs(t, appendEntry(store), errorfs.ErrInjected)
	_, err := store.PollSync(false)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.Equal(t, syncedBytes, store.GetSyncedBytes())
}
