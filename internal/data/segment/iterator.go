package segment

import (
	"cmp"
	"io"
)

const (
	// firstDecodeCount is the number of rows that are decoded after a seek. It doubles with each further step.
	firstDecodeCount = 4
	maxDecodeCount   = 256
)

// IteratorOptions configures an Iterator.
type IteratorOptions struct {
	// The iterator returns the keys of [Start, End). An empty End means no upper bound. It retains both.
	Start, End []byte
	// ReadSize limits read-ahead, and so the buffer, unless one page is larger. The default is 256 KiB.
	ReadSize int
	// Source, if not nil, replaces the reads of the file.
	Source PageSource
	// SkippedFields need not be decoded.
	SkippedFields FieldMask
}

// Iterator reads a file in either direction with blocking reads. A seek reads one page, and the size of
// each sequential read doubles. The zero value is ready for Reset.
type Iterator struct {
	file    fileSource
	index   *Index
	options IteratorOptions
	// The bounds overlap the pages [firstPage, pageLimit).
	firstPage, pageLimit int
	err                  error

	// page is page number pageNumber, or that is -1. Its rows [firstRow, rowLimit) are within the bounds.
	page               Page
	pageNumber         int
	firstRow, rowLimit int
	blockScan          blockScan

	// rows has the rows of page from firstDecodedRow on.
	rows            Rows
	firstDecodedRow int
	decodeCount     int
	row             int
	isValid         bool

	// These are buffers of AppendExcerpt.
	previousKey, packedValue []byte
}

// NewIterator returns an unpositioned iterator over file, whose footer is index.
func NewIterator(file io.ReaderAt, index *Index, options IteratorOptions) *Iterator {
	it := &Iterator{}
	it.Reset(file, index, options)
	return it
}

// Reset is like NewIterator, but reuses the buffers of it.
func (it *Iterator) Reset(file io.ReaderAt, index *Index, options IteratorOptions) {
	it.file = fileSource{file: file, index: index, readSize: cmp.Or(options.ReadSize, defaultReadSize), buffer: it.file.buffer[:0]}
	it.index, it.options = index, options
	it.err = nil
	it.pageNumber = -1
	it.blockScan.excessCost, it.blockScan.pausedRowCount = 0, 0
	it.isValid = false
	it.firstPage, it.pageLimit = index.FindPages(options.Start, options.End)
}

// Valid reports whether the iterator is at an entry.
func (it *Iterator) Valid() bool { return it.isValid }

// Err returns the first failure. After one, every move returns false.
func (it *Iterator) Err() error { return it.err }

// Key returns the current key, which is valid until the next move.
func (it *Iterator) Key() []byte { return it.rows.Key(it.row - it.firstDecodedRow) }

// Value returns the current value, which is valid until the next move.
func (it *Iterator) Value() []byte { return it.rows.Value(it.row - it.firstDecodedRow) }

// First moves to the least key.
func (it *Iterator) First() bool { return it.SeekGE(it.options.Start) }

// Last moves to the greatest key.
func (it *Iterator) Last() bool {
	it.decodeCount = firstDecodeCount
	return it.loadPage(it.pageLimit-1, -1) && it.moveTo(it.rowLimit-1, -1)
}

// SeekGE moves to the least key that is at least key.
func (it *Iterator) SeekGE(key []byte) bool {
	it.decodeCount = firstDecodeCount
	first, _ := it.index.FindPages(key, nil)
	if !it.loadPage(max(first, it.firstPage), 1) {
		return false
	}
	row, _ := it.page.SeekKey(key)
	return it.checkPage() && it.moveTo(max(row, it.firstRow), 1)
}

// SeekLT moves to the greatest key that is less than key.
func (it *Iterator) SeekLT(key []byte) bool {
	it.decodeCount = firstDecodeCount
	if !it.loadPage(min(it.index.countPagesBefore(key), it.pageLimit)-1, -1) {
		return false
	}
	row, _ := it.page.SeekKey(key)
	return it.checkPage() && it.moveTo(min(row, it.rowLimit)-1, -1)
}

// Next moves to the next key. It returns false if the iterator is not at an entry.
func (it *Iterator) Next() bool { return it.isValid && it.moveTo(it.row+1, 1) }

// Prev moves to the previous key. It returns false if the iterator is not at an entry.
func (it *Iterator) Prev() bool { return it.isValid && it.moveTo(it.row-1, -1) }

// Get returns the value of key, which is valid until the next move. It reads at most one page, and
// leaves the iterator unpositioned.
func (it *Iterator) Get(key []byte) (value []byte, found bool, err error) {
	it.isValid = false
	if !it.index.MayContain(key) || !it.loadPage(it.index.FindPage(key), 0) {
		return nil, false, it.err
	}
	row, found := it.page.SeekKey(key)
	if !it.checkPage() || !found || row < it.firstRow || row >= it.rowLimit || !it.decodeRows(row, row+1) {
		return nil, false, it.err
	}
	return it.rows.Value(0), true, nil
}

// moveTo moves to a row of the current page, or on in direction (1 or -1) if row is past the page's end.
func (it *Iterator) moveTo(row, direction int) bool {
	for row < it.firstRow || row >= it.rowLimit {
		if !it.loadPage(it.pageNumber+direction, direction) {
			return false
		}
		row = it.firstRow
		if direction < 0 {
			row = it.rowLimit - 1
		}
	}
	it.row = row
	it.isValid = true
	if row < it.firstDecodedRow || row >= it.firstDecodedRow+it.rows.Len() {
		if direction > 0 {
			it.isValid = it.decodeRows(row, min(row+it.decodeCount, it.rowLimit))
		} else {
			it.isValid = it.decodeRows(max(row+1-it.decodeCount, it.firstRow), row+1)
		}
		it.decodeCount = min(2*it.decodeCount, maxDecodeCount)
	}
	return it.isValid
}

func (it *Iterator) decodeRows(first, limit int) bool {
	it.firstDecodedRow = first
	it.err = it.page.DecodeRows(&it.rows, first, limit, ^it.options.SkippedFields)
	return it.err == nil
}

func (it *Iterator) checkPage() bool {
	it.err = it.page.Err()
	return it.err == nil
}

// loadPage makes a page current and unpositions the iterator. direction is that of the scan, or 0 for one key.
func (it *Iterator) loadPage(number, direction int) bool {
	it.isValid = false
	if it.err != nil || number < it.firstPage || number >= it.pageLimit {
		return false
	}
	if number == it.pageNumber {
		return true
	}
	it.err = it.parsePage(number, direction)
	if it.err != nil {
		return false
	}
	it.pageNumber = number
	it.rows.Reset()
	it.blockScan.block.rowCount = 0
	it.firstRow, it.rowLimit = 0, it.page.RowCount()
	if number == it.firstPage && len(it.options.Start) > 0 {
		it.firstRow, _ = it.page.SeekKey(it.options.Start)
	}
	if number == it.pageLimit-1 && len(it.options.End) > 0 {
		it.rowLimit, _ = it.page.SeekKey(it.options.End)
	}
	return it.checkPage()
}

func (it *Iterator) parsePage(number, direction int) error {
	source := it.options.Source
	if source == nil {
		source = &it.file
	}
	last := number
	if direction > 0 {
		last = it.pageLimit - 1
	} else if direction < 0 {
		last = it.firstPage
	}
	data, err := source.GetPage(number, last)
	if err != nil {
		return err
	}
	return it.page.Load(it.index, data)
}
