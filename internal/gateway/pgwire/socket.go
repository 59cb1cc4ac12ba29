package pgwire

import (
	"errors"
	"iter"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/base/rawsocket"
)

// expiredDeadline makes blocked and later socket calls return at once.
var expiredDeadline = time.Unix(1, 0)

// socket is the net.Conn below TLS. It differs from its TCPConn in two ways.
//
// A request and its response cost one system call each. net.Conn reads until EAGAIN before it waits,
// because starting a read discards any readiness notification. Here a coroutine stays inside one
// RawConn.Read, so no notification is lost, and a socket that is known to be empty is waited on at once.
//
// A write can be interrupted without damaging the stream, which TLS requires: the bytes that an expired
// deadline leaves unsent precede the next write.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// The descriptor of reader stays open until release, since only release closes it.
	reader rawsocket.Reader
	// waitForInput blocks until the socket may be readable.
	waitForInput func() (error, bool)
	stopWaiting  func()
	// The end of the stream may have arrived with the bytes of the last read,
	// and then raises no further notification. After a full close a write does, so
	// hasWritten must hold before a read is skipped. detectHalfClose covers the other case.
	hasWritten bool
	// skippedReadAge is 0 unless Read is waiting without having read. It then counts from 1 the monitor's ticks.
	skippedReadAge atomic.Int32
	unsent         []byte
	// isNonblocking makes a write leave in unsent what the kernel does not take at once.
	isNonblocking bool
}

func (s *socket) open() (err error) {
	s.raw, err = s.SyscallConn()
	if err != nil {
		return err
	}
	s.waitForInput, s.stopWaiting = iter.Pull(func(yield func(error) bool) {
		isStopped := false
		for !isStopped {
			err := s.raw.Read(func(uintptr) bool {
				isStopped = !yield(nil)
				return isStopped
			})
			isStopped = isStopped || !yield(err)
		}
	})
	return s.raw.Control(func(descriptor uintptr) { s.reader.Descriptor = descriptor })
}

// release closes the socket. Only the connection's goroutine may call it.
func (s *socket) release() {
	if s.stopWaiting != nil {
		s.stopWaiting()
	}
	s.Close()
}

// shutDown makes blocked and later reads and writes fail. Any goroutine may call it.
func (s *socket) shutDown() { _, _ = s.CloseRead(), s.CloseWrite() }

func (s *socket) Read(data []byte) (int, error) {
	if s.hasWritten && s.reader.IsDrained() {
		s.skippedReadAge.Store(1)
		defer s.skippedReadAge.Store(0)
	} else {
		s.reader.MarkReadable()
	}
	s.hasWritten = false
	for {
		byteCount, err := s.reader.Read(data)
		if !errors.Is(err, syscall.EAGAIN) {
			return byteCount, err
		}
		if err, _ := s.waitForInput(); err != nil {
			return 0, err
		}
		s.reader.MarkReadable()
	}
}

// detectHalfClose wakes a Read that has waited for a whole tick although the stream had ended before it
// began. The monitor calls it at each tick, and it checks each Read once.
func (s *socket) detectHalfClose() {
	if !s.skippedReadAge.CompareAndSwap(1, 2) && s.skippedReadAge.CompareAndSwap(2, 0) && s.isPeerClosed() {
		_ = s.CloseRead() // It raises a notification, and fails only if a reset has raised one.
	}
}

func (s *socket) Write(data []byte) (int, error) {
	remaining, isOwned := data, len(s.unsent) > 0
	if isOwned {
		remaining = append(s.unsent, data...)
	}
	s.hasWritten, s.unsent = true, nil
	byteCount, err := rawsocket.Write(s.reader.Descriptor, remaining)
	remaining = remaining[byteCount:]
	if len(remaining) > 0 && (err == nil || errors.Is(err, syscall.EAGAIN)) {
		err = os.ErrDeadlineExceeded
		if !s.isNonblocking {
			byteCount, err = s.TCPConn.Write(remaining)
			remaining = remaining[byteCount:]
		}
	}
	switch {
	case err == nil:
	case !errors.Is(err, os.ErrDeadlineExceeded):
		return 0, err
	case isOwned:
		s.unsent = remaining
	default:
		s.unsent = append(s.unsent, remaining...)
	}
	return len(data), nil
}

// setDeadline and setReadDeadline fail only on a closed socket, which the next read or write reports.
func (s *socket) setDeadline(deadline time.Time)     { _ = s.SetDeadline(deadline) }
func (s *socket) setReadDeadline(deadline time.Time) { _ = s.SetReadDeadline(deadline) }

// isPeerClosed reports, without blocking or consuming input, whether the client has disconnected.
func (s *socket) isPeerClosed() bool {
	isClosed := false
	err := s.raw.Control(func(descriptor uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}, 0)
		isClosed = err == nil && readyCount > 0
	})
	return isClosed || err != nil
}
