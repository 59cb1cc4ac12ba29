package device

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// opcodeSyncData is IOCB_CMD_FDSYNC.
const opcodeSyncData = 3

// systemFileSystem is vfs.Default before any fault injection replaces it.
var systemFileSystem = vfs.Default

// NewLogFileSystem returns vfs.Default, with syncs that the Go scheduler does not see as system calls.
//
// A blocking fdatasync holds its processor until the runtime's monitor thread has handed that to
// another thread. The monitor then polls at its highest rate (journal/decisions/write-cost.md).
// A write remains an ordinary system call, since even one into the kernel's cache can wait for the disk.
func NewLogFileSystem() vfs.FS {
	if vfs.Default != systemFileSystem {
		return vfs.Default
	}
	return logFileSystem{vfs.Default, sync.OnceValues(openSyncer)}
}

type logFileSystem struct {
	vfs.FS
	getSyncer func() (*syncer, error)
}

func (s logFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return logFile{file, s.getSyncer}, nil
}

type logFile struct {
	vfs.File
	getSyncer func() (*syncer, error)
}

// StartSyncData submits an fdatasync, or returns nil if the kernel refuses that. The caller polls it to its end before
// it starts another on the file system. notify runs on a goroutine of the file system, and may poll and start syncs.
func (f logFile) StartSyncData(notify func()) (poll func(mustWait bool) (isDone bool, err error)) {
	s, err := f.getSyncer()
	if err != nil {
		return nil
	}
	s.notify.Store(&notify)
	s.block = controlBlock{opcode: opcodeSyncData, descriptor: uint32(f.Fd()), flags: flagEventDescriptor, eventDescriptor: s.eventDescriptor}
	s.pointer = &s.block
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.pointer))); errno != 0 {
		// No sync has started, so none has consumed a write error. Linux before 4.18 always refuses.
		return nil
	}
	return s.pollSync
}

// syncer performs one fdatasync at a time through AIO. It lasts as long as the process.
type syncer struct {
	aioContext
	notify  atomic.Pointer[func()]
	block   controlBlock
	pointer *controlBlock
}

func openSyncer() (*syncer, error) {
	context, err := openContext(1)
	if err != nil {
		return nil, err
	}
	s := &syncer{aioContext: context}
	s.notify.Store(new(func() {}))
	go s.notifyOfCompletions()
	return s, nil
}

// notifyOfCompletions leaves the events to pollSync, which therefore never waits for this goroutine.
func (s *syncer) notifyOfCompletions() {
	// The only error is that of a closed file.
	_ = s.poller.Read(func(uintptr) bool {
		(*s.notify.Load())()
		return false
	})
}

func (s *syncer) pollSync(mustWait bool) (isDone bool, err error) {
	var events [1]completionEvent
	if mustWait {
		s.waitForEvent(&events[0])
	} else if s.takeEvents(events[:]) == 0 {
		return false, nil
	}
	if events[0].result != 0 {
		return true, os.NewSyscallError("fdatasync", unix.Errno(-events[0].result))
	}
	return true, nil
}
