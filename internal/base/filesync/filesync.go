// Package filesync makes changes to a file system durable.
package filesync

import (
	"errors"
	"io"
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

// ReplaceFile gives the file at path the contents data, atomically and durably. temporaryPath is in the same directory.
func ReplaceFile(fileSystem vfs.FS, path, temporaryPath string, data []byte) error {
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// ReadFile is os.ReadFile in fileSystem.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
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
