package node

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// volatileFS keeps written bytes in the process until the file is synced, so that SIGKILL loses
// them as a power loss would. It is optimistic in two ways: directory changes take effect at once,
// and closing, reading or examining a file handle writes its bytes out.
type volatileFS struct {
	vfs.FS
	// blockDirectory is Config.SyncBlockDirectory.
	blockDirectory string
}

func (f volatileFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapVolatile(f.FS.Create(name, category))
}

func (f volatileFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapVolatile(f.FS.OpenReadWrite(name, category, options...))
}

func (f volatileFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapVolatile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f volatileFS) Unwrap() vfs.FS { return f.FS }

func (f volatileFS) wrapVolatile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: file, fileSystem: f}, nil
}

func (f volatileFS) waitUntilUnblocked() {
	const pollInterval = 10 * time.Millisecond
	for f.blockDirectory != "" {
		if _, err := os.Stat(filepath.Join(f.blockDirectory, strconv.Itoa(os.Getpid()))); err != nil {
			return
		}
		time.Sleep(pollInterval)
	}
}

type volatileFile struct {
	vfs.File
	fileSystem volatileFS
	mutex      sync.Mutex
	pending    []pendingWrite
}

type pendingWrite struct {
	offset int64 // or atFilePosition
	data   []byte
}

const atFilePosition = -1

func (f *volatileFile) Write(data []byte) (int, error) { return f.WriteAt(data, atFilePosition) }

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pending = append(f.pending, pendingWrite{offset: offset, data: append([]byte(nil), data...)})
	return len(data), nil
}

func (f *volatileFile) flush() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pending := f.pending
	f.pending = nil
	for _, write := range pending {
		var err error
		if write.offset == atFilePosition {
			_, err = f.File.Write(write.data)
		} else {
			_, err = f.File.WriteAt(write.data, write.offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *volatileFile) flushAndSync(syncFile func() error) error {
	f.fileSystem.waitUntilUnblocked()
	return errors.Join(f.flush(), syncFile())
}

func (f *volatileFile) Sync() error     { return f.flushAndSync(f.File.Sync) }
func (f *volatileFile) SyncData() error { return f.flushAndSync(f.File.SyncData) }
func (f *volatileFile) Close() error    { return errors.Join(f.flush(), f.File.Close()) }

// SyncTo promises nothing unless it reports a full sync.
func (f *volatileFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func (f *volatileFile) Read(buffer []byte) (int, error) {
	if err := f.flush(); err != nil {
		return 0, err
	}
	return f.File.Read(buffer)
}

func (f *volatileFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.flush(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *volatileFile) Stat() (vfs.FileInfo, error) {
	if err := f.flush(); err != nil {
		return nil, err
	}
	return f.File.Stat()
}
