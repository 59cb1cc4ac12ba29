package device

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBlock is struct iocb on a little-endian machine.
type controlBlock struct {
	slot                    uint64
	_, readFlags            uint32
	opcode, _               uint16 // 0 is a read.
	descriptor              uint32
	address, length, offset uint64
	_                       uint64
	flags, eventDescriptor  uint32
}

// flagEventDescriptor is IOCB_FLAG_RESFD.
const flagEventDescriptor = 1

// completionEvent is struct io_event.
type completionEvent struct {
	slot, _   uint64
	result, _ int64
}

// submission is the argument of io_submit.
type submission struct {
	blocks   [maxDepth]controlBlock
	pointers [maxDepth]*controlBlock
	count    int
	mayWait  bool
	// descriptors has that of each read, or noDescriptor. opened lists those that last only for the call.
	descriptors [maxDepth]int
	opened      []int
}

const noDescriptor = -1

var submissionPool = sync.Pool{New: func() any { return new(submission) }}

const (
	// Reads that the last notifying read has overtaken are polled after minPollDelay, plus pollDelayPerRead
	// for each. The delay doubles while none of them completes.
	minPollDelay     = 60 * time.Microsecond
	pollDelayPerRead = 12 * time.Microsecond
	maxPollDelay     = 2 * time.Millisecond
)

// aioQueue is a kernelQueue on a Linux AIO context.
type aioQueue struct {
	aioContext
	complete   func([]*Read)
	pollTimer  *kernelTimer
	collectors sync.WaitGroup

	// mutex guards slots, which keeps the buffers of the reads in flight reachable, and the fields after it.
	mutex     sync.Mutex
	slots     [maxDepth]*Read
	freeSlots []uint64
	// notifyingCount of the reads in flight will signal the eventfd.
	notifyingCount int
	pollDelay      time.Duration

	// collectorMutex guards the fields after it.
	collectorMutex sync.Mutex
	events         [maxDepth]completionEvent
	completed      []*Read
}

func openKernelQueue(complete func([]*Read)) (kernelQueue, error) {
	pollTimer, err := openKernelTimer()
	if err != nil {
		return nil, err
	}
	context, err := openContext(maxDepth)
	if err != nil {
		return nil, errors.Join(err, pollTimer.file.Close())
	}
	q := &aioQueue{aioContext: context, complete: complete, pollTimer: pollTimer}
	for slot := range uint64(maxDepth) {
		q.freeSlots = append(q.freeSlots, slot)
	}
	q.collectors.Go(func() { q.collectUntilClosed(q.poller) })
	q.collectors.Go(func() { q.collectUntilClosed(pollTimer.poller) })
	return q, nil
}

func (q *aioQueue) close() error {
	err := errors.Join(q.eventFile.Close(), q.pollTimer.file.Close())
	q.collectors.Wait()
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		return fmt.Errorf("io_destroy: %w", errno)
	}
	return err
}

func (q *aioQueue) submitReads(reads []*Read, mayWait bool) (refused []*Read) {
	s := submissionPool.Get().(*submission)
	defer submissionPool.Put(s)
	for refused = reads[:0]; len(reads) > 0; {
		count := s.findDescriptors(reads)
		refused = append(refused, q.submitPart(s, reads[:count], mayWait)...)
		reads = reads[count:]
		// The kernel keeps the file of a submitted read.
		for _, descriptor := range s.opened {
			_ = unix.Close(descriptor) // It was only read.
		}
	}
	return refused
}

// findDescriptors sets descriptors for a prefix of reads, in which it opens up to maxReopenedCount files, and returns its length.
func (s *submission) findDescriptors(reads []*Read) (count int) {
	for s.opened = s.opened[:0]; count < len(reads) && len(s.opened) < maxReopenedCount; count++ {
		file := reads[count].File
		s.descriptors[count] = int(file.descriptor)
		if reopened, isReopened := file.reader.(reopenedFile); isReopened {
			s.descriptors[count] = noDescriptor
			if descriptor, err := reopened.openWithoutWaiting(); err == nil {
				s.descriptors[count], s.opened = descriptor, append(s.opened, descriptor)
			}
		}
	}
	return count
}

func (q *aioQueue) submitPart(s *submission, reads []*Read, mayWait bool) (refused []*Read) {
	s.count, s.mayWait = 0, false
	refused = q.fillSubmission(s, reads, mayWait)
	if s.count > 0 && !mayWait {
		submissions.Inc()
	}
	call := unix.RawSyscall
	if s.mayWait {
		call = unix.Syscall
	}
	for index := 0; index < s.count; {
		count, _, errno := call(unix.SYS_IO_SUBMIT, q.context, uintptr(s.count-index), uintptr(unsafe.Pointer(&s.pointers[index])))
		if errno == 0 {
			index += int(count)
			continue
		}
		// An error belongs to the first block.
		q.mutex.Lock()
		read := q.releaseSlotLocked(s.blocks[index].slot)
		q.schedulePollLocked(true)
		q.mutex.Unlock()
		if errno == unix.EOPNOTSUPP {
			read.File.mode.Store(modeBlocking)
		}
		refused = append(refused, read)
		index++
	}
	return refused
}

// fillSubmission adds the reads that can be asynchronous, and returns the others.
func (q *aioQueue) fillSubmission(s *submission, reads []*Read, mayWait bool) (refused []*Read) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	refused = reads[:0]
	for index, read := range reads {
		mode := read.File.mode.Load()
		if mode == modeBlocking || s.descriptors[index] == noDescriptor || !isAligned(read.Buffer, read.Offset) {
			refused = append(refused, read)
			continue
		}
		slot := q.freeSlots[len(q.freeSlots)-1]
		q.freeSlots = q.freeSlots[:len(q.freeSlots)-1]
		q.slots[slot] = read
		s.blocks[s.count] = controlBlock{
			slot: slot, descriptor: uint32(s.descriptors[index]), eventDescriptor: q.eventDescriptor,
			address: uint64(getAddress(read.Buffer)), length: uint64(len(read.Buffer)), offset: uint64(read.Offset),
		}
		s.pointers[s.count] = &s.blocks[s.count]
		if read.isNotifying {
			s.blocks[s.count].flags = flagEventDescriptor
			q.notifyingCount++
		}
		read.mayWait = mayWait || mode == modeMayWait
		if read.mayWait {
			s.mayWait = true
		} else {
			s.blocks[s.count].readFlags = unix.RWF_NOWAIT
		}
		s.count++
	}
	// The notifying read may be among the refused ones.
	q.schedulePollLocked(true)
	return refused
}

func (q *aioQueue) releaseSlotLocked(slot uint64) *Read {
	read := q.slots[slot]
	q.slots[slot] = nil
	q.freeSlots = append(q.freeSlots, slot)
	if read.isNotifying {
		q.notifyingCount--
	}
	return read
}

// schedulePollLocked sets the timer if no notification would follow the reads in flight.
func (q *aioQueue) schedulePollLocked(hasProgress bool) {
	readCount := maxDepth - len(q.freeSlots)
	switch {
	case readCount == 0 || q.notifyingCount > 0:
		return
	case hasProgress:
		q.pollDelay = minPollDelay + time.Duration(readCount)*pollDelayPerRead
	default:
		q.pollDelay = min(max(2*q.pollDelay, minPollDelay), maxPollDelay)
	}
	q.pollTimer.expireAfter(q.pollDelay)
}

// collectUntilClosed never reads the descriptor: the poller is edge-triggered, and each notification is an edge.
func (q *aioQueue) collectUntilClosed(poller syscall.RawConn) {
	// The only error is that of the closed file.
	_ = poller.Read(func(uintptr) bool {
		q.collectEvents()
		return false
	})
}

// collectEvents takes all completions, because there are at most as many as q.events holds.
func (q *aioQueue) collectEvents() {
	q.collectorMutex.Lock()
	defer q.collectorMutex.Unlock()
	count := q.takeEvents(q.events[:])
	wakeUps.Inc()
	readCount, byteCount := 0, 0
	q.mutex.Lock()
	for _, event := range q.events[:count] {
		read := q.releaseSlotLocked(event.slot)
		switch event.result {
		case int64(len(read.Buffer)):
			read.Err = nil
			readCount++
			byteCount += len(read.Buffer)
		case -int64(unix.EAGAIN):
			read.Err = errWouldWait
		default:
			read.Err = errNotRead
		}
		q.completed = append(q.completed, read)
	}
	q.schedulePollLocked(count > 0)
	q.mutex.Unlock()
	batchedReads.Add(float64(readCount))
	readBytes.Add(float64(byteCount))
	q.complete(q.completed)
	clear(q.completed)
	q.completed = q.completed[:0]
}
