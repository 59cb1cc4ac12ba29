package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment file is a header followed by frames, one per sync:
//
//	header: magic[8] version:u32 number:u32 previousLength:u32 checksum:u32
//	frame:  length:u32 checksum:u32 records[length]
//
// A frame's checksum is seeded with the segment number and the frame's offset,
// so neither stale bytes nor a frame inside an entry's data pass as a frame.
const (
	segmentMagic       = "ORDEXLOG"
	formatVersion      = 2
	segmentHeaderBytes = 24
	frameHeaderBytes   = 8
	segmentNameFormat  = "%010d.log"
	// A frame of up to maxSmallFrameBytes writes zeroFillBytes of zeros ahead, if it reaches the end of the previous ones.
	maxSmallFrameBytes, zeroFillBytes = 32 << 10, 256 << 10
)

// ErrCorrupt is wrapped by errors that report damaged log data.
var ErrCorrupt = errors.New("the replication log is corrupt")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	number  uint32
	version uint32
	path    string
	file    vfs.File
	// length is the offset after the last frame.
	length uint32
	// lastFrameOffset is the offset of the last frame that was replayed, or 0.
	lastFrameOffset uint32
	// fileSize is at least length. The rest of the file is zeros.
	fileSize uint32
	// The blocks below filledLength have been written.
	filledLength uint32
}

func encodeSegmentHeader(number, previousLength uint32) []byte {
	header := []byte(segmentMagic)
	for _, field := range []uint32{formatVersion, number, previousLength} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, checksumTable))
}

// checkHeader verifies the header in content, and returns the length that the
// previous segment must have.
func (s *segment) checkHeader(content []byte) (previousLength uint32, err error) {
	const checksumOffset = segmentHeaderBytes - 4
	if len(content) < segmentHeaderBytes || string(content[:len(segmentMagic)]) != segmentMagic {
		return 0, s.reportCorruption(0, "no segment header")
	}
	s.version = binary.LittleEndian.Uint32(content[8:])
	if s.version < 1 || s.version > formatVersion {
		return 0, fmt.Errorf("log segment %s has format version %d, but this binary supports versions 1 to %d", s.path, s.version, formatVersion)
	}
	if crc32.Checksum(content[:checksumOffset], checksumTable) != binary.LittleEndian.Uint32(content[checksumOffset:]) ||
		binary.LittleEndian.Uint32(content[12:]) != s.number {
		return 0, s.reportCorruption(0, "invalid segment header")
	}
	return binary.LittleEndian.Uint32(content[16:]), nil
}

func (s *segment) reportCorruption(offset uint32, cause string) error {
	return fmt.Errorf("%w: %s at offset %d of %s; keep this data directory, and start the node on a new one to copy the data from the other replicas",
		ErrCorrupt, cause, offset, s.path)
}

func (s *segment) computeFrameChecksum(offset uint32, records []byte) uint32 {
	return crc32.Update(s.number*0x9e3779b1+offset, checksumTable, records)
}

// getFrame returns the records of the frame at offset, or nil if there is no valid one.
func (s *segment) getFrame(content []byte, offset uint32) []byte {
	rest := content[offset:]
	if len(rest) <= frameHeaderBytes {
		return nil
	}
	length := binary.LittleEndian.Uint32(rest)
	if length == 0 || uint64(length) > uint64(len(rest)-frameHeaderBytes) {
		return nil
	}
	records := rest[frameHeaderBytes : frameHeaderBytes+length]
	if !isRecordKind(records[0]) || s.computeFrameChecksum(offset, records) != binary.LittleEndian.Uint32(rest[4:]) {
		return nil
	}
	return records
}

// checkTail distinguishes a torn last write from damage. A frame is written only
// after the one before it is durable, so no valid frame can follow a torn one.
func (s *segment) checkTail(content []byte) error {
	end := len(bytes.TrimRight(content, "\x00"))
	for offset := s.length + 1; int(offset) < end; offset++ {
		if s.getFrame(content, offset) != nil {
			return s.reportCorruption(s.length, "frame checksum mismatch")
		}
	}
	return nil
}

// rewriteLastFrame makes the last frame durable. It may have been read from the page cache, and a failed
// fsync leaves its pages marked as clean, so another fsync alone would not write them.
func (s *segment) rewriteLastFrame(content []byte) error {
	if s.lastFrameOffset == 0 {
		return nil
	}
	if _, err := s.file.WriteAt(content[s.lastFrameOffset:s.length], int64(s.lastFrameOffset)); err != nil {
		return fmt.Errorf("write log segment %s: %w", s.path, err)
	}
	return s.file.SyncData()
}

func (s *segment) readContent() ([]byte, error) {
	info, err := s.file.Stat()
	if err != nil {
		return nil, err
	}
	s.fileSize = uint32(info.Size())
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(io.NewSectionReader(s.file, 0, info.Size()), content); err != nil {
		return nil, fmt.Errorf("read log segment %s: %w", s.path, err)
	}
	return content, nil
}

// growFile allocates space ahead, so that most syncs have no file size to write.
func (s *segment) growFile(size uint32) error {
	_ = s.file.Preallocate(int64(s.length), int64(size-s.length)) // Not every file system can.
	_, err := s.file.WriteAt([]byte{0}, int64(size-1))
	s.fileSize = size
	return err
}

// writeFrame completes the header at the start of frame, and appends it.
func (s *segment) writeFrame(frame []byte, growthBytes uint32) error {
	records := frame[frameHeaderBytes:]
	binary.LittleEndian.PutUint32(frame, uint32(len(records)))
	binary.LittleEndian.PutUint32(frame[4:], s.computeFrameChecksum(s.length, records))
	if end := s.length + uint32(len(frame)); end > s.fileSize {
		if err := s.growFile(end + growthBytes); err != nil {
			return fmt.Errorf("extend log segment %s: %w", s.path, err)
		}
	}
	if _, err := s.file.WriteAt(frame, int64(s.length)); err != nil {
		return fmt.Errorf("write log segment %s: %w", s.path, err)
	}
	s.length += uint32(len(frame))
	if s.length > s.filledLength && len(frame) <= maxSmallFrameBytes {
		return s.fillWithZeros()
	}
	return nil
}

var zeros [zeroFillBytes]byte

// fillWithZeros spares the next syncs a write of the file's metadata, which records the first write of each allocated block.
func (s *segment) fillWithZeros() error {
	s.filledLength = min(s.length+zeroFillBytes, s.fileSize)
	if _, err := s.file.WriteAt(zeros[:s.filledLength-s.length], int64(s.length)); err != nil {
		return fmt.Errorf("write log segment %s: %w", s.path, err)
	}
	return nil
}
