package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"ordex.invalid/ordex.git/internal/base/filesync"
)

// directory is the Location at a path.
type directory string

func (d directory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directory) Open(_ context.Context, name string) (io.ReadSeekCloser, int64, error) {
	return openLocalFile(d.getPath(name))
}

func (d directory) OpenToRead(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	return d.Open(ctx, name)
}

func openLocalFile(path string) (io.ReadSeekCloser, int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (d directory) Write(_ context.Context, name string, content []byte) error {
	parent := filepath.Dir(d.getPath(name))
	if err := filesync.CreateDirectory(parent); err != nil {
		return err
	}
	if err := renameio.WriteFile(d.getPath(name), content, 0o600, renameio.WithTempDir(parent)); err != nil {
		return err
	}
	return d.Sync(name)
}

func (d directory) Create(_ context.Context, name string, content []byte) error {
	parent := filepath.Dir(d.getPath(name))
	if err := filesync.CreateDirectory(parent); err != nil {
		return err
	}
	file, err := os.CreateTemp(parent, ".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// The caller may rely on an existing file, whose creator can have failed before its sync.
	err = os.Link(file.Name(), d.getPath(name))
	return cmp.Or(d.Sync(name), err)
}

func (d directory) RemoveAll(_ context.Context, name string) error {
	return os.RemoveAll(d.getPath(name))
}

// Sync covers every directory up to d, since their creator may have failed or may still be running.
func (d directory) Sync(name string) error {
	for name != "." {
		name = filepath.Dir(name)
		if err := filesync.SyncDirectory(vfs.Default, d.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

func (d directory) List(_ context.Context, name string) (names []string, err error) {
	entries, err := os.ReadDir(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}
