package rawsocket

import (
	"io"
	"syscall"
	"time"
)

// Reader reads a non-blocking socket for an owner that stays inside one syscall.RawConn.Read, and therefore
// sees every readiness notification. A short read has emptied the kernel's buffer, so until the next
// notification Reader saves the system call that would return EAGAIN.
type Reader struct {
	Descriptor uintptr

	isDrained, hasArrivalTimes bool
	arrivedAt                  time.Time
}

// MarkReadable makes the next Read ask the kernel.
func (r *Reader) MarkReadable() { r.isDrained = false }

// Read implements io.Reader. It fails with EAGAIN where that would block.
func (r *Reader) Read(data []byte) (count int, err error) {
	if r.isDrained {
		return 0, syscall.EAGAIN
	}
	if r.hasArrivalTimes {
		count, r.arrivedAt, err = readWithArrivalTime(r.Descriptor, data)
	} else {
		count, err = read(r.Descriptor, data)
	}
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	r.isDrained = err == nil && count < len(data)
	return count, err
}

// GetArrivalTime returns when the last bytes read reached the kernel, or the present if that is unknown,
// as it is at the first call.
func (r *Reader) GetArrivalTime() time.Time {
	if !r.hasArrivalTimes {
		r.hasArrivalTimes = true
		_ = enableArrivalTimes(r.Descriptor) // After a failure, arrivedAt stays zero.
	}
	if r.arrivedAt.IsZero() {
		return time.Now()
	}
	return r.arrivedAt
}
