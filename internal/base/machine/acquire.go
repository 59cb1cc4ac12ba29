package machine

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"
)

const (
	acquireTimeout       = 5 * time.Second
	acquireRetryInterval = 20 * time.Millisecond
)

// Acquire calls acquire, and retries for up to acquireTimeout while it fails because another process
// holds an address or a file lock. SIGKILL is asynchronous: the kernel releases both only after it
// has freed the process's memory, which can be later than the start of the process's replacement.
func Acquire(acquire func() error) error {
	deadline := time.Now().Add(acquireTimeout)
	err := acquire()
	if isHeld(err) {
		slog.Info("waiting for another process to release an address or a lock", "timeout", acquireTimeout, "error", err)
	}
	for isHeld(err) && time.Now().Before(deadline) {
		time.Sleep(acquireRetryInterval)
		err = acquire()
	}
	if isHeld(err) {
		return fmt.Errorf("in use by another process: %w", err)
	}
	return err
}

func isHeld(err error) bool {
	return errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EWOULDBLOCK)
}

// Listen binds a TCP address through Acquire.
func Listen(address string) (listener net.Listener, err error) {
	err = Acquire(func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}
