package disk

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes replaces Pebble's system call per block by one per 64 KiB.
const tableBufferBytes = 64 << 10

// bufferedFile buffers a file that is written sequentially, and not read before it is closed.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func newBufferedFile(file vfs.File) *bufferedFile {
	return &bufferedFile{File: file, writer: bufio.NewWriterSize(file, tableBufferBytes)}
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f *bufferedFile) Sync() error                    { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error                   { return errors.Join(f.writer.Flush(), f.File.Close()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
