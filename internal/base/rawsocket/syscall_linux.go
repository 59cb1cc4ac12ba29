package rawsocket

import (
	"syscall"
	"unsafe"
)

// read reads what has arrived, or fails with EAGAIN. It returns 0 and no error at the end of the stream.
func read(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_RECVFROM, descriptor, data, 0)
}

// Write writes what the kernel accepts, or fails with EAGAIN.
func Write(descriptor uintptr, data []byte) (int, error) {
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
