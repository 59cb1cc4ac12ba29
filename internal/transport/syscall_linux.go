package transport

import (
	"syscall"
	"unsafe"
)

// The sockets are non-blocking, so these calls bypass the scheduler's system call bookkeeping. With
// it, a write that takes over 20 µs hands its processor to another thread, at the cost of two wake-ups.

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_RECVFROM, descriptor, data, 0)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_SENDTO, descriptor, data, syscall.MSG_NOSIGNAL)
}

func transferBytes(trap, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall6(trap, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(count), nil
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
