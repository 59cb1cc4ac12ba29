package reads

import (
	"hash/maphash"
	"slices"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
)

// maxSuspensionCount is the number of times that one item starts over on the shared goroutines.
const maxSuspensionCount = 2

var pageHashSeed = maphash.MakeSeed()

// pageLoader gets the pages of an executor's current item from the request's page set, the cache or the device.
type pageLoader struct {
	executor *executor
	// buffer holds the last page that came from the cache.
	buffer []byte
	// loadCount counts the calls of GetPage.
	loadCount int
	// isFromCache describes the last page.
	isFromCache bool
	// hasNewDevicePage is set if the current item is the first to use a read of the device.
	hasNewDevicePage bool
	// expectedEntrySize accompanies errReplyFull.
	expectedEntrySize int
	// page decodes page pageNumber of pageFile, unless that is nil.
	page       segment.Page
	pageFile   *files.File
	pageNumber int
}

// loadPage returns a decoder that is valid until the next call. Consecutive keys of one page share it.
func (l *pageLoader) loadPage(file *files.File, number int) (*segment.Page, error) {
	if l.pageFile == file && l.pageNumber == number {
		return &l.page, nil
	}
	data, err := l.GetPage(file, number, number)
	if err != nil {
		return nil, err
	}
	if err := l.page.Load(file.Index, data); err != nil {
		file.ReportDamage(err)
		return nil, errUnreadable
	}
	l.pageFile, l.pageNumber = file, number
	return &l.page, nil
}

func (l *pageLoader) unloadPage() { l.pageFile = nil }

// GetPage implements layout.PageSource.
func (l *pageLoader) GetPage(file *files.File, number, last int) ([]byte, error) {
	e := l.executor
	l.unloadPage()
	l.isFromCache = false
	l.loadCount++
	e.scheduling.work += pageCost
	pages := &e.request.pages
	index := pages.findRun(file, number)
	if index < 0 {
		size := file.Index.PageSize(number)
		if err := e.scheduling.admitSize(max(size, getMeanEntrySize(file))); err != nil {
			return nil, err
		}
		if l.copyCachedPage(file, number) {
			e.statistics.pageCacheHitCount++
			l.isFromCache = true
			return l.buffer, nil
		}
		if err := l.readFromDevice(file, number, last); err != nil {
			return nil, err
		}
		index = 0
	}
	run := &pages.runs[index]
	if run.isDamaged {
		return nil, errUnreadable
	}
	l.isFromCache = run.isFromCache
	l.recordDeviceRead(run)
	return run.getPage(number), nil
}

// copyCachedPage reports whether the page cache has filled l.buffer.
func (l *pageLoader) copyCachedPage(file *files.File, number int) bool {
	l.unloadPage()
	size := file.Index.PageSize(number)
	l.buffer = slices.Grow(l.buffer[:0], size)[:size]
	return l.executor.PageCache.Get(file.ID, file.Index.PageOffset(number), l.buffer)
}

// recordDeviceRead tells the balancer of a run that a lookup has read from the device, at its first use.
func (l *pageLoader) recordDeviceRead(run *pageRun) {
	e := l.executor
	if run.isFromCache || run.isUsed || e.balancer == nil || e.request.header.Bulk {
		return
	}
	run.isUsed, l.hasNewDevicePage = true, true
	e.balancer.pageGhosts.recordAccess(maphash.Comparable(pageHashSeed, [2]uint64{run.file.ID, uint64(run.first)}), run.getSize())
}

// readFromDevice replaces the request's page set with one whose first run has page number.
func (l *pageLoader) readFromDevice(file *files.File, number, last int) error {
	e := l.executor
	r, dedicated := e.request, e.scheduling.dedicated
	switch {
	case r.budget.refusedBytes > 0:
		l.expectedEntrySize = min(r.budget.refusedBytes, getMeanEntrySize(file))
		return errReplyFull
	case dedicated != nil:
	case r.suspensionCount == maxSuspensionCount:
		return errIsLong
	case !r.isAdmitted && !e.scheduling.admission.hasCapacity():
		return errDeviceBusy
	}
	r.isAdmitted = false
	e.planReads(file, number, last)
	r.suspensionCount++
	if dedicated == nil {
		return errNeedsPages
	}
	if err := dedicated.readPages(); err != nil {
		return err
	}
	r.pages.verifyPages(e.PageCache)
	return nil
}
