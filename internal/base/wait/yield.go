package wait

import (
	"errors"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// yieldPipe makes the network poller wake the goroutine that holds its mutex.
var yieldPipe struct {
	sync.Mutex
	reader, writer *os.File
}

// YieldToNetwork runs the goroutines whose sockets are ready. runtime.Gosched does not poll the network,
// and the shortest time.Sleep leaves an only core idle for a millisecond.
func YieldToNetwork() {
	// Without the pipe, the runtime still polls every 10 ms.
	_ = passThroughPoller()
	runtime.Gosched()
}

func passThroughPoller() (err error) {
	yieldPipe.Lock()
	defer yieldPipe.Unlock()
	if yieldPipe.reader == nil {
		yieldPipe.reader, yieldPipe.writer, err = os.Pipe()
		if err != nil {
			return err
		}
	}
	connection, err := yieldPipe.reader.SyscallConn()
	if err != nil {
		return err
	}
	var message [1]byte
	return connection.Read(func(descriptor uintptr) (isDone bool) {
		if _, err := unix.Read(int(descriptor), message[:]); !errors.Is(err, unix.EAGAIN) {
			return true
		}
		_, err := yieldPipe.writer.Write(message[:])
		return err != nil
	})
}
