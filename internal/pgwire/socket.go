package pgwire

import (
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// expiredDeadline makes blocked and later socket calls return at once.
var expiredDeadline = time.Unix(1, 0)

// socket is a TCP connection whose writes can be interrupted without damaging the stream: the bytes
// that an expired deadline leaves unsent precede the next write. It lies below TLS, which cannot
// continue after a failed write.
type socket struct {
	*net.TCPConn
	unsent []byte
}

func (s *socket) Write(data []byte) (int, error) {
	remaining := data
	if len(s.unsent) > 0 {
		remaining = append(s.unsent, data...)
	}
	byteCount, err := s.TCPConn.Write(remaining)
	switch {
	case err == nil:
		s.unsent = nil
	case !errors.Is(err, os.ErrDeadlineExceeded):
		return 0, err
	case len(s.unsent) > 0:
		s.unsent = remaining[byteCount:]
	default:
		s.unsent = append(s.unsent, remaining[byteCount:]...)
	}
	return len(data), nil
}

// setDeadline and setReadDeadline fail only on a closed socket, which the next read or write reports.
func (s *socket) setDeadline(deadline time.Time)     { _ = s.SetDeadline(deadline) }
func (s *socket) setReadDeadline(deadline time.Time) { _ = s.SetReadDeadline(deadline) }

// isPeerClosed reports, without blocking or consuming input, whether the client has disconnected.
func (s *socket) isPeerClosed() bool {
	raw, err := s.SyscallConn()
	if err != nil {
		return true
	}
	isClosed := false
	err = raw.Control(func(descriptor uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}, 0)
		isClosed = err == nil && readyCount > 0
	})
	return isClosed || err != nil
}
