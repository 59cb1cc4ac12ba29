package reads

import (
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/store/device"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/pagecache"
)

const (
	// maxLookupPageCount is the length of the longest run that does not count as a scan.
	maxLookupPageCount = 2
	// The adjacent pages of consecutive items share a read up to maxMergedSize.
	maxMergedSize = 64 << 10
)

// pageRun is the consecutive pages [first, limit) of a file.
type pageRun struct {
	file         *files.File
	first, limit int
	data         []byte
	// point is the zero value unless the run was added for one.
	point                          plannedPoint
	isFromCache, isDamaged, isUsed bool
	// mayBeRetried is set if the item may need further pages, and would then start over.
	mayBeRetried bool
}

// plannedPoint saves locating a point again after the device has read its page.
type plannedPoint struct {
	// key is part of the message.
	key []byte
	// extent is nil, or the extent of list that contains key.
	list   *layout.List
	extent *layout.Extent
}

func (r *pageRun) getSize() int {
	return int(r.file.Index.PageOffset(r.limit) - r.file.Index.PageOffset(r.first))
}

func (r *pageRun) getPage(number int) []byte {
	if r.limit-r.first == 1 {
		return r.data
	}
	index := r.file.Index
	return r.data[index.PageOffset(number)-index.PageOffset(r.first):][:index.PageSize(number)]
}

// pageSet holds the pages of the next items of a request, and keeps their files open. It includes copies of
// cached pages, which could be evicted while the device reads the others.
type pageSet struct {
	// batch has a read for each run that is not from the cache.
	runs  []pageRun
	batch device.Batch
	size  int
	// buffers has the data of the runs, and spare, which no run has used yet.
	buffers device.BufferList
	spare   []byte
	// searchStart is the index of the last run that was found, since items use the runs in order.
	searchStart int
	isVerified  bool
}

// addRun extends the last run instead if that saves a read.
func (s *pageSet) addRun(run pageRun) {
	s.size += run.getSize()
	if len(s.runs) > 0 && !run.isFromCache {
		last := &s.runs[len(s.runs)-1]
		if last.file == run.file && last.limit == run.first && !last.isFromCache && last.getSize() < maxMergedSize {
			last.limit = run.limit
			last.mayBeRetried = last.mayBeRetried || run.mayBeRetried
			return
		}
	}
	run.file.Retain()
	s.runs = append(s.runs, run)
}

// prepareReads fills batch, after the last addRun.
func (s *pageSet) prepareReads() {
	for index := range s.runs {
		if run := &s.runs[index]; !run.isFromCache {
			run.data = s.acquireBuffer(run.getSize())
			s.batch.Reads = append(s.batch.Reads, device.Read{File: run.file.Device, Offset: run.file.Index.PageOffset(run.first), Buffer: run.data})
		}
	}
	s.isVerified = false
	s.searchStart = 0
}

func (s *pageSet) acquireBuffer(size int) (data []byte) {
	if len(s.spare) != size {
		return s.buffers.Acquire(size)
	}
	data, s.spare = s.spare, nil
	return data
}

// tryAddCached adds a run of one page if cache has it.
func (s *pageSet) tryAddCached(cache *pagecache.Cache, run pageRun) bool {
	// A spare buffer of another size would stay unused.
	if run.getSize() != device.Alignment && !cache.Contains(run.file.ID, run.file.Index.PageOffset(run.first)) {
		return false
	}
	run.data = s.acquireBuffer(run.getSize())
	run.isFromCache = cache.Get(run.file.ID, run.file.Index.PageOffset(run.first), run.data)
	if !run.isFromCache {
		s.spare = run.data
		return false
	}
	s.addRun(run)
	return true
}

// findPlannedRun returns the run that was added for key if that is the next one, or nil.
func (s *pageSet) findPlannedRun(key []byte) *pageRun {
	for index := s.searchStart; index < min(s.searchStart+2, len(s.runs)); index++ {
		if run := &s.runs[index]; run.point.key != nil && &run.point.key[0] == &key[0] {
			return run
		}
	}
	return nil
}

// findRun returns the index of the run that has a page, or -1.
func (s *pageSet) findRun(file *files.File, number int) int {
	for range s.runs {
		if run := &s.runs[s.searchStart]; run.file == file && run.first <= number && number < run.limit {
			return s.searchStart
		}
		s.searchStart++
		if s.searchStart == len(s.runs) {
			s.searchStart = 0
		}
	}
	return -1
}

// verifyPages checks the pages that have just been read, and offers the intact ones to cache.
func (s *pageSet) verifyPages(cache *pagecache.Cache) {
	if s.isVerified {
		return
	}
	s.isVerified = true
	reads := s.batch.Reads
	for index := range s.runs {
		run := &s.runs[index]
		if run.isFromCache {
			continue
		}
		read := &reads[0]
		reads = reads[1:]
		prefetchRead(reads)
		for number := run.first; number < run.limit && read.Err == nil; number++ {
			read.Err = run.file.Index.VerifyPage(number, run.getPage(number))
		}
		if read.Err != nil {
			run.isDamaged = true
			run.file.ReportDamage(read.Err)
			continue
		}
		cache.Put(run.file.ID, read.Offset, read.Buffer, s.getAccess(run))
	}
}

// prefetchRead loads the start of the first read's data, which the device has left outside the CPU's caches.
func prefetchRead(reads []device.Read) {
	if len(reads) > 0 {
		prefetch.Slice(reads[0].Buffer[:device.Alignment])
	}
}

func (s *pageSet) getAccess(run *pageRun) pagecache.Access {
	switch {
	case s.batch.IsBackground || run.limit-run.first > maxLookupPageCount:
		return pagecache.Scan
	case run.mayBeRetried:
		return pagecache.Retry
	}
	return pagecache.Lookup
}

func (s *pageSet) clearPages() {
	for _, run := range s.runs {
		run.file.Release()
	}
	s.buffers.ReleaseAll()
	s.spare = nil
	clear(s.runs)
	clear(s.batch.Reads)
	s.runs, s.batch.Reads = s.runs[:0], s.batch.Reads[:0]
	s.size, s.searchStart = 0, 0
}
