//go:build !linux

package rawsocket

import (
	"errors"
	"syscall"
	"time"
)

// read reads what has arrived, or fails with EAGAIN. It returns 0 and no error at the end of the stream.
func read(descriptor uintptr, data []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), data)
	return max(count, 0), err
}

// Write writes what the kernel accepts, or fails with EAGAIN.
func Write(descriptor uintptr, data []byte) (int, error) {
	count, err := syscall.Write(int(descriptor), data)
	return max(count, 0), err
}

// enableArrivalTimes fails, since only Linux records the arrival of TCP packets.
func enableArrivalTimes(uintptr) error { return errors.ErrUnsupported }

// readWithArrivalTime is read, and returns the zero time.
func readWithArrivalTime(descriptor uintptr, data []byte) (count int, arrivedAt time.Time, err error) {
	count, err = read(descriptor, data)
	return count, time.Time{}, err
}
