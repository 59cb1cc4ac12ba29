package bulk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// A run file is a sequence of frames. A frame has a CRC-32C of its other bytes, the length of its block,
// the block's sequence number and entry count (4 bytes each), the upload ID (8 bytes), and the block.
const frameHeaderBytes = 24

const readBufferBytes = 256 << 10

var crcTable = crc32.MakeTable(crc32.Castagnoli)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

type frame struct {
	uploadID             uint64
	sequence, entryCount uint32
	block                []byte
}

func (f frame) appendTo(buffer []byte) []byte {
	start := len(buffer)
	for _, field := range [...]uint32{0, uint32(len(f.block)), f.sequence, f.entryCount} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	buffer = append(binary.LittleEndian.AppendUint64(buffer, f.uploadID), f.block...)
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+crc32.Size:], crcTable))
	return buffer
}

// readFrames visits the frames up to the first that is incomplete or damaged. Entry counts reveal that loss.
func readFrames(source io.Reader, visit func(frame) error) error {
	input := bufio.NewReaderSize(source, readBufferBytes)
	var data []byte
	for {
		header, err := input.Peek(frameHeaderBytes)
		if err == nil {
			length := frameHeaderBytes + int(min(binary.LittleEndian.Uint32(header[4:]), transport.MaxPayloadBytes))
			data = slices.Grow(data[:0], length)[:length]
			_, err = io.ReadFull(input, data)
		}
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if err != nil || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[crc32.Size:], crcTable) {
			return nil
		}
		err = visit(frame{
			sequence: binary.LittleEndian.Uint32(data[8:]), entryCount: binary.LittleEndian.Uint32(data[12:]),
			uploadID: binary.LittleEndian.Uint64(data[16:]), block: data[frameHeaderBytes:],
		})
		if err != nil {
			return err
		}
	}
}

// runFile holds the blocks of one partition. It is never synced.
type runFile struct {
	sync.Mutex
	path string
	// keepsOpen is false for the files beyond the job's share of file descriptors.
	keepsOpen bool
	file      *os.File
	sizeBytes int64
	// uploads is nil until the file has been read, after a restart too.
	uploads map[uint64]uploadProgress
}

type uploadProgress struct {
	lastSequence uint32
	entryCount   uint64
}

// use calls action while the file is locked and open.
func (r *runFile) use(action func() error) error {
	r.Lock()
	defer r.Unlock()
	if !r.keepsOpen {
		defer r.close()
	}
	if err := r.open(); err != nil {
		r.uploads = nil
		return err
	}
	return action()
}

func (r *runFile) open() (err error) {
	if r.file == nil {
		if err := os.MkdirAll(filepath.Dir(r.path), 0o700); err != nil {
			return err
		}
		r.file, err = os.OpenFile(r.path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil || r.uploads != nil {
		return err
	}
	r.uploads, r.sizeBytes = map[uint64]uploadProgress{}, 0
	err = readFrames(io.NewSectionReader(r.file, 0, math.MaxInt64), func(stored frame) error {
		r.recordFrame(stored)
		return nil
	})
	if err != nil {
		return err
	}
	return r.file.Truncate(r.sizeBytes)
}

func (r *runFile) close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}

func (r *runFile) recordFrame(added frame) {
	r.uploads[added.uploadID] = uploadProgress{added.sequence, r.uploads[added.uploadID].entryCount + uint64(added.entryCount)}
	r.sizeBytes += int64(frameHeaderBytes + len(added.block))
}

// appendBlock adds a block unless the file has it. It encodes the frame in buffer.
func (r *runFile) appendBlock(uploadID uint64, block *bulkpb.Block, buffer *[]byte) error {
	return r.use(func() error {
		if block.Sequence <= r.uploads[uploadID].lastSequence {
			return nil
		}
		added := frame{uploadID, block.Sequence, block.EntryCount, block.Data}
		*buffer = added.appendTo((*buffer)[:0])
		if _, err := r.file.WriteAt(*buffer, r.sizeBytes); err != nil {
			return err
		}
		r.recordFrame(added)
		return nil
	})
}

// visitFrames reads the file.
func (r *runFile) visitFrames(visit func(frame) error) error {
	return r.use(func() error { return readFrames(io.NewSectionReader(r.file, 0, r.sizeBytes), visit) })
}

// remove deletes the file, which then counts as empty.
func (r *runFile) remove() error {
	r.Lock()
	defer r.Unlock()
	r.close()
	r.uploads = nil
	return os.RemoveAll(r.path)
}
