package device

import (
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// opcodeSyncData is IOCB_CMD_FDSYNC.
	opcodeSyncData = 3
	// maxRawWriteSize bounds a copy into the kernel's cache during which no other goroutine runs.
	maxRawWriteSize = 64 << 10
)

// systemFileSystem is vfs.Default before any fault injection replaces it.
var systemFileSystem = vfs.Default

// NewLogFileSystem returns vfs.Default, with appends and syncs that the Go scheduler does not see as system calls.
//
// A blocking fdatasync holds its processor until the runtime's monitor thread has handed that to
// another thread. The monitor then polls at its highest rate (journal/write-cost.md).
func NewLogFileSystem() vfs.FS {
	if vfs.Default != systemFileSystem {
		return vfs.Default
	}
	return logFileSystem{vfs.Default}
}

type logFileSystem struct{ vfs.FS }

func (s logFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return logFile{file}, nil
}

type logFile struct{ vfs.File }

func (f logFile) WriteAt(data []byte, offset int64) (int, error) {
	// A 32-bit system divides the offset between two arguments.
	if len(data) <= maxRawWriteSize && unsafe.Sizeof(uintptr(0)) == 8 {
		count, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(offset), 0, 0)
		if errno == 0 && int(count) == len(data) {
			return len(data), nil
		}
	}
	return f.File.WriteAt(data, offset)
}

func (f logFile) SyncData() error {
	s, err := getSyncer()
	if err != nil {
		return f.File.SyncData()
	}
	return s.syncData(f.File)
}

// syncer performs one fdatasync at a time through AIO. It lasts as long as the process.
type syncer struct {
	aioContext
	mutex   sync.Mutex
	block   controlBlock
	pointer *controlBlock
}

var getSyncer = sync.OnceValues(func() (*syncer, error) {
	context, err := openContext(1)
	return &syncer{aioContext: context}, err
})

func (s *syncer) syncData(file vfs.File) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.block = controlBlock{opcode: opcodeSyncData, descriptor: uint32(file.Fd()), flags: flagEventDescriptor, eventDescriptor: s.eventDescriptor}
	s.pointer = &s.block
	_, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.pointer)))
	if errno != 0 {
		// No sync has started, so none has consumed a write error. Linux before 4.18 always refuses.
		return file.SyncData()
	}
	var events [1]completionEvent
	err := s.poller.Read(func(uintptr) bool { return s.takeEvents(events[:]) > 0 })
	if err == nil && events[0].result != 0 {
		return os.NewSyscallError("fdatasync", unix.Errno(-events[0].result))
	}
	return err
}
