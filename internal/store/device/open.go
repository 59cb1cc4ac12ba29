package device

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenIn is OpenFile, unless a test supplies a fileSystem.
func OpenIn(fileSystem vfs.FS, path string) (*File, error) {
	if fileSystem == nil {
		return OpenFile(path)
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	return WrapFile(file), nil
}
