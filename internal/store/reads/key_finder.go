package reads

import (
	"errors"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

// ErrWouldBlock means that a read needs a device, and its caller may not wait.
var ErrWouldBlock = errors.New("the read would wait for a device")

// FindSettledKeys returns those of the ascending keys that the files of list have, in any order. It reads the pages
// that are not cached together, and waits for them.
func (s *Service) FindSettledKeys(list *layout.List, keys [][]byte) ([][]byte, error) {
	f := s.newKeyFinder(list, false, true)
	defer f.release()
	for _, key := range keys {
		if err := f.addKey(key); err != nil {
			return nil, err
		}
	}
	err := f.readPages()
	return f.found, err
}

// FindSettledKey reports whether the files of list have key and, with readsValue, returns a copy of its value.
func (s *Service) FindSettledKey(list *layout.List, key []byte, readsValue, mayBlock bool) (value []byte, exists bool, err error) {
	f := s.newKeyFinder(list, readsValue, mayBlock)
	defer f.release()
	err = f.addKey(key)
	if err == nil && len(f.waiting) > 0 && !mayBlock {
		err = ErrWouldBlock
	} else if err == nil {
		err = f.readPages()
	}
	if err != nil || len(f.found) == 0 || !readsValue {
		return nil, len(f.found) > 0, err
	}
	return f.found[0], true, nil
}

func (s *Service) newKeyFinder(list *layout.List, findsValues, mayBlock bool) *keyFinder {
	f := keyFinders.Get().(*keyFinder)
	f.service, f.list, f.findsValues, f.mayBlock = s, list, findsValues, mayBlock
	f.pageFile = nil
	f.waiting, f.found = nil, nil
	return f
}

func (f *keyFinder) release() {
	f.pages.clearPages()
	f.wideRow.Release()
	// A page can also decode to a wide value.
	hasWideValue := f.findsValues && len(f.found) > 0 && len(f.found[0]) >= widerows.MinBytes
	if cap(f.buffer) < widerows.MinBytes && !hasWideValue {
		keyFinders.Put(f)
	}
}

var keyFinders = sync.Pool{New: func() any { return &keyFinder{hasPages: make(chan struct{}, 1)} }}

type keyFinder struct {
	service     *Service
	list        *layout.List
	findsValues bool
	mayBlock    bool
	// wideRow is that of the last wide page.
	wideRow widerows.Reservation
	// waiting has the keys whose pages are in pages. found has the existing keys or, with findsValues, their values.
	waiting, found [][]byte
	pages          pageSet
	hasPages       chan struct{}

	// page decodes page pageNumber of pageFile, unless that is nil.
	page       segment.Page
	pageFile   *files.File
	pageNumber int
	buffer     []byte
}

func (f *keyFinder) addKey(key []byte) error {
	extent := f.list.Find(key)
	if !extent.MayHoldKey(key) {
		return nil
	}
	file := extent.File
	if err := file.Err(); err != nil {
		return err
	}
	number := file.Index.FindPage(key)
	if f.pageFile == file && f.pageNumber == number {
		return f.searchPage(file, number, nil, key)
	}
	if pageBytes := file.Index.PageSize(number); pageBytes >= widerows.MinBytes {
		if !f.mayBlock {
			return ErrWouldBlock
		}
		f.wideRow.Release()
		f.wideRow = f.service.config.WideRows.Reserve(pageBytes)
	}
	f.pageFile, f.buffer = nil, slices.Grow(f.buffer[:0], file.Index.PageSize(number))[:file.Index.PageSize(number)]
	if f.service.config.PageCache.Get(file.ID, file.Index.PageOffset(number), f.buffer) {
		return f.searchPage(file, number, f.buffer, key)
	}
	f.waiting = append(f.waiting, key)
	if f.pages.findRun(file, number) < 0 {
		f.pages.addRun(pageRun{file: file, first: number, limit: number + 1})
	}
	if f.pages.size < maxPageSetSize {
		return nil
	}
	return f.readPages()
}

// readPages settles the waiting keys.
func (f *keyFinder) readPages() error {
	if len(f.waiting) == 0 {
		return nil
	}
	f.pages.prepareReads()
	f.pages.batch.Owner = f
	f.service.devices.submitBatch(&f.pages.batch)
	<-f.hasPages
	f.pages.verifyPages(f.service.config.PageCache)
	for _, key := range f.waiting {
		file := f.list.Find(key).File
		number := file.Index.FindPage(key)
		index := f.pages.findRun(file, number)
		if err := f.pages.batch.Reads[index].Err; err != nil {
			return err
		}
		if err := f.searchPage(file, number, f.pages.runs[index].getPage(number), key); err != nil {
			return err
		}
	}
	f.pageFile, f.waiting = nil, nil
	f.pages.clearPages()
	return nil
}

// searchPage needs data unless it has just searched the same page.
func (f *keyFinder) searchPage(file *files.File, number int, data, key []byte) error {
	if f.pageFile != file || f.pageNumber != number {
		if err := f.page.Load(file.Index, data); err != nil {
			file.ReportDamage(err)
			return err
		}
		f.pageFile, f.pageNumber = file, number
	}
	if row, isFound := f.page.SeekKey(key); isFound && f.findsValues {
		f.found = append(f.found, f.page.AppendValue(nil, row, ^segment.FieldMask(0)))
	} else if isFound {
		f.found = append(f.found, key)
	}
	return f.page.Err()
}
