package segment

import (
	"cmp"
	"io"
	"slices"
)

const defaultReadSize = 256 << 10

// PageSource provides the pages of one file.
type PageSource interface {
	// GetPage returns a page that has passed Index.VerifyPage and is valid until the next call. The
	// caller may go on to the pages up to last, in either direction.
	GetPage(number, last int) ([]byte, error)
}

// fileSource is a PageSource with blocking reads, whose size doubles while they are sequential.
type fileSource struct {
	file     io.ReaderAt
	index    *Index
	readSize int
	// buffer has the pages [first, limit).
	buffer       []byte
	first, limit int
}

func (s *fileSource) GetPage(number, last int) ([]byte, error) {
	if number < s.first || number >= s.limit {
		if err := s.readPages(number, last); err != nil {
			return nil, err
		}
	}
	data := s.buffer[s.index.PageOffset(number)-s.index.PageOffset(s.first):][:s.index.PageSize(number)]
	return data, s.index.VerifyPage(number, data)
}

func (s *fileSource) readPages(number, last int) error {
	maxSize := 0
	if number == s.limit || number == s.first-1 {
		maxSize = min(2*len(s.buffer), s.readSize)
	}
	farthest, size := number, s.index.PageSize(number)
	for step := cmp.Compare(last, number); farthest != last && size+s.index.PageSize(farthest+step) <= maxSize; {
		farthest += step
		size += s.index.PageSize(farthest)
	}
	s.first, s.limit = min(number, farthest), max(number, farthest)+1
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	return readFull(s.file, s.buffer, s.index.PageOffset(s.first))
}
