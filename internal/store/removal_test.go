package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/store/disk"
)

func TestRemovedStoreKeepsOnlyItsIdentity(t *testing.T) {
	for _, linkedName := range []string{"", logDirectory, databaseDirectory, runDirectory} {
		root, s := t.TempDir(), &server{}
		s.config.DataDirectory = filepath.Join(root, "store")
		for _, name := range []string{identityFile, savedKeysFile, "log/1", "runs/1/2", "data/segments/1.seg"} {
			path := filepath.Join(s.config.DataDirectory, name)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, []byte("row"), 0o600))
		}
		if path, volume := filepath.Join(s.config.DataDirectory, linkedName), filepath.Join(root, "volume"); linkedName != "" {
			require.NoError(t, os.Rename(path, volume))
			require.NoError(t, os.Symlink(volume, path))
		}
		var err error
		s.db, err = disk.Open(disk.Config{Directory: filepath.Join(s.config.DataDirectory, databaseDirectory), CacheBytes: 1 << 20})
		require.NoError(t, err)
		require.EqualError(t, s.closeDatabase(errRemoved), errRemoved.Error())
		var remaining []string
		require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				remaining = append(remaining, path)
			}
			return err
		}))
		require.Equal(t, []string{filepath.Join(s.config.DataDirectory, identityFile)}, remaining, "with a link at %q", linkedName)
	}
}
