package copyformat

import (
	"errors"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const readSize = 64 << 10

// MaxRowBytes bounds the input of one row, which can be several times as long as its encoding.
const MaxRowBytes = 32 << 20

// RowCopyCount is the ratio of a reader's memory to its buffer. A row also exists without its escapes, and as values.
const RowCopyCount = 3

// input buffers a source so that a whole row is contiguous.
type input struct {
	source      io.Reader
	maxRowBytes int
	buffer      []byte
	// reserveMemory, unless nil, precedes each growth of buffer.
	reserveMemory func(totalBytes int) error
	reservedBytes int
	// unread is the end of buffer that has not been consumed. The current row starts it.
	unread []byte
	// readBytes counts the bytes that source has returned.
	readBytes int64
	// err is the error of source, or io.EOF, once it has returned one.
	err error
}

// require reports whether unread has length bytes, after reading more if needed. It moves unread,
// which invalidates earlier rows. The error is nil at the end of the source.
func (in *input) require(length int) (bool, error) {
	if length <= len(in.unread) {
		return true, nil
	}
	return in.fill(length)
}

func (in *input) fill(length int) (bool, error) {
	// A row's terminator and one byte of lookahead do not count.
	const slack = 3
	if err := in.checkRowLength(length - slack); err != nil {
		return false, err
	}
	for len(in.unread) < length && in.err == nil {
		if cap(in.unread)-len(in.unread) < readSize/4 {
			if err := in.reserveCapacity(); err != nil {
				return false, err
			}
		}
		var count int
		count, in.err = in.source.Read(in.unread[len(in.unread):cap(in.unread)])
		in.unread = in.unread[:len(in.unread)+count]
		in.readBytes += int64(count)
	}
	if len(in.unread) >= length || errors.Is(in.err, io.EOF) {
		return len(in.unread) >= length, nil
	}
	return false, in.err
}

// reserveCapacity moves unread to the start of a buffer that has readSize free bytes.
func (in *input) reserveCapacity() error {
	if neededBytes := len(in.unread) + readSize; neededBytes > cap(in.buffer) && in.reserveMemory != nil {
		if err := in.reserveMemory(RowCopyCount * neededBytes); err != nil {
			return err
		}
		in.reservedBytes = RowCopyCount * neededBytes
	}
	in.buffer = slices.Grow(append(in.buffer[:0], in.unread...), readSize)
	in.unread = in.buffer
	return nil
}

func (in *input) checkRowLength(length int) error {
	if length > in.maxRowBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "COPY row exceeds the limit of %d bytes", in.maxRowBytes).
			WithHint("In CSV, a quote that is never closed makes the rest of the file one row.")
	}
	return nil
}

// consume returns the next length bytes, which require has made available.
func (in *input) consume(length int) []byte {
	data := in.unread[:length:length]
	in.unread = in.unread[length:]
	return data
}

// checkEnd returns io.EOF if the source is exhausted after an end marker.
func (in *input) checkEnd() error {
	hasMore, err := in.require(1)
	if hasMore {
		return newFormatError("received data after the end-of-copy marker")
	}
	if err != nil {
		return err
	}
	return io.EOF
}

func newFormatError(message string) *sqlerror.Error {
	return sqlerror.New(pgerrcode.BadCopyFileFormat, message)
}
