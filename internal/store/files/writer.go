package files

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/device"
)

const writeBufferBytes = 512 << 10

// Writer writes a file that has no name yet. Its errors, a full disk included, affect nothing else.
type Writer struct {
	directory *Directory
	path      string
	// file is nil once it is closed.
	file vfs.File
	// buffer is aligned, as is the size of every segment file.
	buffer *device.Buffer
}

// CountWritesIn reports later writes and removals to space. It must precede any other use of the directory.
func (d *Directory) CountWritesIn(space *diskspace.Monitor) {
	d.fileSystem = space.WrapFS(d.fileSystem)
}

// Create starts a file. The caller must call Abort, also after Commit.
func (d *Directory) Create() (*Writer, error) {
	path := d.fileSystem.PathJoin(d.path, fmt.Sprint(lastFileID.Add(1), temporarySuffix))
	file, err := d.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create a segment file: %w", err)
	}
	// A wrapped file system may copy the bytes to unaligned memory.
	if d.testFS == nil && d.fileSystem.Unwrap() == nil {
		device.BypassCache(file.Fd())
	}
	buffer := device.AcquireBuffer(writeBufferBytes)
	buffer.Data = buffer.Data[:0]
	return &Writer{directory: d, path: path, file: file, buffer: buffer}, nil
}

// Write appends data to the file.
func (w *Writer) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		count := min(len(data)-writtenBytes, writeBufferBytes-len(w.buffer.Data))
		w.buffer.Data = append(w.buffer.Data, data[writtenBytes:][:count]...)
		writtenBytes += count
		if len(w.buffer.Data) == writeBufferBytes {
			err = w.flush()
		}
	}
	return writtenBytes, err
}

func (w *Writer) flush() error {
	_, err := w.file.Write(w.buffer.Data)
	w.buffer.Data = w.buffer.Data[:0]
	return err
}

func (w *Writer) close() error {
	err := w.file.Close()
	w.buffer.Release()
	w.file, w.buffer = nil, nil
	return err
}

// Commit durably gives the file its name, which is the checksum of what was written, and returns a reference to it.
func (w *Writer) Commit(checksum segment.Checksum) (*File, error) {
	err := errors.Join(w.flush(), w.file.Sync(), w.close())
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
	d.addMarker(file)
	return file, nil
}

// Abort removes the file, unless Commit has named it. Open removes what it cannot.
func (w *Writer) Abort() {
	if w.file != nil {
		_ = w.close()
	}
	_ = w.directory.fileSystem.Remove(w.path)
}
