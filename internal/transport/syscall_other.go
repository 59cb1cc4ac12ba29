//go:build !linux

package transport

import "syscall"

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), data)
	return max(count, 0), err
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	count, err := syscall.Write(int(descriptor), data)
	return max(count, 0), err
}
