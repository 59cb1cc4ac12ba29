// Package filesynctest shows which directory entries would survive a power loss.
package filesynctest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RecordDirectorySyncs returns a map that gets, by path, the names in each directory at its last sync. It replaces
// vfs.Default until the test ends, so the test must not be parallel.
func RecordDirectorySyncs(t *testing.T) map[string][]string {
	recorder := recordingFS{vfs.Default, map[string][]string{}}
	vfs.Default = recorder
	t.Cleanup(func() { vfs.Default = recorder.FS })
	return recorder.syncedNames
}

type recordingFS struct {
	vfs.FS
	syncedNames map[string][]string
}

func (f recordingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	return recordingDirectory{directory, f, path}, err
}

type recordingDirectory struct {
	vfs.File
	fileSystem recordingFS
	path       string
}

func (d recordingDirectory) Sync() (err error) {
	if d.fileSystem.syncedNames[d.path], err = d.fileSystem.List(d.path); err != nil {
		return err
	}
	return d.File.Sync()
}
