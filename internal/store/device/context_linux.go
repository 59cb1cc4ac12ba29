package device

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// aioContext is a Linux AIO context, with an eventfd through which its completions reach Go's poller.
type aioContext struct {
	context         uintptr
	eventFile       *os.File
	eventDescriptor uint32
	poller          syscall.RawConn
}

func openContext(depth uintptr) (c aioContext, err error) {
	if cpu.IsBigEndian {
		return c, errors.ErrUnsupported
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return c, fmt.Errorf("eventfd: %w", err)
	}
	c.eventFile, c.eventDescriptor = os.NewFile(uintptr(descriptor), "aio"), uint32(descriptor)
	c.poller, err = c.eventFile.SyscallConn()
	if err != nil {
		return c, errors.Join(err, c.eventFile.Close())
	}
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, depth, uintptr(unsafe.Pointer(&c.context)), 0)
	if errno != 0 {
		return c, errors.Join(fmt.Errorf("io_setup: %w", errno), c.eventFile.Close())
	}
	return c, nil
}

// hasSpareContexts reports whether the machine's processes use less than a quarter of fs.aio-max-nr. By default, the
// rest suffices for the first queue and the log of 300 stores.
func hasSpareContexts() bool {
	readCount := func(name string) int {
		// An unreadable setting counts as 0.
		text, _ := os.ReadFile("/proc/sys/fs/" + name)
		count, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		return count
	}
	return readCount("aio-nr") < readCount("aio-max-nr")/4
}

// takeEvents fills a prefix of events without waiting, and returns its length.
func (c *aioContext) takeEvents(events []completionEvent) int {
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.context, 0, uintptr(len(events)), uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&timeout)), 0)
	// With valid arguments the only error is EINTR, which stands for no events.
	if errno != 0 {
		return 0
	}
	return int(count)
}

// waitForEvent blocks its thread until it has taken one event.
func (c *aioContext) waitForEvent(event *completionEvent) {
	// With valid arguments the only error is EINTR.
	for count := uintptr(0); count != 1; {
		count, _, _ = unix.Syscall6(unix.SYS_IO_GETEVENTS, c.context, 1, 1, uintptr(unsafe.Pointer(event)), 0, 0)
	}
}
