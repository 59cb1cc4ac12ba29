package pgwire

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/base/rawsocket"
)

// expiredDeadline makes blocked and later socket calls return at once.
var expiredDeadline = time.Unix(1, 0)

// socket is the net.Conn below TLS. It differs from its TCPConn in two ways.
//
// Its system calls bypass the scheduler, which saves thread wake-ups (journal/decisions/client-socket.md).
//
// A write can be interrupted without damaging the stream, which TLS requires: the bytes that an expired
// deadline leaves unsent precede the next write.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// The descriptor of reader stays open until release, since only release closes it.
	reader rawsocket.Reader
	// tryReadFunc is tryRead, bound once so that Read does not allocate. The next three fields are its argument and results.
	tryReadFunc   func(uintptr) bool
	readBuffer    []byte
	readByteCount int
	readError     error
	unsent        []byte
	// isNonblocking makes a write leave in unsent what the kernel does not take at once.
	isNonblocking bool
}

func (s *socket) open() (err error) {
	s.raw, err = s.SyscallConn()
	if err != nil {
		return err
	}
	s.tryReadFunc = s.tryRead
	return s.raw.Control(func(descriptor uintptr) { s.reader.Descriptor = descriptor })
}

// release closes the socket. Only the connection's goroutine may call it.
func (s *socket) release() { s.Close() }

// shutDown makes blocked and later reads and writes fail. Any goroutine may call it.
func (s *socket) shutDown() { _, _ = s.CloseRead(), s.CloseWrite() }

// Read returns the bytes that have arrived even after the deadline, so an expired deadline makes it a poll.
func (s *socket) Read(data []byte) (int, error) {
	s.readBuffer = data
	err := s.raw.Read(s.tryReadFunc)
	if errors.Is(err, os.ErrDeadlineExceeded) && s.tryRead(s.reader.Descriptor) {
		err = nil
	}
	s.readBuffer = nil
	if err != nil {
		return 0, err
	}
	return s.readByteCount, s.readError
}

// tryRead reads into readBuffer, and returns false if that would block.
func (s *socket) tryRead(uintptr) bool {
	s.reader.MarkReadable()
	s.readByteCount, s.readError = s.reader.Read(s.readBuffer)
	return !errors.Is(s.readError, syscall.EAGAIN)
}

func (s *socket) Write(data []byte) (int, error) {
	remaining, isOwned := data, len(s.unsent) > 0
	if isOwned {
		remaining = append(s.unsent, data...)
	}
	s.unsent = nil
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
