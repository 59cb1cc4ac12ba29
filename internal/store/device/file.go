package device

import (
	"io"
	"os"
	"sync/atomic"
)

// maxBounceSize bounds the aligned buffer through which ReadAt copies.
const maxBounceSize = 256 << 10

// submitMode says how a Queue reads a file.
type submitMode = int32

const (
	// modeBlocking reads on a goroutine.
	modeBlocking submitMode = iota
	// modeNoWait submits reads that fail instead of blocking, so the scheduler need not know of the call.
	modeNoWait
	// modeMayWait is for file systems that read asynchronously, but do not promise to.
	modeMayWait
)

// File is an immutable file. It is safe for concurrent use.
type File struct {
	reader io.ReaderAt
	// isDirect is set if reader accepts only aligned reads.
	isDirect   bool
	descriptor uint32
	mode       atomic.Int32
}

// WrapFile returns a File that reads reader with blocking calls. Close closes reader if it is an io.Closer.
func WrapFile(reader io.ReaderAt) *File { return &File{reader: reader} }

// Close closes the file. Every batch that reads it must have been reported.
func (f *File) Close() error {
	if closer, ok := f.reader.(io.Closer); ok {
		return closer.Close()
	}
	return nil
}

// ReadAt is a blocking read of any alignment.
func (f *File) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if !f.isDirect || isAligned(buffer, offset) {
		return f.readCounted(buffer, offset)
	}
	for count < len(buffer) && err == nil {
		var partLength int
		partLength, err = f.readUnaligned(buffer[count:], offset+int64(count))
		count += partLength
	}
	if count == len(buffer) {
		return count, nil
	}
	return count, err
}

// readUnaligned fills a prefix of buffer.
func (f *File) readUnaligned(buffer []byte, offset int64) (int, error) {
	padding := int(offset % Alignment)
	bounce := AcquireBuffer(min((padding+len(buffer)+Alignment-1)/Alignment*Alignment, maxBounceSize))
	defer bounce.Release()
	count, err := f.readCounted(bounce.Data, offset-int64(padding))
	return copy(buffer, bounce.Data[padding:max(padding, count)]), err
}

func (f *File) readCounted(buffer []byte, offset int64) (int, error) {
	blockingReads.Inc()
	readBytes.Add(float64(len(buffer)))
	defer BeginRead().End()
	return f.reader.ReadAt(buffer, offset)
}

func openBuffered(path string) (*File, error) {
	file, err := openWhenPossible(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	if isDescriptorScarce(file) {
		return WrapFile(reopenedFile{path, os.O_RDONLY}), file.Close()
	}
	return WrapFile(file), nil
}
