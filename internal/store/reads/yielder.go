package reads

import (
	"errors"
	"os"
	"runtime"
	"syscall"
)

// yielder gives a goroutine a lower priority than all others. runtime.Gosched does not: the scheduler
// polls the network only when no goroutine is runnable, or every 10 ms. So the goroutine waits for a
// pipe that is already readable, and continues only after such a poll. It is not safe for concurrent use.
type yielder struct {
	reader, writer *os.File
	poller         syscall.RawConn
}

func newYielder() (*yielder, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	poller, err := reader.SyscallConn()
	return &yielder{reader: reader, writer: writer, poller: poller}, err
}

// yield returns after the goroutines that were runnable, or whose sockets were ready, have run.
func (y *yielder) yield() {
	var token [1]byte
	isWritten := false
	// An open pipe does not fail. If it did, the caller would only keep the core.
	_ = y.poller.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), token[:])
			return true
		}
		isWritten = true
		_, err := y.writer.Write(token[:])
		return err != nil
	})
	runtime.Gosched()
}

func (y *yielder) close() error { return errors.Join(y.reader.Close(), y.writer.Close()) }
