package rawsocket

import (
	"syscall"
	"time"
	"unsafe"
)

// enableArrivalTimes makes the kernel record when each packet of a socket arrives.
func enableArrivalTimes(descriptor uintptr) error {
	return syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1)
}

// readWithArrivalTime is read that also returns when the last byte arrived, or the zero time if the
// kernel did not record that.
func readWithArrivalTime(descriptor uintptr, data []byte) (count int, arrivedAt time.Time, err error) {
	var control struct {
		header    syscall.Cmsghdr
		timestamp syscall.Timespec
	}
	vector := syscall.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	message := syscall.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	for {
		message.SetControllen(int(unsafe.Sizeof(control)))
		count, _, errno := syscall.RawSyscall(syscall.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0)
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return 0, time.Time{}, errno
		case control.header.Type == syscall.SCM_TIMESTAMPNS:
			return int(count), time.Unix(control.timestamp.Unix()), nil
		default:
			return int(count), time.Time{}, nil
		}
	}
}
