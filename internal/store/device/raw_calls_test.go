package device

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A raw system call that blocks holds its processor, and stops the whole process at the next garbage collection.
func TestOnlyNonBlockingSystemCallsAreRaw(t *testing.T) {
	expected := []string{
		// The sockets are non-blocking.
		"base/rawsocket/arrival_linux.go syscall.SYS_RECVMSG", "base/rawsocket/syscall_linux.go trap",
		// Every read of the submission has RWF_NOWAIT.
		"store/device/aio_linux.go ",
		// It waits for no event.
		"store/device/context_linux.go unix.SYS_IO_GETEVENTS",
		// It only queues an fdatasync for a kernel worker.
		"store/device/log_linux.go unix.SYS_IO_SUBMIT",
		"store/device/timer_linux.go unix.SYS_TIMERFD_SETTIME",
	}
	var actual []string
	sources, rawCall := os.DirFS("../.."), regexp.MustCompile(`\.RawSyscall\w*\(?([\w.]*)`)
	require.NoError(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(sources, path)
		for _, match := range rawCall.FindAllSubmatch(source, -1) {
			actual = append(actual, path+" "+string(match[1]))
		}
		return err
	}))
	require.Equal(t, expected, actual)
}
