package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/bytepool"
	"ordex.invalid/ordex.git/internal/base/rawsocket"
)

// drainChunkBytes is the unit in which a blocked write reports progress.
const drainChunkBytes = 256 << 10

// socket is the net.Conn below TLS. It blocks during the handshake and in streams. After
// isNonBlocking is set, Read fails with EAGAIN, a temporary error that crypto/tls resumes from, and Write
// only collects bytes for writeAvailable.
type socket struct {
	*net.TCPConn
	raw           syscall.RawConn
	isNonBlocking bool

	// These fields belong to the reader.
	descriptor                 uintptr
	isDrained, hasArrivalTimes bool
	arrivedAt                  time.Time

	// outputMutex guards output, because crypto/tls may write an alert while it reads.
	outputMutex sync.Mutex
	output      *bytepool.Buffer

	// The remaining fields belong to the flushing goroutine. writeOnce is bound once, so that a
	// write allocates no closure.
	unsent     []byte
	writeError error
	writeOnce  func(descriptor uintptr) bool
}

func newSocket(connection *net.TCPConn) (*socket, error) {
	raw, err := connection.SyscallConn()
	s := &socket{TCPConn: connection, raw: raw}
	s.writeOnce = func(descriptor uintptr) bool {
		var count int
		count, s.writeError = rawsocket.Write(descriptor, s.unsent)
		s.unsent = s.unsent[count:]
		return true
	}
	return s, err
}

func (s *socket) Read(data []byte) (count int, err error) {
	if !s.isNonBlocking {
		return s.TCPConn.Read(data)
	}
	if s.isDrained {
		return 0, syscall.EAGAIN
	}
	if s.hasArrivalTimes {
		count, s.arrivedAt, err = rawsocket.ReadWithArrivalTime(s.descriptor, data)
	} else {
		count, err = rawsocket.Read(s.descriptor, data)
	}
	// A short read has emptied the kernel's buffer, which saves the call that would return EAGAIN.
	s.isDrained = count < len(data)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// GetArrivalTime returns when the current burst reached the kernel, or the present if that is unknown,
// as it is at the first call. Only a MessageHandler may call it.
func (c *Conn) GetArrivalTime() time.Time {
	s := c.link.socket
	if !s.hasArrivalTimes {
		s.hasArrivalTimes = true
		_ = rawsocket.EnableArrivalTimes(s.descriptor) // After a failure, arrivedAt stays zero.
	}
	if s.arrivedAt.IsZero() {
		return time.Now()
	}
	return s.arrivedAt
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isNonBlocking {
		return s.TCPConn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output = s.output.Grow(len(data))
	s.output.Data = append(s.output.Data, data...)
	return len(data), nil
}

// takeOutput returns what Write has collected.
func (s *socket) takeOutput() *bytepool.Buffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

// writeAvailable writes what the kernel accepts without blocking, and returns the rest.
func (s *socket) writeAvailable(data []byte) ([]byte, error) {
	s.unsent = data
	err := s.raw.Write(s.writeOnce)
	if err == nil && !errors.Is(s.writeError, syscall.EAGAIN) {
		err = s.writeError
	}
	data, s.unsent = s.unsent, nil
	return data, err
}

// writeBlocking writes all of data. It fails if a chunk takes longer than timeout.
func (s *socket) writeBlocking(data []byte, timeout time.Duration, reportProgress func()) error {
	for len(data) > 0 {
		if err := s.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		count, err := s.TCPConn.Write(data[:min(len(data), drainChunkBytes)])
		if err != nil {
			return err
		}
		data = data[count:]
		reportProgress()
	}
	return s.SetWriteDeadline(time.Time{})
}
