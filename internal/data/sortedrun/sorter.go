package sortedrun

import (
	"bytes"
	"container/heap"
	"errors"
	"hash/crc32"
	"os"
	"slices"
)

// Sorter sorts any number of entries. What exceeds its buffer goes to a temporary file as sorted runs.
type Sorter struct {
	buffer    *Buffer
	directory string
	file      *os.File
	fileBytes int64
	runs      runHeap

	compressor blockCompressor
	block      []byte
}

// NewSorter returns a sorter that uses buffer, and a file in directory. The caller must close it.
func NewSorter(buffer *Buffer, directory string) *Sorter {
	buffer.clear()
	return &Sorter{buffer: buffer, directory: directory}
}

// AddBlock copies the entries of a block, and returns their number.
func (s *Sorter) AddBlock(block []byte) (entryCount int, err error) {
	previousCount := len(s.buffer.items)
	err = s.buffer.addBlock(block)
	entryCount = len(s.buffer.items) - previousCount
	if err == nil && s.buffer.getSizeBytes() >= s.buffer.limitBytes {
		err = s.spill()
	}
	return entryCount, err
}

func (s *Sorter) spill() error {
	if s.file == nil {
		file, err := os.CreateTemp(s.directory, "sort-*.tmp")
		if err != nil {
			return err
		}
		s.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	run := &spilledRun{file: s.file}
	s.runs = append(s.runs, run)
	defer s.buffer.clear()
	var encoder entryEncoder
	var entries []byte
	endBlock := func() error {
		if len(entries) == 0 {
			return nil
		}
		s.block = s.compressor.appendBlock(s.block[:0], entries)
		entries, encoder = entries[:0], entryEncoder{}
		return s.writeBlock(run, s.block, nil)
	}
	err := s.buffer.visitSorted(func(entry *Entry) error {
		if len(entry.Value) >= maxBlockBytes {
			return errors.Join(endBlock(), s.writeBlock(run, entry.Value, &Entry{Key: bytes.Clone(entry.Key), Line: entry.Line}))
		}
		entries = slices.Grow(entries, getMaxEncodedBytes(entry.Key, entry.Value))
		entries = entries[:len(entries)+encoder.encodeEntry(entries[len(entries):cap(entries)], entry.Key, entry.Value, entry.Line)]
		if len(entries) >= maxBlockBytes {
			return endBlock()
		}
		return nil
	})
	return errors.Join(err, endBlock())
}

func (s *Sorter) writeBlock(run *spilledRun, block []byte, wideEntry *Entry) error {
	run.blocks = append(run.blocks, blockLocation{s.fileBytes, len(block), crc32.ChecksumIEEE(block), wideEntry})
	s.fileBytes += int64(len(block))
	_, err := s.file.Write(block)
	return err
}

// Finish calls visit for every entry, in key order.
func (s *Sorter) Finish(visit func(*Entry) error) error {
	if s.file != nil {
		return s.mergeRuns(visit)
	}
	return s.buffer.visitSorted(visit)
}

func (s *Sorter) mergeRuns(visit func(*Entry) error) error {
	if len(s.buffer.items) > 0 {
		if err := s.spill(); err != nil {
			return err
		}
	}
	for _, run := range s.runs {
		if _, err := run.advance(); err != nil {
			return err
		}
	}
	heap.Init(&s.runs)
	var previousKey []byte
	for isFirst := true; len(s.runs) > 0; isFirst = false {
		least := s.runs[0]
		least.reader.IsDuplicate = !isFirst && bytes.Equal(least.reader.Key, previousKey)
		previousKey = append(previousKey[:0], least.reader.Key...)
		if least.current.wideEntry != nil {
			if err := least.readCurrent(&s.block); err != nil {
				return err
			}
			least.reader.Value = s.block
		}
		if err := visit(&least.reader.Entry); err != nil {
			return err
		}
		hasEntry, err := least.advance()
		switch {
		case err != nil:
			return err
		case hasEntry:
			heap.Fix(&s.runs, 0)
		default:
			heap.Pop(&s.runs)
		}
	}
	return nil
}

// Close frees the temporary file.
func (s *Sorter) Close() {
	if s.file != nil {
		s.file.Close()
	}
}

type blockLocation struct {
	offset   int64
	length   int
	checksum uint32
	// wideEntry, unless nil, has the block as its value. It is read only in its turn, or a merge would hold one for each run.
	wideEntry *Entry
}

type spilledRun struct {
	file *os.File
	// blocks follow current.
	current blockLocation
	blocks  []blockLocation
	data    []byte
	reader  BlockReader
}

func (r *spilledRun) advance() (hasEntry bool, err error) {
	for !r.reader.Next() {
		if len(r.blocks) == 0 {
			return false, nil
		}
		r.current, r.blocks = r.blocks[0], r.blocks[1:]
		if r.current.wideEntry != nil {
			r.reader.Entry = *r.current.wideEntry
			return true, nil
		}
		if err := r.readCurrent(&r.data); err != nil {
			return false, err
		}
		if err := r.reader.Reset(r.data); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (r *spilledRun) readCurrent(buffer *[]byte) error {
	*buffer = slices.Grow((*buffer)[:0], r.current.length)[:r.current.length]
	if _, err := r.file.ReadAt(*buffer, r.current.offset); err != nil {
		return err
	}
	if crc32.ChecksumIEEE(*buffer) != r.current.checksum {
		return errors.New("the temporary file of a sort is corrupt: checksum mismatch")
	}
	return nil
}

type runHeap []*spilledRun

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return bytes.Compare(h[i].reader.Key, h[j].reader.Key) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any)      { *h = append(*h, run.(*spilledRun)) }
func (h *runHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
