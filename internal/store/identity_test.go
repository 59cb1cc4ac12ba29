package store

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

// createUsedDirectory returns a data directory with one record and one log file, as a store of owner's format version leaves it.
func createUsedDirectory(t *testing.T, owner identity) string {
	directory := t.TempDir()
	db, err := disk.Open(disk.Config{Directory: filepath.Join(directory, databaseDirectory), CacheBytes: 1 << 20})
	require.NoError(t, err)
	batch := db.NewBatch()
	batch.PutRecord(disk.Space{GroupID: 1, Kind: 's'}, []byte("name"), []byte("value"))
	require.NoError(t, batch.Commit())
	require.NoError(t, db.Close())
	require.NoError(t, os.Mkdir(filepath.Join(directory, logDirectory), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, logDirectory, "0000000001.log"), nil, 0o600))
	if owner.FormatVersion == singleIdentityVersion {
		require.NoError(t, owner.saveCopy(vfs.Default, directory))
	} else {
		require.NoError(t, owner.save(vfs.Default, directory))
	}
	return directory
}

func TestForeignDatabaseOrLogIsRefused(t *testing.T) {
	t.Parallel()
	own := identity{FormatVersion: directoryFormatVersion, DiskID: 11, StoreID: 1, ClusterID: 0xa}
	foreign := identity{FormatVersion: directoryFormatVersion, DiskID: 13, StoreID: 1, ClusterID: 0xb}
	downgrade := func(i identity) identity {
		i.FormatVersion = singleIdentityVersion
		return i
	}
	for name, test := range map[string]struct {
		own, foreign identity
		expected     string
	}{
		"new directory":                    {identity{}, foreign, "written by store 1 of cluster b, whose store.json is missing"},
		"new directory, version 1 content": {identity{}, downgrade(foreign), "written by an unknown store, whose store.json is missing"},
		"used directory":                   {own, foreign, "written by store 1 of cluster b, but"},
		"version 1 content":                {own, downgrade(foreign), "written by an unknown store, but"},
		"version 1 directory":              {downgrade(own), foreign, "written by store 1 of cluster b, but"},
	} {
		for _, subdirectory := range []string{databaseDirectory, logDirectory} {
			t.Run(name+"/"+subdirectory, func(t *testing.T) {
				var config Config
				parseFlags(t, config.RegisterFlags, "--meta", clustertest.ReserveAddress(t), "--cache-size=4MiB")
				if test.own != (identity{}) {
					config.DataDirectory = createUsedDirectory(t, test.own)
				}
				target := filepath.Join(config.DataDirectory, subdirectory)
				require.NoError(t, os.RemoveAll(target))
				require.NoError(t, os.Rename(filepath.Join(createUsedDirectory(t, test.foreign), subdirectory), target))
				// The second start finds whatever the first has written.
				for range 2 {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					require.ErrorContains(t, Run(ctx, config), test.expected)
					cancel()
				}
			})
		}
	}
}

func TestVersion1DirectoryGetsIdentityCopies(t *testing.T) {
	expected := identity{FormatVersion: singleIdentityVersion, DiskID: 11, StoreID: 1, ClusterID: 0xa}
	directory := createUsedDirectory(t, expected)
	expected.FormatVersion = directoryFormatVersion
	// An earlier attempt was interrupted after its first copy.
	require.NoError(t, expected.saveCopy(vfs.Default, filepath.Join(directory, databaseDirectory)))
	loaded, err := loadIdentity(vfs.Default, directory, true)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
	for _, name := range []string{".", databaseDirectory, logDirectory} {
		saved, err := readIdentity(vfs.Default, filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, saved)
	}
}

func TestIdentityIsStableAndVersioned(t *testing.T) {
	directory := t.TempDir()
	created, err := loadIdentity(vfs.Default, directory, false)
	require.NoError(t, err)
	loaded, err := loadIdentity(vfs.Default, directory, false)
	require.NoError(t, err)
	require.Equal(t, created, loaded)

	loaded.FormatVersion++
	require.NoError(t, loaded.save(vfs.Default, directory))
	_, err = loadIdentity(vfs.Default, directory, false)
	require.ErrorContains(t, err, "format version 3")
}
