package meta

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPreservedDirectoryKeepsItsFirstCopyUntilItIsRestoredOrDiscarded(t *testing.T) {
	for expected, finish := range map[string]func(*preservedDirectory) error{"latest": (*preservedDirectory).beginRestore, "old": (*preservedDirectory).discard} {
		directory := t.TempDir()
		paths := []string{filepath.Join(directory, "checkpoint"), filepath.Join(directory, logDirectoryName, "1.log")}
		require.NoError(t, os.Mkdir(filepath.Dir(paths[1]), 0o700))
		reopen := func() *preservedDirectory {
			preserved, err := openPreservedDirectory(vfs.Default, directory)
			require.NoError(t, err)
			return preserved
		}
		for index, content := range []string{"latest", "old"} {
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			}
			require.NoError(t, reopen().create(uint64(60+index), 3, func(copyPath string) error {
				return vfs.Copy(vfs.Default, paths[0], filepath.Join(copyPath, "checkpoint"))
			}))
		}
		require.Equal(t, &preservedCopy{path: filepath.Join(directory, "preserved-60-3"), timestamp: 60, epoch: 3}, reopen().current.Load())

		require.NoError(t, finish(reopen()))
		require.Nil(t, reopen().current.Load())
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected, string(content))
		}
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, len(paths))
	}
}
