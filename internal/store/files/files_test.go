package files

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/segment"
)

// testStore is a Directory on a file system that can lose unsynced writes, and its Copier.
type testStore struct {
	Copier
	t  *testing.T
	fs *vfs.MemFS
}

func newTestStore(t *testing.T) *testStore {
	s := &testStore{t: t, fs: vfs.NewCrashableMem()}
	s.open()
	t.Cleanup(func() { require.NoError(t, s.Directory.Close()) })
	var err error
	s.Node, err = transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	require.NoError(t, s.Node.Listen())
	t.Cleanup(s.Node.Close)
	s.Pace = func(context.Context, int, bool) error { return nil }
	s.WaitForReplicaCopy = func(context.Context, int) error { return nil }
	s.CheckSpace = func(int64) error { return nil }
	s.RegisterHandlers()
	s.Node.Serve()
	return s
}

func (s *testStore) open() {
	var err error
	s.Directory, err = Open(s.fs, "/segments")
	require.NoError(s.t, err)
}

func (s *testStore) crash() {
	s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(s.t, s.Directory.Close())
	s.open()
}

// addFile returns a reference to a new file of several chunks.
func (s *testStore) addFile() *File {
	output, err := s.Directory.Create()
	require.NoError(s.t, err)
	defer output.Abort()
	writer, value := segment.NewWriter(output, segment.WriterOptions{}), make([]byte, 2*chunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	require.NoError(s.t, writer.Add([]byte("\x00\x00\x00\x01key"), value))
	summary, err := writer.Finish()
	require.NoError(s.t, err)
	file, err := output.Commit(summary.Checksum)
	require.NoError(s.t, err)
	return file
}

func (s *testStore) overwrite(file *File, offset int64) {
	opened, err := s.fs.OpenReadWrite(s.Directory.getPath(file.Checksum), vfs.WriteCategoryUnspecified)
	require.NoError(s.t, err)
	_, err = opened.WriteAt([]byte("damage"), offset)
	require.NoError(s.t, errors.Join(err, opened.Sync(), opened.Close()))
}

func (s *testStore) countFilesAfter(delay time.Duration) int {
	require.NoError(s.t, s.Directory.RemoveUnreferenced(time.Now().Add(delay)))
	names, err := s.fs.List("/segments")
	require.NoError(s.t, err)
	return len(names)
}

func buildFetch(sources []*testStore, files ...*File) *storepb.FetchFilesRequest {
	request := &storepb.FetchFilesRequest{}
	for _, source := range sources {
		request.SourceAddresses = append(request.SourceAddresses, source.Node.Address())
	}
	for _, file := range files {
		request.Checksums = append(request.Checksums, file.Checksum[:])
	}
	return request
}

func discard([]byte) error { return nil }

func TestOnlyCommittedFilesSurviveACrash(t *testing.T) {
	s := newTestStore(t)
	_, err := s.Directory.Create()
	require.NoError(t, err)
	checksum := s.addFile().Checksum
	s.crash()
	require.Equal(t, 1, s.countFilesAfter(0), "a restart starts a grace period")
	file := s.Directory.Acquire(checksum)
	require.NoError(t, file.ReadAndVerify(discard))
	require.Equal(t, 1, s.countFilesAfter(GracePeriod))
	file.Release()
	require.Zero(t, s.countFilesAfter(GracePeriod))
	require.ErrorIs(t, s.Directory.AcquireListed(checksum).Err(), fs.ErrNotExist)
}

func TestFetchTakesEachFileFromASourceWithAnIntactCopy(t *testing.T) {
	damaged, intact, other, recipient := newTestStore(t), newTestStore(t), newTestStore(t), newTestStore(t)
	shared, single := damaged.addFile(), other.addFile()
	require.NoError(t, intact.Prefetch(t.Context(), buildFetch([]*testStore{damaged}, shared)))
	damaged.overwrite(shared, 100)

	require.ErrorIs(t, recipient.Prefetch(t.Context(), buildFetch([]*testStore{damaged}, shared)), segment.ErrCorrupt)
	require.Zero(t, recipient.countFilesAfter(0))
	require.Eventually(t, func() bool { return shared.GetDamage() != nil }, time.Minute, time.Millisecond, "the sender notices too")

	require.NoError(t, other.RequestFetch(t.Context(), recipient.Node.Address(), buildFetch([]*testStore{damaged, other, intact}, shared, single)))
	require.Equal(t, 2, recipient.countFilesAfter(0))
	require.Zero(t, recipient.countFilesAfter(GracePeriod))
}

func TestRepairKeepsTheReferencesOfTheDamagedFile(t *testing.T) {
	s, peer := newTestStore(t), newTestStore(t)
	original := s.addFile()
	require.NoError(t, peer.Prefetch(t.Context(), buildFetch([]*testStore{s}, original)))
	s.overwrite(original, original.Size()-8)
	s.crash()
	damaged := s.Directory.AcquireListed(original.Checksum)
	require.Error(t, damaged.Err())
	require.Nil(t, s.Directory.Acquire(original.Checksum))
	require.Equal(t, 1, s.Directory.GetUsage().DamagedCount)

	require.NoError(t, s.Prefetch(t.Context(), buildFetch([]*testStore{peer}, original)))
	require.Equal(t, 1, s.countFilesAfter(GracePeriod))
	repaired := s.Directory.Acquire(original.Checksum)
	require.NotEqual(t, damaged.ID, repaired.ID)
	require.NoError(t, repaired.ReadAndVerify(discard))
}

func TestScrubFindsADeletedOrReplacedFile(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		s, peer := newTestStore(t), newTestStore(t)
		file := s.addFile()
		require.NoError(t, peer.Prefetch(t.Context(), buildFetch([]*testStore{s}, file)))
		require.NoError(t, s.Directory.Scrub(file, discard))
		if path := s.Directory.getPath(file.Checksum); isReplaced {
			require.NoError(t, s.fs.Rename(s.Directory.getPath(s.addFile().Checksum), path))
		} else {
			require.NoError(t, s.fs.Remove(path))
		}
		require.Error(t, s.Directory.Scrub(file, discard))
		require.Error(t, file.GetDamage())
		require.NoError(t, s.Prefetch(t.Context(), buildFetch([]*testStore{peer}, file)))
		require.NoError(t, s.Directory.Scrub(s.Directory.Acquire(file.Checksum), discard))
	}
}

func TestCopyThatDoesNotFitFailsAndCanResume(t *testing.T) {
	source, recipient := newTestStore(t), newTestStore(t)
	request := buildFetch([]*testStore{source}, source.addFile())
	var copyCount atomic.Int32
	recipient.CheckSpace = func(int64) error {
		if copyCount.Add(1) == 2 {
			return syscall.ENOSPC
		}
		return nil
	}
	require.NoError(t, recipient.Prefetch(t.Context(), request))
	request.Checksums = append(request.Checksums, source.addFile().Checksum[:])
	require.ErrorIs(t, recipient.Prefetch(t.Context(), request), syscall.ENOSPC)
	require.NoError(t, recipient.Prefetch(t.Context(), request))
	require.EqualValues(t, 3, copyCount.Load())

	request.Checksums = [][]byte{{1}}
	require.ErrorContains(t, source.RequestFetch(t.Context(), recipient.Node.Address(), request), "has 1 bytes, expected 32")
}

func TestFileWithTheContentsOfAnotherIsNotOpened(t *testing.T) {
	for _, hasMarkers := range []bool{true, false} {
		s, source := newTestStore(t), newTestStore(t)
		intact, replaced := s.addFile().Checksum, source.addFile()
		require.NoError(t, s.Prefetch(t.Context(), buildFetch([]*testStore{source}, replaced)))
		require.NoError(t, s.Directory.Close())
		require.NoError(t, vfs.Copy(s.fs, s.Directory.getPath(intact), s.Directory.getPath(replaced.Checksum)))
		if !hasMarkers {
			require.NoError(t, s.fs.RemoveAll("/verified"))
		}
		s.open()
		require.NotNil(t, s.Directory.Acquire(intact))
		require.Nil(t, s.Directory.Acquire(replaced.Checksum))
		listed := s.Directory.AcquireListed(replaced.Checksum)
		require.ErrorIs(t, listed.Err(), segment.ErrCorrupt)
		require.Nil(t, listed.Index)

		require.NoError(t, s.Prefetch(t.Context(), buildFetch([]*testStore{source}, replaced)))
		require.NoError(t, s.Directory.Acquire(replaced.Checksum).ReadAndVerify(discard))
	}
}

func TestMarkerSavesTheHashAndIsRemovedWithItsFile(t *testing.T) {
	s := newTestStore(t)
	file := s.addFile()
	s.overwrite(file, 0)
	require.NoError(t, s.Directory.Close())
	require.NoError(t, vfs.Copy(s.fs, s.Directory.getPath(file.Checksum), "/verified/stale"))
	s.open()
	file = s.Directory.Acquire(file.Checksum)
	require.NotNil(t, file, "only the footer is read")
	file.Release()
	require.Zero(t, s.countFilesAfter(GracePeriod))
	markers, err := s.fs.List("/verified")
	require.NoError(t, err)
	require.Empty(t, markers)
}
