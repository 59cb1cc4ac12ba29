package files

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/data/segment"
)

// Writer writes a file that has no name yet. Its errors, a full disk included, affect nothing else.
type Writer struct {
	directory *Directory
	path      string
	// file is nil once it is closed.
	file vfs.File
}

// Create starts a file. The caller must call Abort, also after Commit.
func (d *Directory) Create() (*Writer, error) {
	path := d.fileSystem.PathJoin(d.path, fmt.Sprint(lastFileID.Add(1), temporarySuffix))
	file, err := d.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create a segment file: %w", err)
	}
	return &Writer{directory: d, path: path, file: file}, nil
}

// Write appends data to the file.
func (w *Writer) Write(data []byte) (int, error) { return w.file.Write(data) }

// Commit durably gives the file its name, which is the checksum of what was written, and returns a reference to it.
func (w *Writer) Commit(checksum segment.Checksum) (*File, error) {
	err := errors.Join(w.file.Sync(), w.file.Close())
	w.file = nil
	if err != nil {
		return nil, fmt.Errorf("write segment file %v: %w", checksum, err)
	}
	d := w.directory
	d.renameMutex.Lock()
	defer d.renameMutex.Unlock()
	if existing := d.Acquire(checksum); existing != nil {
		return existing, nil
	}
	if err := errors.Join(d.fileSystem.Rename(w.path, d.getPath(checksum)), d.handle.Sync()); err != nil {
		return nil, fmt.Errorf("name segment file %v: %w", checksum, err)
	}
	file := d.add(d.openFile(checksum))
	if err := file.Err(); err != nil {
		file.Release()
		return nil, err
	}
	return file, nil
}

// Abort removes the file, unless Commit has named it. Open removes what it cannot.
func (w *Writer) Abort() {
	if w.file != nil {
		_ = w.file.Close()
		w.file = nil
	}
	_ = w.directory.fileSystem.Remove(w.path)
}
