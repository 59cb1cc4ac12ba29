package device

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// Half of the descriptors, up to maxSpareDescriptorCount, are left for connections, the log and the delta.
	maxSpareDescriptorCount = 8 << 10
	// maxReopenedCount bounds the descriptors of all blocking reads of a reopenedFile.
	maxReopenedCount = 32
	openRetryDelay   = 10 * time.Millisecond
	openTimeout      = 10 * time.Second
)

var reopenedSlots = make(chan struct{}, maxReopenedCount)

var warnOfScarceDescriptors = sync.OnceFunc(func() {
	slog.Warn("the store is near its limit of open files, so further segment files are read more slowly; raise RLIMIT_NOFILE", "limit", GetDescriptorLimit())
})

// isDescriptorScarce reports whether a file that was just opened, and so has the lowest free descriptor, has a spare one.
func isDescriptorScarce(file *os.File) bool {
	limit := GetDescriptorLimit()
	isScarce := int(file.Fd()) >= limit-min(limit/2, maxSpareDescriptorCount)
	if isScarce {
		warnOfScarceDescriptors()
	}
	return isScarce
}

// openWhenPossible waits for a free descriptor, because a failure makes the file count as damaged.
func openWhenPossible(path string, flags int) (*os.File, error) {
	for deadline := time.Now().Add(openTimeout); ; time.Sleep(openRetryDelay) {
		file, err := os.OpenFile(path, flags, 0)
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || time.Now().After(deadline) {
			return file, err
		}
	}
}

// reopenedFile has a descriptor only during a read.
type reopenedFile struct {
	path  string
	flags int
}

func (f reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	reopenedSlots <- struct{}{}
	defer func() { <-reopenedSlots }()
	file, err := openWhenPossible(f.path, f.flags)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}
