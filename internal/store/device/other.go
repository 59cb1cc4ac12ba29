//go:build !linux

package device

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewLogFileSystem returns vfs.Default.
func NewLogFileSystem() vfs.FS { return vfs.Default }

// GetDescriptorLimit assumes no limit on this system.
func GetDescriptorLimit() int { return math.MaxInt32 }

// OpenFile opens a synced file.
func OpenFile(path string) (*File, error) { return openBuffered(path) }

func openKernelQueue(func([]*Read)) (kernelQueue, error) { return nil, errors.ErrUnsupported }

func hasSpareContexts() bool { return false }

// BypassCache does nothing on this system.
func BypassCache(uintptr) {}
