package spill

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
)

const (
	maxMergeWidth = 32
	// Up to maxPostponedRunCount runs wait for the end of the input if their merge needs the memory of that input.
	maxPostponedRunCount = 256
	// maxSortJobCount buffers are sorted at once. That is more than one goroutine can fill.
	maxSortJobCount = 3
)

// run is a sorted log, and the job that writes it. The job owns log, lastKey and err until it closes done.
type run struct {
	log log
	// lastKey is set if the run has Sorter.MaxCount records.
	lastKey []byte
	err     error
	done    chan struct{}
	// level is the number of merges that its records have passed through.
	level, maxRecordBytes int
	// residentBytes are reserved for a log in memory, and jobBytes until the job has ended.
	residentBytes, jobBytes int
	// buffer is the input of a job that sorts.
	buffer sortBuffer
}

// runSet is the state of a Sorter whose records exceed one buffer.
type runSet struct {
	// runs is in the order of their records' arrival, and includes those that are still being written.
	runs []*run
	// isSpilled reports that new runs go to the file.
	isSpilled bool
	// No record from cutoffKey on is among the first MaxCount.
	cutoffKey    []byte
	spareBuffers []sortBuffer
	// finalMergeBytes are reserved for the readers of Sorter.merger.
	finalMergeBytes        int
	jobCount, sortJobCount int
	finished               chan *run
	isCanceled             atomic.Bool
	// err is the first failure, after which records are missing.
	err error
}

func (s *Sorter) createRunSet() {
	if s.runSet == nil {
		s.runSet = &runSet{finished: make(chan *run)}
	}
}

// tryReserve is Memory.TryReserve, but first frees the memory of jobs, resident runs and spare buffers if that is needed.
func (s *Sorter) tryReserve(byteCount int) (bool, error) {
	for {
		isReserved, err := s.memory.TryReserve(byteCount)
		switch {
		case isReserved || err != nil || s.runSet == nil:
			return isReserved, err
		case len(s.spareBuffers) > 0:
			s.releaseSpareBuffers()
		case s.jobCount > 0:
			err = s.waitForJob()
		case !s.isSpilled:
			err = s.spillRuns()
		default:
			return false, nil
		}
		if err != nil {
			return false, err
		}
	}
}

func (s *Sorter) reserve(byteCount int) error {
	if isReserved, err := s.tryReserve(byteCount); isReserved || err != nil {
		return err
	}
	return s.memory.Reserve(byteCount)
}

func (s *Sorter) releaseSpareBuffers() {
	for i := range s.spareBuffers {
		s.memory.Release(s.spareBuffers[i].getCapacityBytes())
	}
	s.spareBuffers = nil
}

// startJob appends r to the runs, and has a goroutine write the records that next returns, up to a nil one.
func (s *Sorter) startJob(r *run, blockBytes int, next func() (record, key []byte, err error), cleanUp func()) {
	set, maxCount := s.runSet, cmp.Or(s.MaxCount, math.MaxInt)
	r.log.file, r.done = s.file, make(chan struct{})
	set.runs = append(set.runs, r)
	set.jobCount++
	go func() {
		r.err = r.writeRecords(blockBytes, maxCount, &set.isCanceled, next)
		cleanUp()
		close(r.done)
		set.finished <- r
	}()
}

func (r *run) writeRecords(blockBytes, maxCount int, isCanceled *atomic.Bool, next func() (record, key []byte, err error)) error {
	if r.residentBytes > 0 {
		r.log.resident = make([]byte, 0, r.residentBytes)
	} else {
		r.log.tail = make([]byte, 0, blockBytes)
	}
	for count := 1; count <= maxCount; count++ {
		if isCanceled.Load() {
			return context.Canceled
		}
		record, key, err := next()
		if err == nil {
			err = r.log.write(record)
		}
		if err != nil {
			return err
		}
		if record == nil {
			break
		}
		if count == maxCount {
			r.lastKey = bytes.Clone(key)
		}
	}
	tail := r.log.tail
	r.log.tail = nil
	return r.log.writePages(tail)
}

// waitForJob waits for the end of any job.
func (s *Sorter) waitForJob() error {
	ctx := s.memory.GetContext()
	select {
	case r := <-s.finished:
		s.endJob(r)
		return s.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Sorter) waitForAllJobs() error {
	for s.jobCount > 0 {
		if err := s.waitForJob(); err != nil {
			return err
		}
	}
	return s.err
}

func (s *Sorter) endJob(r *run) {
	s.jobCount--
	s.err = cmp.Or(s.err, r.err)
	s.memory.Release(r.jobBytes)
	if r.lastKey != nil && (s.cutoffKey == nil || bytes.Compare(r.lastKey, s.cutoffKey) < 0) {
		s.cutoffKey = r.lastKey
	}
	if r.level == 0 {
		s.sortJobCount--
		s.spareBuffers = append(s.spareBuffers, r.buffer)
	}
	r.buffer, r.lastKey = sortBuffer{}, nil
}

// startRun hands the buffer to a job, and replaces it by a spare or an empty one.
func (s *Sorter) startRun() error {
	if err := s.startSortJob(); err != nil {
		return err
	}
	if err := s.startDueMerges(len(s.runs) <= maxPostponedRunCount); err != nil {
		return err
	}
	for s.sortJobCount > maxSortJobCount {
		if err := s.waitForJob(); err != nil {
			return err
		}
	}
	last := len(s.spareBuffers) - 1
	if last >= 0 && s.spareBuffers[last].getCapacityBytes() <= s.getWorkspaceBytes()*5/4 {
		s.buffer, s.spareBuffers = s.spareBuffers[last], slices.Clone(s.spareBuffers[:last])
	} else {
		s.releaseSpareBuffers()
	}
	return nil
}

func (s *Sorter) startSortJob() error {
	s.createRunSet()
	r, blockBytes := &run{maxRecordBytes: s.buffer.maxRecordBytes}, s.getBlockBytes()
	if !s.isSpilled {
		isReserved, err := s.tryReserve(len(s.buffer.records))
		switch {
		case err != nil:
			return err
		case isReserved && s.isSpilled:
			s.memory.Release(len(s.buffer.records))
		case isReserved:
			r.residentBytes = len(s.buffer.records)
		}
	}
	// The write buffer is not reserved, since evict must work when no memory is left. It is a small part of the sort buffer.
	r.buffer, s.buffer = s.buffer, sortBuffer{}
	s.sortJobCount++
	index := 0
	s.startJob(r, blockBytes, func() (record, key []byte, _ error) {
		if index == 0 {
			r.buffer.sort()
		}
		if index < len(r.buffer.items) {
			record, key, _ = r.buffer.getRecord(r.buffer.items[index])
			index++
		}
		return record, key, nil
	}, r.buffer.clear)
	return nil
}

// spillRuns moves the resident runs to the file. No job is running.
func (s *Sorter) spillRuns() error {
	s.isSpilled = true
	for _, r := range s.runs {
		if err := r.log.writePages(r.log.resident); err != nil {
			return err
		}
		s.memory.Release(r.residentBytes)
		r.log.resident, r.residentBytes = nil, 0
	}
	return nil
}

// finishRuns turns the buffer into a run, waits for all jobs, and releases the buffers.
func (s *Sorter) finishRuns() error {
	if len(s.buffer.items) > 0 {
		if err := s.startSortJob(); err != nil {
			return err
		}
	}
	err := s.waitForAllJobs()
	s.spareBuffers, s.buffer = append(s.spareBuffers, s.buffer), sortBuffer{}
	s.releaseSpareBuffers()
	return err
}

func (s *Sorter) getBlockBytes() int {
	return getBlockBytes(s.getWorkspaceBytes() / (maxMergeWidth + maxMergeWidth/4))
}

// getMergeBytes returns the memory of the readers of runs.
func getMergeBytes(runs []*run, blockBytes int) (byteCount int) {
	for _, r := range runs {
		if r.residentBytes == 0 {
			byteCount += getReadBufferBytes(max(blockBytes, r.maxRecordBytes))
		}
	}
	return byteCount
}

// findMergeStart returns the first of the last runs that one workspace can merge, which are at least two.
func (s *Sorter) findMergeStart() int {
	start, blockBytes, workspaceBytes := len(s.runs)-2, s.getBlockBytes(), s.getWorkspaceBytes()
	for start > max(len(s.runs)-maxMergeWidth, 0) && getMergeBytes(s.runs[start-1:], blockBytes) <= workspaceBytes {
		start--
	}
	return start
}

// startDueMerges merges the last runs whenever they fill a merge and none has a higher level than the last.
// So the number of runs stays logarithmic.
func (s *Sorter) startDueMerges(mayPostpone bool) error {
	for s.isSpilled && len(s.runs) > 2 {
		start := s.findMergeStart()
		if start == 0 || slices.ContainsFunc(s.runs[start:], func(r *run) bool { return r.level > s.runs[len(s.runs)-1].level }) {
			break
		}
		if mayPostpone && getMergeBytes(s.runs[start:], s.getBlockBytes()) > s.memory.GetLimitBytes()/2 {
			break
		}
		if err := s.startMergeJob(start); err != nil {
			return err
		}
	}
	return nil
}

// startPostponedMerges lists the runs again one by one, which keeps the merges balanced.
func (s *Sorter) startPostponedMerges() (err error) {
	runs := s.runs
	s.runs = nil
	for _, r := range runs {
		if s.runs = append(s.runs, r); err == nil {
			err = s.startDueMerges(false)
		}
	}
	return err
}

// startMergeJob replaces the runs from start on, which are in the file, by one.
func (s *Sorter) startMergeJob(start int) error {
	inputs, blockBytes := slices.Clone(s.runs[start:]), s.getBlockBytes()
	r := &run{jobBytes: getMergeBytes(inputs, blockBytes) + blockBytes}
	for _, input := range inputs {
		r.level, r.maxRecordBytes = max(r.level, input.level+1), max(r.maxRecordBytes, input.maxRecordBytes)
	}
	if err := s.reserve(r.jobBytes); err != nil {
		return err
	}
	s.runs = s.runs[:start]
	var m *merger
	s.startJob(r, blockBytes, func() (record, key []byte, err error) {
		if m == nil {
			if err := waitForRuns(inputs); err != nil {
				return nil, nil, err
			}
			m = newMerger(inputs, blockBytes)
		}
		source, err := m.next()
		if source == nil {
			return nil, nil, err
		}
		return source.record, source.key, nil
	}, func() {
		_ = waitForRuns(inputs) // Each job reports its own error.
		for _, input := range inputs {
			input.log.close()
		}
	})
	return nil
}

func waitForRuns(runs []*run) (err error) {
	for _, r := range runs {
		<-r.done
		err = cmp.Or(err, r.err)
	}
	return err
}

// startFinalMerge merges runs until the readers of the remaining ones fit half of the memory.
func (s *Sorter) startFinalMerge() (*merger, error) {
	if err := s.finishRuns(); err != nil {
		return nil, err
	}
	blockBytes := s.getBlockBytes()
	needsMerge := func() bool { return len(s.runs) > 2 && getMergeBytes(s.runs, blockBytes) > s.memory.GetLimitBytes()/2 }
	if needsMerge() {
		if err := s.startPostponedMerges(); err != nil {
			return nil, err
		}
	}
	for needsMerge() {
		if err := s.startMergeJob(s.findMergeStart()); err != nil {
			return nil, err
		}
	}
	if err := s.waitForAllJobs(); err != nil {
		return nil, err
	}
	byteCount := getMergeBytes(s.runs, blockBytes)
	if err := s.memory.Reserve(byteCount); err != nil {
		return nil, err
	}
	s.finalMergeBytes = byteCount
	return newMerger(s.runs, blockBytes), nil
}

func (s *Sorter) closeRuns() {
	s.isCanceled.Store(true)
	for s.jobCount > 0 {
		s.endJob(<-s.finished)
	}
	s.releaseSpareBuffers()
	s.memory.Release(s.finalMergeBytes)
	for _, r := range s.runs {
		s.memory.Release(r.residentBytes)
		r.log.close()
	}
}
