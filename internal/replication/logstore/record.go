package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// A record is a kind byte and a group ID, followed by varint fields:
//
//	recordGroup:  promisedEpoch
//	recordAppend: previousTerm previousIndex entryCount entry...
//	recordRemove: nothing
//	recordMetadata: length data (since version 2)
//	entry:        term type dataLength data checksum:u32
//
// recordAppend discards the entries after previousIndex, or all entries if the
// log does not hold that position. An entry has its own checksum because it is
// read back without its frame.
const (
	recordGroup byte = iota + 0xa1
	recordAppend
	recordRemove
	recordMetadata
)

const entryChecksumBytes = 4

var errUnknownRecord = errors.New("unknown record kind")

func isRecordKind(kind byte) bool { return kind >= recordGroup && kind <= recordMetadata }

func (s *Store) bufferRecord(kind byte, groupID uint32, fields ...uint64) {
	s.frame = varint.Append(varint.Append(append(s.frame, kind), uint64(groupID)), fields...)
}

// bufferEntry encodes entry into the open frame and returns where it will be on disk.
func (s *Store) bufferEntry(entry *raftpb.Entry) location {
	start := len(s.frame)
	s.frame = varint.AppendBytes(varint.Append(s.frame, entry.GetTerm(), uint64(entry.GetType())), entry.GetData())
	s.frame = binary.LittleEndian.AppendUint32(s.frame, crc32.Checksum(s.frame[start:], checksumTable))
	active := s.getActiveSegment()
	return location{segment: active.number, offset: active.length + uint32(start), size: uint32(len(s.frame) - start)}
}

// NewEntry allocates an entry and its scalar fields together.
func NewEntry(term, index uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	holder := &struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}{term: term, index: index, entryType: entryType}
	entry := &holder.entry
	entry.Term = &holder.term
	entry.Index = &holder.index
	entry.Type = &holder.entryType
	entry.Data = data
	return entry
}

// decodeEntry returns nil if encoded is damaged.
func decodeEntry(encoded []byte, index uint64) *raftpb.Entry {
	body, checksum := encoded[:len(encoded)-entryChecksumBytes], encoded[len(encoded)-entryChecksumBytes:]
	if crc32.Checksum(body, checksumTable) != binary.LittleEndian.Uint32(checksum) {
		return nil
	}
	reader := varint.NewReader(body)
	return NewEntry(reader.ReadUint64(), index, raftpb.EntryType(reader.ReadUint32()), reader.ReadBytes())
}

// replayRecords applies the records of one frame, which end at offset end of segmentNumber.
func (s *Store) replayRecords(records []byte, segmentNumber, end uint32) error {
	reader := varint.NewReader(records)
	for reader.Len() > 0 {
		kind := reader.ReadFixed8()
		groupID := reader.ReadUint32()
		switch kind {
		case recordGroup:
			s.getOrAddLog(groupID).promisedEpoch = reader.ReadUint32()
		case recordMetadata:
			s.getOrAddLog(groupID).metadata = bytes.Clone(reader.ReadBytes())
		case recordRemove:
			delete(s.logs, groupID)
		case recordAppend:
			log := s.getOrAddLog(groupID)
			log.truncateAfter(reader.ReadUint64(), reader.ReadUint64())
			for count := reader.ReadUint64(); count > 0 && reader.Err() == nil; count-- {
				before := uint32(reader.Len())
				term := reader.ReadUint64()
				entryType := raftpb.EntryType(reader.ReadUint32())
				if IsMarked(reader.ReadBytes()) {
					log.markedIndexes = append(log.markedIndexes, log.getLastIndex()+1)
				}
				reader.ReadFixed(entryChecksumBytes)
				log.addLocation(term, entryType, location{segment: segmentNumber, offset: end - before, size: before - uint32(reader.Len())})
			}
		default:
			return errUnknownRecord
		}
	}
	return reader.Err()
}
