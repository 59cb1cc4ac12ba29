package diskspace

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// WrapFS returns a file system whose writes and removals count at once. A compaction or a merge can write
// more than the reserve of a small disk between two measurements.
func (m *Monitor) WrapFS(fs vfs.FS) vfs.FS { return countingFS{fs, m} }

type countingFS struct {
	vfs.FS
	monitor *Monitor
}

func (fs countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return countingFile{file, fs.monitor}, nil
}

func (fs countingFS) Remove(name string) error {
	var status unix.Stat_t
	freesSpace := unix.Stat(name, &status) == nil && status.Nlink == 1
	err := fs.FS.Remove(name)
	if err == nil && freesSpace {
		fs.monitor.ownBytes.Add(-status.Size)
	}
	return err
}

type countingFile struct {
	vfs.File
	monitor *Monitor
}

func (f countingFile) Write(data []byte) (int, error) {
	f.monitor.writtenBytes.Add(int64(len(data)))
	f.monitor.ownBytes.Add(int64(len(data)))
	return f.File.Write(data)
}
