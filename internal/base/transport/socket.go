package transport

import (
	"errors"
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
	net.Conn
	// raw is nil on a Config.Network.
	raw           syscall.RawConn
	isNonBlocking bool

	// These fields belong to the reader.
	reader rawsocket.Reader
	// received is the input that Read has not yet returned, without raw.
	received []byte

	// outputMutex guards output, because crypto/tls may write an alert while it reads.
	outputMutex sync.Mutex
	output      *bytepool.Buffer

	// The remaining fields belong to the flushing goroutine. writeOnce is bound once, so that a
	// write allocates no closure.
	unsent     []byte
	writeError error
	writeOnce  func(descriptor uintptr) bool
}

func newSocket(connection net.Conn) (s *socket, err error) {
	s = &socket{Conn: connection}
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		s.raw, err = tcp.SyscallConn()
	}
	s.writeOnce = func(descriptor uintptr) bool {
		var count int
		count, s.writeError = rawsocket.Write(descriptor, s.unsent)
		s.unsent = s.unsent[count:]
		return true
	}
	return s, err
}

// watchInput calls readAvailable whenever input may have arrived, until an error.
func (s *socket) watchInput(readAvailable func() error) (err error) {
	if s.raw == nil {
		for buffer := make([]byte, readBufferBytes); err == nil; {
			count, readError := s.Conn.Read(buffer)
			s.received = buffer[:count]
			err = errors.Join(readAvailable(), readError)
		}
		return err
	}
	var readError error
	err = s.raw.Read(func(descriptor uintptr) bool {
		s.reader.Descriptor = descriptor
		s.reader.MarkReadable()
		readError = readAvailable()
		return readError != nil
	})
	return errors.Join(readError, err)
}

func (s *socket) Read(data []byte) (int, error) {
	switch {
	case !s.isNonBlocking:
		return s.Conn.Read(data)
	case s.raw != nil:
		return s.reader.Read(data)
	case len(s.received) == 0:
		return 0, syscall.EAGAIN
	}
	count := copy(data, s.received)
	s.received = s.received[count:]
	return count, nil
}

// GetArrivalTime returns when the current burst reached the kernel, or the present if that is unknown.
// Only a MessageHandler may call it.
func (c *Conn) GetArrivalTime() time.Time {
	if c.link.socket.raw == nil {
		return time.Now()
	}
	return c.link.socket.reader.GetArrivalTime()
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isNonBlocking {
		return s.Conn.Write(data)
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
	if s.raw == nil {
		_, err := s.Conn.Write(data)
		return nil, err
	}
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
		count, err := s.Conn.Write(data[:min(len(data), drainChunkBytes)])
		if err != nil {
			return err
		}
		data = data[count:]
		reportProgress()
	}
	return s.SetWriteDeadline(time.Time{})
}
