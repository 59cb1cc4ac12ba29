//go:build !linux

package device

import "errors"

// OpenFile opens a synced file.
func OpenFile(path string) (*File, error) { return openBuffered(path) }

func openKernelQueue(func([]*Read)) (kernelQueue, error) { return nil, errors.ErrUnsupported }

// BypassCache does nothing on this system.
func BypassCache(uintptr) {}
