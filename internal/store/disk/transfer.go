package disk

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// streamVersion is the first byte of a group's stream. Length-prefixed keys and values follow.
	streamVersion     = 1
	streamBufferBytes = 256 << 10
	maxFieldBytes     = 64 << 20
	ingestFileBytes   = 64 << 20
	lastLevel         = 6
)

// Snapshot is an immutable view of all spaces of one group. It is an iterator, because a Pebble
// snapshot would not survive the replacement or deletion of the group.
type Snapshot struct {
	db       *DB
	iterator *pebble.Iterator
}

// OpenSnapshot captures a group.
func (db *DB) OpenSnapshot(groupID uint32) (*Snapshot, error) {
	span := getGroupSpan(groupID)
	iterator, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	return &Snapshot{db: db, iterator: iterator}, err
}

// Write streams the view in the format that ReceiveGroup reads.
func (s *Snapshot) Write(writer io.Writer) error {
	iterator := s.iterator
	buffer := append(make([]byte, 0, 2*streamBufferBytes), streamVersion)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return s.db.checkRead(err)
		}
		buffer = append(binary.AppendUvarint(buffer, uint64(len(iterator.Key()))), iterator.Key()...)
		buffer = append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
		if len(buffer) >= streamBufferBytes {
			if _, err := writer.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	if err := iterator.Error(); err != nil {
		return s.db.checkRead(err)
	}
	_, err := writer.Write(buffer)
	return err
}

// Close releases the view.
func (s *Snapshot) Close() error { return s.iterator.Close() }

// DeleteGroup atomically and durably removes all spaces of a group.
func (db *DB) DeleteGroup(groupID uint32) error {
	return db.check(db.pebble.Excise(context.Background(), getGroupSpan(groupID)))
}

// Replacement is the new content of a group, in files that are not yet part of the database.
type Replacement struct {
	db        *DB
	groupID   uint32
	paths     []string
	writer    *sstable.Writer
	fileBytes int
}

// ReceiveGroup writes the stream of a Snapshot to files. The caller must discard the result.
func (db *DB) ReceiveGroup(groupID uint32, stream io.Reader) (*Replacement, error) {
	replacement := &Replacement{db: db, groupID: groupID}
	if err := errors.Join(replacement.receive(stream), replacement.finishFile()); err != nil {
		replacement.Discard()
		return nil, fmt.Errorf("receive snapshot of group %d: %w", groupID, err)
	}
	return replacement, nil
}

func (r *Replacement) receive(stream io.Reader) error {
	reader := bufio.NewReaderSize(stream, streamBufferBytes)
	if version, err := reader.ReadByte(); err != nil {
		return err
	} else if version != streamVersion {
		return fmt.Errorf("stream has format version %d, expected %d", version, streamVersion)
	}
	groupPrefix := binary.BigEndian.AppendUint32(nil, r.groupID)
	var key, value []byte
	for {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		var err error
		key, err = readField(reader, key)
		if err != nil {
			return err
		}
		value, err = readField(reader, value)
		if err != nil {
			return err
		}
		if !isValidKey(key) || !bytes.HasPrefix(key, groupPrefix) {
			return fmt.Errorf("stream has invalid key %x", key)
		}
		if isChunkKey(key) {
			// The sender has learned of the upgrade first, and later deletions must cover this chunk.
			r.db.EnableChunks()
		}
		if err := r.add(key, value); err != nil {
			return err
		}
	}
}

func readField(reader *bufio.Reader, buffer []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if length > maxFieldBytes {
		return nil, fmt.Errorf("stream has a field of %d bytes, above the limit of %d", length, maxFieldBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(reader, buffer)
	return buffer, err
}

func (r *Replacement) add(key, value []byte) error {
	if r.writer == nil {
		path := filepath.Join(r.db.ingestDirectory, fmt.Sprintf("%d-%d.sst", r.groupID, r.db.ingestFileCount.Add(1)))
		file, err := r.db.options.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		r.paths = append(r.paths, path)
		options := r.db.options.MakeWriterOptions(lastLevel, r.db.pebble.TableFormat())
		options.DisableValueBlocks = true
		r.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	if err := r.writer.Set(key, value); err != nil {
		return err
	}
	r.fileBytes += len(key) + len(value)
	if r.fileBytes >= ingestFileBytes {
		return r.finishFile()
	}
	return nil
}

func (r *Replacement) finishFile() error {
	writer := r.writer
	r.writer, r.fileBytes = nil, 0
	if writer == nil {
		return nil
	}
	return writer.Close()
}

// Install atomically and durably replaces all spaces of the group.
func (r *Replacement) Install() error {
	// An ingestion reads the tables that it replaces. A crash after the deletion leaves the group empty.
	if len(r.paths) == 0 || r.db.ListDamage()[r.groupID] != nil {
		if err := r.db.DeleteGroup(r.groupID); err != nil || len(r.paths) == 0 {
			return err
		}
	}
	_, err := r.db.pebble.IngestAndExcise(context.Background(), r.paths, nil, nil, getGroupSpan(r.groupID))
	return r.db.check(err)
}

// Discard removes the files that Install has not taken. Open removes those that it cannot.
func (r *Replacement) Discard() {
	for _, path := range r.paths {
		_ = r.db.options.FS.Remove(path)
	}
}
