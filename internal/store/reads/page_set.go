package reads

import (
	"ordex.invalid/ordex.git/internal/store/device"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/pagecache"
)

// maxLookupPageCount is the length of the longest run that does not count as a scan.
const maxLookupPageCount = 2

// pageRun is the consecutive pages [first, limit) of a file.
type pageRun struct {
	file         *files.File
	first, limit int
	buffer       *device.Buffer
}

func (r *pageRun) getSize() int {
	return int(r.file.Index.PageOffset(r.limit) - r.file.Index.PageOffset(r.first))
}

func (r *pageRun) getPage(number int) []byte {
	index := r.file.Index
	return r.buffer.Data[index.PageOffset(number)-index.PageOffset(r.first):][:index.PageSize(number)]
}

// pageSet holds the pages that a request reads from the device together. It keeps their files open.
type pageSet struct {
	// runs and batch.Reads correspond.
	runs  []pageRun
	batch device.Batch
	size  int
	// searchStart is the index of the last run that was found, since items use the runs in order.
	searchStart int
	isVerified  bool
}

func (s *pageSet) addRun(run pageRun) {
	run.file.Retain()
	run.buffer = device.AcquireBuffer(run.getSize())
	s.runs = append(s.runs, run)
	s.batch.Reads = append(s.batch.Reads, device.Read{File: run.file.Device, Offset: run.file.Index.PageOffset(run.first), Buffer: run.buffer.Data})
	s.size += len(run.buffer.Data)
	s.isVerified = false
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
	for index := range s.runs {
		run, read := &s.runs[index], &s.batch.Reads[index]
		for number := run.first; number < run.limit && read.Err == nil; number++ {
			read.Err = run.file.Index.VerifyPage(number, run.getPage(number))
		}
		if read.Err != nil {
			run.file.ReportDamage(read.Err)
			continue
		}
		cache.Put(run.file.ID, read.Offset, read.Buffer, s.batch.IsBackground || run.limit-run.first > maxLookupPageCount)
	}
}

func (s *pageSet) clearPages() {
	for _, run := range s.runs {
		run.buffer.Release()
		run.file.Release()
	}
	clear(s.runs)
	clear(s.batch.Reads)
	s.runs, s.batch.Reads = s.runs[:0], s.batch.Reads[:0]
	s.size, s.searchStart = 0, 0
}
