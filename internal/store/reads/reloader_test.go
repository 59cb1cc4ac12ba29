package reads

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/segment"
)

const (
	reloadRowCount   = 200_000
	reloadCacheBytes = 2 << 20
)

// reloadFixture has two files, and a request for points and spans of the first.
type reloadFixture struct {
	*fixture
	path          string
	request       []byte
	itemCount     int
	expectedReply []byte
}

func newReloadFixture(t *testing.T) *reloadFixture {
	f := &reloadFixture{
		fixture: newFixture(t, fixtureOptions{rowCount: reloadRowCount, rowsPerFile: reloadRowCount / 2, getText: getShortText}),
		path:    filepath.Join(t.TempDir(), "cached-keys"),
	}
	var items []readwire.Item
	for id := 0; id < reloadRowCount/2; id += 250 {
		items = append(items, buildPoint(id))
		if id%2000 == 0 {
			items = append(items, buildPrefixSpan(id, 20))
		}
	}
	f.request, f.itemCount = f.buildRequest(readwire.Header{Reverse: true}, 0, items...), len(items)
	return f
}

// startStore returns the Reloader of a store with the fixture's files and empty caches.
func (f *reloadFixture) startStore() *Reloader {
	caches, err := OpenCaches(0, reloadCacheBytes)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, caches.Close()) })
	node := f.newNode()
	node.RaiseClusterVersion(version.Sale)
	reloader := NewReloader(ReloaderConfig{
		Caches: caches, Node: node, Files: f.files, Path: f.path, ListFiles: f.listFiles,
		CheckSpace: func(int64) error { return nil }, NewPacer: func(bool) func() { return func() {} },
	})
	require.NoError(f.t, node.Listen())
	node.Serve()
	return reloader
}

func (f *reloadFixture) listFiles() map[segment.Checksum]bool {
	listed := map[segment.Checksum]bool{}
	for _, file := range f.group.GetList().ListFiles() {
		listed[file.Checksum] = true
	}
	return listed
}

// measureHitRate executes the request, and checks that its reply equals the first.
func (f *reloadFixture) measureHitRate(store *Reloader) float64 {
	storage := f.service.config.Storage
	storage.Caches = store.config.Caches
	reader := NewReader(storage)
	defer reader.ReleaseViews()
	reply, err := reader.Execute(nil, f.request, Limits{KeyCount: reloadRowCount, DataBytes: 1 << 20})
	require.NoError(f.t, err)
	if f.expectedReply == nil {
		f.expectedReply = reply
	}
	require.Equal(f.t, f.expectedReply, reply)
	return float64(reader.executor.statistics.rowCacheHitCount) / float64(f.itemCount)
}

// minReloadedHitRate exceeds the share of the points. A span is not loaded if it crosses two reads of the file.
const minReloadedHitRate = 0.95

func TestCrashedStoreReloadsPeriodicallySavedKeys(t *testing.T) {
	f := newReloadFixture(t)
	crashed := f.startStore()
	require.Zero(t, f.measureHitRate(crashed))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), firstSaveDelay+time.Second)
		defer cancel()
		crashed.RunSaves(ctx)
	})

	// A store that stops during its reload keeps the earlier keys.
	interrupted := f.startStore()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	interrupted.RunSaves(ctx)
	require.NoError(t, interrupted.SaveKeys(t.Context()))

	restarted := f.startStore()
	require.NoError(t, restarted.loadSavedKeys(t.Context()))
	require.Less(t, restarted.config.RowCache.CountRecords(), f.itemCount+reloadRowCount/2/100)
	require.Greater(t, f.measureHitRate(restarted), minReloadedHitRate)
}

func TestNewStoreLoadsTheKeysOfAPeer(t *testing.T) {
	f := newReloadFixture(t)
	idlePeer, busyPeer, store := f.startStore(), f.startStore(), f.startStore()
	f.measureHitRate(busyPeer)
	for _, file := range f.group.GetList().ListFiles() {
		store.RecordCopy(file.Checksum, []string{idlePeer.config.Node.Address(), busyPeer.config.Node.Address()})
		store.loadPeerKeys(t.Context(), <-store.copies)
	}
	require.Greater(t, f.measureHitRate(store), minReloadedHitRate)
	_, err := busyPeer.handleListCachedKeys(t.Context(), []byte("short"))
	require.ErrorContains(t, err, "checksum has 5 bytes")
}

func TestErasureRemovesSavedKeysOfReplacedFiles(t *testing.T) {
	f := newReloadFixture(t)
	store := f.startStore()
	require.NoError(t, store.loadSavedKeys(t.Context()))
	f.measureHitRate(store)
	saveKeys := func() *savedKeys {
		require.NoError(t, store.SaveKeys(t.Context()))
		encoded, err := os.ReadFile(f.path)
		require.NoError(t, err)
		saved, err := decodeSavedKeys(encoded)
		require.NoError(t, err)
		for length := range len(saved.encodeHeader()) + filterWordBytes {
			_, err := decodeSavedKeys(encoded[:length])
			require.Error(t, err, "length %d", length)
		}
		return saved
	}
	require.Equal(t, []segment.Checksum{f.group.GetList().ListFiles()[0].Checksum}, saveKeys().checksums)

	f.replaceFiles(fixtureOptions{rowCount: 10, getText: getShortText}, false)
	require.NoError(t, store.DeleteSavedKeys())
	require.NoFileExists(t, f.path)
	require.Zero(t, slices.Max(saveKeys().filter))
}
