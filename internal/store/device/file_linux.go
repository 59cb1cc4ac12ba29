package device

import (
	"errors"
	"math"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const reservedDescriptorCount = 16 << 10

// growDescriptorTable pays once for a large table. Otherwise the open that doubles it blocks for tens of
// milliseconds. A failure costs only that.
var growDescriptorTable = sync.OnceFunc(func() {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, min(GetDescriptorLimit(), reservedDescriptorCount)-1); err == nil {
		unix.Close(descriptor)
	}
})

// GetDescriptorLimit returns the number of files that the process can have open.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}

// OpenFile opens a synced file, for direct reads if its file system has them.
func OpenFile(path string) (*File, error) {
	growDescriptorTable()
	const flags = os.O_RDONLY | unix.O_DIRECT
	file, err := openWhenPossible(path, flags)
	if errors.Is(err, unix.EINVAL) {
		return openBuffered(path)
	}
	if err != nil {
		return nil, err
	}
	descriptor := int(file.Fd())
	// Both calls only save resources: the pages that writing left in the kernel's cache, and an inode update per read.
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
	f := &File{reader: file, isDirect: true, descriptor: uint32(descriptor)}
	f.mode.Store(modeNoWait)
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(descriptor, &fileSystem) == nil && (fileSystem.Type == unix.OVERLAYFS_SUPER_MAGIC || fileSystem.Type == unix.TMPFS_MAGIC) {
		f.mode.Store(modeMayWait)
	}
	if isDescriptorScarce(file) {
		f.reader = reopenedFile{path, flags}
		return f, file.Close()
	}
	return f, nil
}

// openWithoutWaiting fails if the kernel would have to read a directory, and before Linux 5.12.
func (f reopenedFile) openWithoutWaiting() (descriptor int, err error) {
	const resolveCached = 0x20 // RESOLVE_CACHED
	return unix.Openat2(unix.AT_FDCWD, f.path, &unix.OpenHow{Flags: uint64(f.flags | unix.O_NOATIME | unix.O_CLOEXEC), Resolve: resolveCached})
}

// BypassCache makes the writes to a file direct, if its file system allows that. They must then be aligned.
func BypassCache(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT) }
