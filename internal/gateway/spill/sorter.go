package spill

import (
	"bytes"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// A sort buffer, and the buffers of one merge, take 1/workspacesPerLimit of the memory, within these bounds.
	// The upper one keeps a sort in the processor's cache.
	workspacesPerLimit                   = 6
	minWorkspaceBytes, maxWorkspaceBytes = 1 << 10, 2 << 20
	// maxRetainedBytes bounds the buffer that Close keeps for the next sort.
	maxRetainedBytes = 8 << 10
	// cancelCheckInterval is the number of records between two checks for cancellation.
	cancelCheckInterval = 4096
)

// Sorter is a stable merge sort. It fills one buffer while other goroutines sort the earlier ones into runs, and merge those.
type Sorter struct {
	// MaxCount, unless 0, is the number of records that will be read. Later ones may be dropped.
	MaxCount int

	file   *File
	memory Memory
	buffer sortBuffer
	// isOpen reports that the capacity of buffer is reserved.
	isOpen bool
	// isBusy is set while a reservation is in progress, during which memory may call File.EvictSorters.
	isBusy bool
	// runSet is nil until the first buffer is full.
	*runSet
	isReading bool
	merger    *merger
	readCount int
}

// NewSorter returns an empty sorter, which needs no Close until it has records.
func NewSorter(file *File, memory Memory) Sorter { return Sorter{file: file, memory: memory} }

func (s *Sorter) getWorkspaceBytes() int {
	return min(max(s.memory.GetLimitBytes()/workspacesPerLimit, minWorkspaceBytes), maxWorkspaceBytes)
}

// Add copies a record into the sorter. It precedes the first Next. After an error, only Close may follow.
func (s *Sorter) Add(key, value []byte) error {
	if s.runSet != nil && s.cutoffKey != nil && bytes.Compare(key, s.cutoffKey) >= 0 {
		return nil
	}
	if recordBytes := maxHeaderBytes + len(key) + len(value); !s.isOpen || !s.buffer.hasCapacity(recordBytes) {
		s.isBusy = true
		if err := s.reserveCapacity(recordBytes); err != nil {
			return err
		}
		s.isBusy = false
	}
	s.buffer.add(key, value)
	return nil
}

// reserveCapacity grows the buffer, or turns it into a run and provides another.
func (s *Sorter) reserveCapacity(recordBytes int) error {
	b := &s.buffer
	if !s.isOpen {
		if err := s.memory.Reserve(b.getCapacityBytes()); err != nil {
			return err
		}
		s.isOpen, s.file.openSorters = true, append(s.file.openSorters, s)
	}
	for !b.hasCapacity(recordBytes) {
		neededBytes, oldBytes := b.getUsedBytes()+recordBytes+itemBytes, b.getCapacityBytes()
		newBytes := min(max(4*neededBytes, oldBytes, minWorkspaceBytes), s.getWorkspaceBytes())
		isReserved, err := false, error(nil)
		if len(b.items) == 0 {
			newBytes = max(neededBytes, oldBytes)
			isReserved, err = true, s.reserve(newBytes-oldBytes)
		} else if newBytes >= max(neededBytes+neededBytes/4, oldBytes) {
			isReserved, err = s.tryReserve(newBytes - oldBytes)
		}
		if err == nil && !isReserved {
			err = s.startRun()
		}
		if err != nil {
			return err
		}
		if isReserved {
			b.resize(newBytes, recordBytes)
		}
	}
	return nil
}

// evict moves the records so far to the file, and releases all memory. It does nothing during another call, or after the first Next.
func (s *Sorter) evict() error {
	if s.isBusy || s.isReading || !s.isOpen {
		return nil
	}
	s.isBusy = true
	s.createRunSet()
	s.isSpilled = true
	if s.err = s.finishRuns(); s.err == nil {
		s.err = s.spillRuns()
	}
	s.isBusy = s.err != nil
	return s.err
}

// Next returns the next record in key order, which is valid until the next call.
func (s *Sorter) Next() (key, value []byte, hasRecord bool, err error) {
	if !s.isReading {
		if err := s.startReading(); err != nil {
			return nil, nil, false, err
		}
	}
	s.readCount++
	if s.readCount%cancelCheckInterval == 0 {
		ctx := s.memory.GetContext()
		if wait.PauseBulkWork(ctx); ctx.Err() != nil {
			return nil, nil, false, context.Cause(ctx)
		}
	}
	if s.merger != nil {
		source, err := s.merger.next()
		if source == nil {
			return nil, nil, false, err
		}
		return source.key, source.value, true, nil
	}
	if s.readCount > len(s.buffer.items) {
		return nil, nil, false, nil
	}
	_, key, value = s.buffer.getRecord(s.buffer.items[s.readCount-1])
	return key, value, true, nil
}

func (s *Sorter) startReading() (err error) {
	s.isReading = true
	if s.runSet == nil {
		s.buffer.sort()
		return nil
	}
	s.merger, err = s.startFinalMerge()
	return err
}

// Close ends the sorter's goroutines and empties it. It remains usable.
func (s *Sorter) Close() {
	s.isReading, s.isBusy, s.readCount = false, false, 0
	if !s.isOpen {
		return
	}
	if s.runSet != nil {
		s.closeRuns()
	}
	s.memory.Release(s.buffer.getCapacityBytes())
	s.file.openSorters = slices.DeleteFunc(s.file.openSorters, func(other *Sorter) bool { return other == s })
	s.isOpen, s.runSet, s.merger = false, nil, nil
	s.buffer.clear()
	if s.buffer.getCapacityBytes() > min(maxRetainedBytes, s.getWorkspaceBytes()) {
		s.buffer = sortBuffer{}
	}
}
