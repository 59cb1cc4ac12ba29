// Package filesync makes changes to a file system durable.
package filesync

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates path and its missing parents, for their owner only.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if err := SyncDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		// The next attempt would take an existing directory for a durable one.
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
