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
}

// NewSorter returns a sorter that uses buffer, and a file in directory. The caller must close it.
func NewSorter(buffer *Buffer, directory string) *Sorter {
	buffer.Clear()
	return &Sorter{buffer: buffer, directory: directory}
}

// Add copies an entry.
func (s *Sorter) Add(entry *Entry) error {
	s.buffer.Add(entry.Key, entry.Value, entry.Line)
	if s.buffer.IsFull() {
		return s.spill()
	}
	return nil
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
	s.buffer.Sort()
	run := &spilledRun{file: s.file}
	var writer BlockWriter
	remainingCount := s.buffer.Len()
	for entry := range s.buffer.All(0, remainingCount) {
		writer.Add(entry)
		remainingCount--
		if writer.IsFull() || remainingCount == 0 {
			block := writer.Finish()
			if _, err := s.file.Write(block); err != nil {
				return err
			}
			run.blocks = append(run.blocks, blockLocation{s.fileBytes, len(block), crc32.ChecksumIEEE(block)})
			s.fileBytes += int64(len(block))
		}
	}
	s.runs = append(s.runs, run)
	s.buffer.Clear()
	return nil
}

// Finish calls visit for every entry, in key order.
func (s *Sorter) Finish(visit func(Entry) error) error {
	if s.file != nil {
		return s.mergeRuns(visit)
	}
	s.buffer.Sort()
	for entry := range s.buffer.All(0, s.buffer.Len()) {
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) mergeRuns(visit func(Entry) error) error {
	if s.buffer.Len() > 0 {
		if err := s.spill(); err != nil {
			return err
		}
	}
	for _, run := range s.runs {
		if _, err := run.advance(); err != nil {
			return err
		}
	}
	for heap.Init(&s.runs); len(s.runs) > 0; {
		least := s.runs[0]
		if err := visit(least.reader.Entry); err != nil {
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
}

type spilledRun struct {
	file *os.File
	// blocks lists the blocks after the one in data.
	blocks []blockLocation
	data   []byte
	reader BlockReader
}

func (r *spilledRun) advance() (hasEntry bool, err error) {
	for !r.reader.Next() {
		if r.reader.Err() != nil || len(r.blocks) == 0 {
			return false, r.reader.Err()
		}
		next := r.blocks[0]
		r.blocks = r.blocks[1:]
		r.data = slices.Grow(r.data[:0], next.length)[:next.length]
		if _, err := r.file.ReadAt(r.data, next.offset); err != nil {
			return false, err
		}
		if crc32.ChecksumIEEE(r.data) != next.checksum {
			return false, errors.New("the temporary file of a sort is corrupt: checksum mismatch")
		}
		if err := r.reader.Reset(r.data); err != nil {
			return false, err
		}
	}
	return true, nil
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
