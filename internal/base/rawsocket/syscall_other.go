//go:build !linux

package rawsocket

import (
	"errors"
	"syscall"
	"time"
)

// Read reads what has arrived, or fails with EAGAIN. It returns 0 and no error at the end of the stream.
func Read(descriptor uintptr, data []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), data)
	return max(count, 0), err
}

// Write writes what the kernel accepts, or fails with EAGAIN.
func Write(descriptor uintptr, data []byte) (int, error) {
	count, err := syscall.Write(int(descriptor), data)
	return max(count, 0), err
}

// EnableArrivalTimes fails, since only Linux records the arrival of TCP packets.
func EnableArrivalTimes(uintptr) error { return errors.ErrUnsupported }

// ReadWithArrivalTime is Read, and returns the zero time.
func ReadWithArrivalTime(descriptor uintptr, data []byte) (count int, arrivedAt time.Time, err error) {
	count, err = Read(descriptor, data)
	return count, time.Time{}, err
}
