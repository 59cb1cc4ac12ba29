package device

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// maxDepth bounds the reads in flight. A deeper queue can exceed the device's, on which a submission blocks.
	maxDepth = 128
	// Queues that are in use together divide maxDepth, down to minDepth each. Smaller batches would cost much more CPU time.
	minDepth = 32
	// maxBackgroundDepth bounds the time for which a foreground read waits behind background reads.
	maxBackgroundDepth = 64
	// sharedBackgroundDepth replaces it for sharingPeriod after each foreground batch.
	sharedBackgroundDepth = 16
	sharingPeriod         = 20 * time.Millisecond
	// A read counts toward the depth once, and again for every depthUnitSize bytes.
	depthUnitSize = 32 << 10
	// A wake-up costs as much as several reads, so only about one of notificationInterval reads causes one.
	notificationInterval = 32
)

// Read fills Buffer from File at Offset. It is asynchronous only if both are aligned.
type Read struct {
	File   *File
	Offset int64
	Buffer []byte
	// Err is the result. A file that ends early gives io.EOF.
	Err error

	batch   *Batch
	pending PendingRead
	mayWait bool
	// isNotifying makes the completion wake the collector, which then takes the earlier ones too.
	isNotifying bool
}

// ReadBlocking performs the read without a queue.
func (r *Read) ReadBlocking() {
	count, err := r.File.ReadAt(r.Buffer, r.Offset)
	r.Err = nil
	if count < len(r.Buffer) {
		r.Err = err
	}
}

func (r *Read) getDepth() int { return min(1+len(r.Buffer)/depthUnitSize, minDepth) }

// Batch is a set of reads that is reported as a whole.
type Batch struct {
	Reads []Read
	// IsBackground makes the reads wait for those of all other batches.
	IsBackground bool
	// Owner is not used by the queue.
	Owner any

	startedCount, completedCount int
	next                         *Batch
}

// batchList is a FIFO queue of the batches that have unstarted reads.
type batchList struct{ head, tail *Batch }

func (l *batchList) pushBatch(batch *Batch) {
	batch.next = nil
	if l.head == nil {
		l.head = batch
	} else {
		l.tail.next = batch
	}
	l.tail = batch
}

// errNotRead is the result of a read that a kernelQueue could not perform. A blocking read then gets
// the data, or the real error.
var errNotRead = errors.New("the asynchronous read failed")

// errWouldWait typically means that other I/O has filled the device's queue.
var errWouldWait = errors.New("the asynchronous read cannot start at once")

// kernelQueue performs up to maxDepth reads at a time, and passes completed ones to the function that it was opened with.
type kernelQueue interface {
	// submitReads returns the reads that it has not started. It may reorder reads.
	// Unless mayWait, a read that would block the call fails with errWouldWait.
	submitReads(reads []*Read, mayWait bool) (refused []*Read)
	// close requires that no read is in flight.
	close() error
}

// Queue schedules reads, and reports them on one goroutine at a time if it has AIO. It is safe for concurrent use.
type Queue struct {
	report func(completed []*Batch)
	// kernel is nil if all reads block.
	kernel kernelQueue
	// unreported counts batches.
	unreported sync.WaitGroup
	// busyTime is a time.Duration.
	busyTime, completionCount atomic.Int64

	mutex                  sync.Mutex
	foreground, background batchList
	// depth includes backgroundDepth.
	depth, backgroundDepth int
	sharedUntil            monotonic.Instant
	otherQueueCount        int
	// isSubmitting gives one goroutine the use of submitted.
	isSubmitting bool
	submitted    []*Read
}

// NewQueue returns a queue that passes the batches that have completed together to report. Calls of
// report can be concurrent, and must not retain the slice. Later completions may wait until it returns.
func NewQueue(report func(completed []*Batch)) *Queue {
	// The first request must not wait for the page fault.
	getUnitPool()
	q := &Queue{report: report}
	kernel, err := openKernelQueue(q.completeKernelReads)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		slog.Warn("Linux AIO is unavailable, so reads from disk cost more CPU; check the sysctl fs.aio-max-nr", "error", err)
	}
	q.kernel = kernel
	return q
}

// NewAdditionalQueue is NewQueue for a process that already has a queue. It returns nil if AIO is unavailable, or if
// the machine's contexts are scarce, so that other processes still get their first.
func NewAdditionalQueue(report func(completed []*Batch)) *Queue {
	if !hasSpareContexts() {
		return nil
	}
	q := &Queue{report: report}
	kernel, err := openKernelQueue(q.completeKernelReads)
	if err != nil {
		return nil
	}
	q.kernel = kernel
	return q
}

// SetQueueCount gives the queue its share of the device's depth, as one of count queues.
func (q *Queue) SetQueueCount(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.otherQueueCount = count - 1
}

// TakeUsage returns the completions of AIO since its last call, and the time that handling and reporting them took.
func (q *Queue) TakeUsage() (busyTime time.Duration, readCount int64) {
	return time.Duration(q.busyTime.Swap(0)), q.completionCount.Swap(0)
}

// NewBlockingQueue is NewQueue without AIO, whose wait for completions would stop a simulated clock.
func NewBlockingQueue(report func(completed []*Batch)) *Queue { return &Queue{report: report} }

// Close waits until all batches are reported. Submit must not be called afterwards.
func (q *Queue) Close() error {
	q.unreported.Wait()
	if q.kernel == nil {
		return nil
	}
	return q.kernel.close()
}

// Submit starts batches, each of which has a read, without waiting for the device. They belong to the
// queue until they are reported.
func (q *Queue) Submit(batches ...*Batch) {
	if len(batches) == 0 {
		return
	}
	q.unreported.Add(len(batches))
	now := monotonic.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, batch := range batches {
		batch.startedCount, batch.completedCount = 0, 0
		if batch.IsBackground {
			q.background.pushBatch(batch)
		} else {
			q.foreground.pushBatch(batch)
			q.sharedUntil = now + sharingPeriod
		}
	}
	q.startReadsLocked()
}

// startReadsLocked starts as many reads as the depth allows. It releases the mutex during system calls,
// and then also starts the reads that other goroutines have added.
func (q *Queue) startReadsLocked() {
	for !q.isSubmitting {
		depthLimit := max(maxDepth/(1+q.otherQueueCount), minDepth)
		q.submitted = q.takeReadsLocked(q.submitted[:0], &q.foreground, depthLimit)
		if q.foreground.head == nil && q.background.head != nil {
			q.submitted = q.takeReadsLocked(q.submitted, &q.background, min(q.getBackgroundLimitLocked(), depthLimit))
		}
		if len(q.submitted) == 0 {
			return
		}
		q.isSubmitting = true
		q.mutex.Unlock()
		q.startReads(q.submitted, false)
		clear(q.submitted)
		q.mutex.Lock()
		q.isSubmitting = false
	}
}

// getBackgroundLimitLocked returns the depth up to which background reads may start now.
func (q *Queue) getBackgroundLimitLocked() int {
	if monotonic.Now() >= q.sharedUntil {
		return maxBackgroundDepth
	}
	next := q.background.head
	return min(q.depth-q.backgroundDepth+max(sharedBackgroundDepth, next.Reads[next.startedCount].getDepth()), maxBackgroundDepth)
}

func (q *Queue) addDepthLocked(batch *Batch, depth int) {
	q.depth += depth
	if batch.IsBackground {
		q.backgroundDepth += depth
	}
}

func (q *Queue) startReads(reads []*Read, mayWait bool) {
	if q.kernel != nil {
		reads = q.kernel.submitReads(reads, mayWait)
	}
	for _, read := range reads {
		go q.readBlocking(read)
	}
}

func (q *Queue) takeReadsLocked(reads []*Read, list *batchList, depthLimit int) []*Read {
	firstIndex := len(reads)
	for list.head != nil {
		batch := list.head
		read := &batch.Reads[batch.startedCount]
		if q.depth+read.getDepth() > depthLimit {
			break
		}
		q.addDepthLocked(batch, read.getDepth())
		read.batch, read.pending = batch, BeginRead()
		reads = append(reads, read)
		batch.startedCount++
		if batch.startedCount == len(batch.Reads) {
			list.head = batch.next
		}
	}
	markNotifyingReads(reads[firstIndex:], list.head != nil)
	return reads
}

// markNotifyingReads marks the last read, and earlier ones that let a batch be reported or the backlog start.
func markNotifyingReads(reads []*Read, hasBacklog bool) {
	count := 0
	for index, read := range reads {
		count++
		read.isNotifying = index == len(reads)-1 || count >= notificationInterval && (hasBacklog || reads[index+1].batch != read.batch)
		if read.isNotifying {
			count = 0
		}
	}
}

func (q *Queue) readBlocking(read *Read) {
	read.ReadBlocking()
	q.completeReads([]*Read{read})
}

func (q *Queue) completeKernelReads(reads []*Read) {
	start := monotonic.Now()
	succeeded := reads[:0]
	var delayed []*Read
	for _, read := range reads {
		switch {
		case read.Err == nil:
			succeeded = append(succeeded, read)
		case errors.Is(read.Err, errWouldWait) && !read.mayWait:
			delayed = append(delayed, read)
		default:
			go q.readBlocking(read)
		}
	}
	if len(delayed) > 0 {
		delayed[len(delayed)-1].isNotifying = true
		go q.startReads(delayed, true)
	}
	q.completeReads(succeeded)
	q.completionCount.Add(int64(len(succeeded)))
	q.busyTime.Add(int64(monotonic.Now() - start))
}

func (q *Queue) completeReads(reads []*Read) {
	var completed []*Batch
	q.mutex.Lock()
	for _, read := range reads {
		q.addDepthLocked(read.batch, -read.getDepth())
		read.pending.End()
		read.batch.completedCount++
		if read.batch.completedCount == len(read.batch.Reads) {
			completed = append(completed, read.batch)
		}
	}
	q.startReadsLocked()
	q.mutex.Unlock()
	if len(completed) > 0 {
		q.report(completed)
		q.unreported.Add(-len(completed))
	}
}
