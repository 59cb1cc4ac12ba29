package backup

import (
	"crypto/sha256"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/objectstore"
)

func createArchive(t *testing.T) *Archive {
	directory := t.TempDir()
	require.NoError(t, Initialize(t.Context(), directory))
	archive, err := Open(t.Context(), directory)
	require.NoError(t, err)
	return archive
}

type unsyncableLocation struct{ objectstore.Location }

func (unsyncableLocation) Sync(string) error { return fs.ErrPermission }

func TestOnlyIntactAndDurableSegmentIsReused(t *testing.T) {
	archive, content := createArchive(t), []byte(strings.Repeat("segment", 100_000))
	checksum := sha256.Sum256(content)
	for _, isIntact := range []bool{false, true} {
		content[len(content)-1] ^= 1
		require.NoError(t, archive.WriteSegment(t.Context(), checksum[:], content))
		isPresent, err := archive.HasSegment(t.Context(), checksum[:], int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, isIntact, isPresent)
	}
	archive.files = unsyncableLocation{archive.files}
	_, err := archive.HasSegment(t.Context(), checksum[:], int64(len(content)))
	require.ErrorContains(t, err, fs.ErrPermission.Error())
}

func TestLatestBackupHasLatestSnapshot(t *testing.T) {
	archive := createArchive(t)
	writeManifest := func(number int, timestamp uint64, clockSeconds int64) string {
		name, err := archive.WriteManifest(t.Context(), &bulkpb.Manifest{Timestamp: timestamp}, number, time.Unix(clockSeconds, 0))
		require.NoError(t, err)
		return name
	}
	requireLatest := func(expected string) {
		_, actual, err := archive.ReadManifest(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	// The earlier snapshot ends last, on a gateway whose clock is ahead.
	later := writeManifest(1, 20, 100)
	writeManifest(1, 10, 200)
	require.NoError(t, os.WriteFile(filepath.Join(archive.address, manifestDirectory, "notes.txt"), nil, 0o600))
	requireLatest(later)
	// A restored cluster has lower timestamps.
	number, err := archive.GetNextNumber(t.Context())
	require.NoError(t, err)
	requireLatest(writeManifest(number, 5, 50))
}
