package device

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd in Go's poller. Go's own timers round every delay of an idle process up to a millisecond.
type kernelTimer struct {
	file       *os.File
	descriptor uintptr
	poller     syscall.RawConn
}

func openKernelTimer() (*kernelTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	t := &kernelTimer{file: os.NewFile(uintptr(descriptor), "aio timer"), descriptor: uintptr(descriptor)}
	t.poller, err = t.file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	return t, nil
}

// expireAfter replaces any earlier delay. It cannot fail while the file is open.
func (t *kernelTimer) expireAfter(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
