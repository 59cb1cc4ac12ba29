package reads

import (
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// FindSettledKeys returns those of the ascending keys that the files of list have, in any order. It reads the pages
// that are not cached together, and waits for them.
func (s *Service) FindSettledKeys(list *layout.List, keys [][]byte) ([][]byte, error) {
	f := keyFinders.Get().(*keyFinder)
	defer keyFinders.Put(f)
	defer f.pages.clearPages()
	f.service, f.list = s, list
	f.pageFile = nil
	f.waiting, f.found = nil, nil
	for _, key := range keys {
		if err := f.addKey(key); err != nil {
			return nil, err
		}
	}
	err := f.readPages()
	return f.found, err
}

var keyFinders = sync.Pool{New: func() any { return &keyFinder{hasPages: make(chan struct{}, 1)} }}

type keyFinder struct {
	service *Service
	list    *layout.List
	// waiting has the keys whose pages are in pages.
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
	f.service.queue.Submit(&f.pages.batch)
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
	if _, isFound := f.page.SeekKey(key); isFound {
		f.found = append(f.found, key)
	}
	return f.page.Err()
}
