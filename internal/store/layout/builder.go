package layout

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

const (
	// A file ends with its index if it has this fraction of the target size. Smaller indexes share files.
	indexFileShare = 16
	// SmallFileShare is the fraction of the target size below which a file is better joined with its predecessor.
	SmallFileShare = 4
)

// FileBuilder writes one segment file into a directory.
type FileBuilder struct {
	// Filter, unless it is nil, replaces each live entry that AddMerged reads.
	Filter func(Entry) Entry
	// WideRows admits the encoding and the verification of wide entries.
	WideRows  *widerows.Budget
	directory *files.Directory
	yield     func()
	// output and writer are nil before the first entry.
	output  *files.Writer
	writer  *segment.Writer
	lastKey []byte
	// digest covers the entries that were added.
	digest           uint64
	widestEntryBytes int
}

// NewFileBuilder returns a builder that calls yield between pages. The caller must call Abort, also after Commit.
func NewFileBuilder(directory *files.Directory, yield func()) *FileBuilder {
	return &FileBuilder{directory: directory, yield: yield}
}

func (b *FileBuilder) add(entry Entry) error {
	if b.output == nil {
		output, err := b.directory.Create()
		if err != nil {
			return err
		}
		b.output, b.writer = output, segment.NewWriter(output, segment.WriterOptions{Yield: b.yield})
	}
	b.lastKey = append(b.lastKey[:0], entry.Key...)
	b.digest = extendDigest(b.digest, entry.Key, entry.Value)
	b.widestEntryBytes = max(b.widestEntryBytes, entry.Size())
	reservation := b.WideRows.ReserveInBackground(entry.Size())
	defer reservation.Release()
	return b.writer.Add(entry.Key, entry.Value)
}

// AddMerged adds the entries of interval that are live at timestamp, until the file has about fileBytes,
// and returns the end of what it covered. pace gets the size of each entry, and stops it with an error.
func (b *FileBuilder) AddMerged(cursor *Cursor, interval Extent, timestamp uint64, fileBytes int64, pace func(int) error) (end []byte, err error) {
	end = interval.End
	cursor.Scan(interval.Start, interval.End, timestamp, false, func(entry Entry) bool {
		err = pace(entry.Size())
		if b.Filter != nil && entry.IsLive {
			entry = b.Filter(entry)
		}
		if err != nil || !entry.IsLive {
			return err == nil
		}
		if bound := b.findBound(cursor.list, entry.Key, fileBytes); bound != nil {
			end = bytes.Clone(bound)
			return false
		}
		err = b.add(entry)
		return err == nil
	})
	return end, errors.Join(err, cursor.Err())
}

// findBound returns a key in (lastKey, key] if the file should end before key. It avoids separating keys
// with the same first column, and leaving a small rest of the old file.
func (b *FileBuilder) findBound(list *List, key []byte, fileBytes int64) []byte {
	if b.writer == nil {
		return nil
	}
	size, bound := b.writer.EstimateSize(), key[:encoding.IndexIDLength]
	isNewIndex := !bytes.HasPrefix(b.lastKey, bound)
	if size < fileBytes/indexFileShare || size < fileBytes && !isNewIndex {
		return nil
	}
	extent := list.Find(key)
	if bytes.Compare(b.lastKey, extent.Start) < 0 {
		return extent.Start
	}
	if isNewIndex {
		return bound
	}
	if size/2 >= fileBytes {
		return b.shortenBound(key)
	}
	bound = key[:encoding.GetPrefixLength(key)]
	rest := extent.Clip(key, nil)
	if restBytes := rest.EstimateSettled().Size; bytes.Compare(bound, b.lastKey) <= 0 || extent.MayHoldKey(key) && restBytes < fileBytes/SmallFileShare {
		return nil
	}
	return b.shortenBound(bound)
}

// shortenBound returns the shortest prefix of bound above lastKey. A bound outlives its row, so it should not repeat a value.
func (b *FileBuilder) shortenBound(bound []byte) []byte {
	length := encoding.IndexIDLength
	for bytes.HasPrefix(b.lastKey, bound[:length]) {
		length++
	}
	return bound[:length]
}

// Commit returns a reference to the durable file, or nil if it has no entry.
func (b *FileBuilder) Commit() (*files.File, error) {
	if b.writer == nil {
		return nil, nil
	}
	summary, err := b.writer.Finish()
	if err != nil {
		return nil, err
	}
	file, err := b.output.Commit(summary.Checksum)
	if err != nil {
		return nil, err
	}
	if err := b.verify(file); err != nil {
		file.Release()
		return nil, err
	}
	return file, nil
}

// verify reads the file back. Its input is about to be deleted, and a fault of the encoder would affect all replicas alike.
func (b *FileBuilder) verify(file *files.File) error {
	const yieldInterval = 128
	reservation := b.WideRows.ReserveInBackground(b.widestEntryBytes)
	defer reservation.Release()
	entries := segment.NewIterator(file.Device, file.Index, segment.IteratorOptions{})
	var digest uint64
	for count, isValid := 0, entries.First(); isValid; count, isValid = count+1, entries.Next() {
		digest = extendDigest(digest, entries.Key(), entries.Value())
		if count%yieldInterval == 0 {
			b.yield()
		}
	}
	if digest != b.digest {
		return errors.Join(fmt.Errorf("segment file %v does not hold the entries that were written", file.Checksum), entries.Err())
	}
	return nil
}

func extendDigest(digest uint64, key, value []byte) uint64 {
	const oddMultiplier = 0x100000001b3
	return (digest*oddMultiplier+maphash.Bytes(hashSeed, key))*oddMultiplier + maphash.Bytes(hashSeed, value)
}

// Abort removes the file, unless it was committed.
func (b *FileBuilder) Abort() {
	if b.output != nil {
		b.output.Abort()
	}
}
